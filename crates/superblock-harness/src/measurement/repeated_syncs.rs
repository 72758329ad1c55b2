//! Wallets that sync several times against 7 hostile peers of 24, while the honest chain grows.

use std::time::Duration;

use superblock_chain::ChainView;
use superblock_client::{Client, ClientOptions, Environment, SyncReport};
use superblock_client_core::sync::SyncOptions;
use superblock_store::StoreView;
use superblock_testkit::{
    client_state::{OFFLINE_BLOCK_COUNT, write_client_state},
    interrupt::Interrupt,
    link::Link,
};
use tokio::{task::JoinSet, time::sleep};

use super::{
    HONEST_COUNT, HOSTILE_COUNT, MARK_TIMEOUT, START_INTERVAL,
    summary::Summary,
    trial::{Condition, Sample, TrialOutcome},
};
use crate::devnet::{Devnet, DevnetOptions};

const PHONE_COUNT: u64 = 200;
const SYNC_COUNT: usize = 4;
/// The mean time between blocks, and the pause between two syncs of a phone.
const BLOCK_INTERVAL: Duration = Duration::from_secs(3);

/// Returns one summary for the phones' first syncs, one for their second syncs, and so on.
pub(super) fn measure_repeated_syncs(
    options: DevnetOptions,
    interrupt: &Interrupt,
) -> anyhow::Result<Vec<Summary>> {
    let options = DevnetOptions { mining_interval: Some(BLOCK_INTERVAL), ..options };
    let devnet = Devnet::start(&options, interrupt)?;
    devnet.wait_for_marks(HONEST_COUNT..HONEST_COUNT + HOSTILE_COUNT, MARK_TIMEOUT, interrupt)?;
    let open_honest_chain = || StoreView::open(devnet.nodes[0].get_data_directory());
    let (first_tip, state_path) = (open_honest_chain()?.read_tip()?.header, options.directory.join("state"));
    write_client_state(
        open_honest_chain()?,
        first_tip.height.saturating_sub(OFFLINE_BLOCK_COUNT),
        &state_path,
    )?;
    let runtime = tokio::runtime::Runtime::new()?;
    let mut tasks = JoinSet::new();
    for index in 0..PHONE_COUNT {
        let phone_path = state_path.with_extension(index.to_string());
        std::fs::copy(&state_path, &phone_path)?;
        let link = Link::new(Condition::RandomPeers.get_link_profile(), index);
        let environment = link.create_environment(&Environment::default(), |_| Duration::ZERO);
        let options = ClientOptions { environment, ..ClientOptions::default() };
        let client = Client::new(devnet.network.clone(), Some(&phone_path), options)?;
        tasks.spawn_on(sync_repeatedly(client, START_INTERVAL * index as u32), runtime.handle());
    }
    let phones = runtime.block_on(tasks.join_all()).into_iter().collect::<anyhow::Result<Vec<_>>>()?;
    interrupt.check()?;
    let honest = open_honest_chain()?;
    // Honest miners can orphan a tip. These hostile nodes serve no chain with an honest stable tip.
    let build_sample = |report: &SyncReport| Sample {
        trial_outcome: match &report.result {
            Ok(verified) => {
                let stable_hash = honest.read_record(verified.stable_tip.height).map(|record| record.hash);
                let is_honest =
                    stable_hash == Ok(verified.stable_tip.hash) && verified.tip.work >= first_tip.work;
                if is_honest { TrialOutcome::HonestTip } else { TrialOutcome::OtherTip }
            }
            Err(reason) => TrialOutcome::Refused(reason.clone()),
        },
        header_count: report.header_count,
        byte_count: report.byte_count,
        elapsed: report.elapsed,
    };
    let summarize_sync = |index: usize| {
        let samples: Vec<_> = phones.iter().map(|reports| build_sample(&reports[index])).collect();
        Summary::new(&Vec::from_iter(&samples))
    };
    Ok((0..SYNC_COUNT).map(summarize_sync).collect())
}

async fn sync_repeatedly(client: Client, start_delay: Duration) -> anyhow::Result<Vec<SyncReport>> {
    sleep(start_delay).await;
    let mut reports = Vec::new();
    for _ in 0..SYNC_COUNT {
        reports.push(client.sync(SyncOptions::default().deadline).await?);
        sleep(BLOCK_INTERVAL).await;
    }
    Ok(reports)
}
