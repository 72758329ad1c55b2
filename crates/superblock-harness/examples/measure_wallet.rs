//! Measures a wallet's payment calls on a link with round trips of 100 ms.
//!
//! Usage: `measure_wallet NETWORK_FILE SEED BLOCK_COUNT FOLLOW_SECONDS`, for the nodes of a history that
//! `superblock generate` made with that seed and length.

use std::{env, path::Path, time::Duration};

use anyhow::{Context, ensure};
use superblock_client::{Client, ClientOptions, Environment, Hash, compute_transaction_id};
use superblock_testkit::{
    generator::{PAYMENT_INTERVAL, build_payment},
    link::{Link, LinkProfile},
};

const TIMEOUT: Duration = Duration::from_secs(45);
const TRIAL_COUNT: usize = 11;

fn open_client(network_path: &Path, loss: f64) -> anyhow::Result<Client> {
    let profile = LinkProfile { round_trip: Duration::from_millis(100), loss, ..LinkProfile::default() };
    let mut environment =
        Link::new(profile, 0).create_environment(&Environment::default(), |_| Duration::ZERO);
    if loss == 1.0 {
        environment.dialer = Some(std::sync::Arc::new(|_| Box::pin(std::future::pending())));
    }
    Ok(Client::open_with_options(
        network_path,
        None,
        ClientOptions { environment, ..ClientOptions::default() },
    )?)
}

async fn measure_payments(network_path: &Path, name: &str, payments: &[(u64, Hash)]) -> anyhow::Result<()> {
    let ids: Vec<_> = payments.iter().map(|(_, id)| *id).collect();
    let mut costs = [Vec::new(), Vec::new()];
    for _ in 0..TRIAL_COUNT {
        let client = open_client(network_path, 0.0)?;
        for costs in &mut costs {
            let report = client.confirm_many(&ids, TIMEOUT).await?;
            for (payment, (height, _)) in report.payments.iter().zip(payments) {
                let found_height = payment.confirmation.map(|found| found.block.height);
                ensure!(found_height == Some(*height), "expected height {height}, found {payment:?}");
            }
            costs.push((report.sync.elapsed, report.sync.byte_count));
        }
    }
    for (phone, costs) in ["new", "current"].into_iter().zip(costs) {
        let (mut times, mut sizes): (Vec<_>, Vec<_>) = costs.into_iter().unzip();
        times.sort_unstable();
        sizes.sort_unstable();
        let [median, worst] = [TRIAL_COUNT / 2, TRIAL_COUNT - 1].map(|index| (times[index], sizes[index]));
        println!("{name}, {phone} phone: median {median:.2?}, worst {worst:.2?} (time, bytes)");
    }
    Ok(())
}

/// The costs exclude the first update.
async fn measure_following(
    client: Client,
    name: &str,
    pending_count: u8,
    duration: Duration,
) -> anyhow::Result<()> {
    let mut follower = client.follow(Duration::from_secs(5), TIMEOUT);
    (0..pending_count)
        .for_each(|index| follower.get_watchlist().watch_payment(compute_transaction_id(&[index]), None));
    let mut heights =
        Vec::from_iter(follower.wait_for_update().await?.result.map(|verified| verified.tip.height));
    let (start_byte_count, end) = (follower.count_bytes(), tokio::time::Instant::now() + duration);
    while let Ok(report) = tokio::time::timeout_at(end, follower.wait_for_update()).await {
        heights.extend(report?.result.map(|verified| verified.tip.height));
    }
    let block_count = heights.last().zip(heights.first()).map_or(0, |(last, first)| last - first);
    let byte_rate = (follower.count_bytes() - start_byte_count) * 60 / duration.as_secs().max(1);
    println!("following {name}: {byte_rate} bytes a minute, {block_count} blocks in {duration:?}");
    Ok(())
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let [network_path, seed, block_count, seconds] =
        (env::args().skip(1).collect::<Vec<_>>().try_into().ok())
            .context("usage: measure_wallet NETWORK_FILE SEED BLOCK_COUNT FOLLOW_SECONDS")?;
    let (network_path, seed, block_count): (_, u64, u64) =
        (Path::new(&network_path), seed.parse()?, block_count.parse()?);
    ensure!(block_count >= 200 * PAYMENT_INTERVAL, "BLOCK_COUNT is {block_count}, expected at least 20000");
    let list_payments = |count: u64, spacing: u64, last_height: u64| {
        let heights = (0..count).map(|index| last_height - index * spacing);
        heights.map(|height| (height, build_payment(seed, height, 0).compute_id())).collect::<Vec<_>>()
    };
    measure_payments(network_path, "a sync alone", &[]).await?;
    let spacing = block_count / 200 / PAYMENT_INTERVAL * PAYMENT_INTERVAL;
    for (name, payments) in [
        ("20 payments in the last 20 blocks", list_payments(20, 1, block_count)),
        ("20 payments in the last 240 blocks", list_payments(20, 12, block_count)),
        ("200 payments across the history", list_payments(200, spacing, 200 * spacing)),
    ] {
        measure_payments(network_path, name, &payments).await?;
    }
    let report = open_client(network_path, 0.0)?.send(&[0; 250], TIMEOUT).await?;
    println!(
        "sending 250 bytes: {:.2?}, {} bytes, {} peers",
        report.elapsed, report.byte_count, report.accepted_peer_count
    );
    let duration = Duration::from_secs(seconds.parse()?);
    tokio::try_join!(
        measure_following(open_client(network_path, 0.0)?, "without payments", 0, duration),
        measure_following(open_client(network_path, 0.0)?, "20 pending payments", 20, duration),
        measure_following(open_client(network_path, 1.0)?, "offline", 0, duration),
    )?;
    Ok(())
}
