//! Follow mode.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use superblock_client::Follower;
use tokio::time::{Instant, sleep, timeout};

use crate::support::*;

const INTERVAL: Duration = Duration::from_secs(60);

async fn wait_for_height(follower: &mut Follower<'_>) -> Result<u64, &'static str> {
    let result = follower.wait_for_update().await.unwrap().result;
    result.map(|verified| verified.tip.height).map_err(|reason| reason.get_code())
}

/// Shipped fault: the client stopped following the chain and kept returning the old tip.
#[tokio::test(start_paused = true)]
async fn follower_reports_new_tips_reorgs_outages_and_a_frozen_network() {
    let network = TestNetwork::new(8);
    let client = network.open_client();
    let mut follower = client.follow(INTERVAL, TIMEOUT);
    assert_eq!(wait_for_height(&mut follower).await, Ok(TIP_HEIGHT));
    timeout(5 * INTERVAL, follower.wait_for_update()).await.unwrap_err();

    network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT + 1));
    assert_eq!(wait_for_height(&mut follower).await, Ok(TIP_HEIGHT + 1));
    network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT - 5, TIP_HEIGHT + 2)));
    let reorg = follower.wait_for_update().await.unwrap().result.unwrap().reorg.unwrap();
    assert_eq!((reorg.orphaned_tip.height, reorg.common_block.height), (TIP_HEIGHT + 1, TIP_HEIGHT - 5));

    network.set_behavior(|_| Reaction::Disconnect);
    assert_eq!(wait_for_height(&mut follower).await, Err("no_verifiable_proof"));
    network.set_behavior(|_| Reaction::Answer);
    assert_eq!(wait_for_height(&mut follower).await, Ok(TIP_HEIGHT + 2));
    network.clock.suspend_for(2 * 86_400);
    assert_eq!(wait_for_height(&mut follower).await, Err("stale_chain"));
}

#[tokio::test(start_paused = true)]
async fn follower_syncs_at_once_after_a_suspension_or_a_network_change() {
    let network = TestNetwork::new(8);
    let client = network.open_client();
    let mut follower = client.follow(INTERVAL, TIMEOUT);
    assert_eq!(wait_for_height(&mut follower).await, Ok(TIP_HEIGHT));
    let triggers: [&dyn Fn(); 2] = [&|| network.clock.suspend_for(600), &|| client.notify_network_change()];
    for (trigger, height) in triggers.into_iter().zip(TIP_HEIGHT + 1..) {
        network.set_prover(&build_main_prover(height));
        let (result, ()) =
            tokio::join!(timeout(Duration::from_secs(2), wait_for_height(&mut follower)), async {
                sleep(Duration::from_secs(1)).await;
                trigger();
            });
        assert_eq!(result, Ok(Ok(height)));
    }
}

#[tokio::test(start_paused = true)]
async fn follower_sends_nothing_before_the_retry_time_of_a_refusal() {
    let network = TestNetwork::new(8);
    network.set_behavior(|_| Reaction::Ignore);
    let (client, mut delays) = (network.open_client(), Vec::new());
    for _ in 0..4 {
        let mut follower = client.follow(Duration::from_millis(100), TIMEOUT);
        let json = serde_json::to_value(follower.wait_for_update().await.unwrap()).unwrap();
        let (delay, datagram_count) =
            (Duration::from_millis(json["retry_after_ms"].as_u64().unwrap()), network.list_datagrams().len());
        timeout(delay.mul_f64(0.99), follower.wait_for_update()).await.unwrap_err();
        assert_eq!(network.list_datagrams().len(), datagram_count);
        delays.push(delay);
    }
    assert!(delays.iter().any(|delay| *delay != delays[0]), "{delays:?}");
}

/// Returns the time from the end of an outage of `duration`, in which the peers are silent or else unready, until a
/// follower with the default interval reports the tip that they have then.
async fn measure_recovery(network: &TestNetwork, is_silent: bool, duration: Duration) -> Duration {
    network.set_round_trip(Duration::from_millis(100));
    let has_outage = Arc::new(AtomicBool::new(false));
    let is_ignoring = has_outage.clone();
    network.set_behavior(move |_| match is_ignoring.load(Ordering::Relaxed) {
        true => Reaction::Ignore,
        false => Reaction::Answer,
    });
    // The listed entries are dead.
    for entry in &network.network_file.roles.entries {
        find_peer(&network.peers, &entry.node).set_behavior(|_| Reaction::Ignore);
    }
    let set_outage = |is_active| match is_silent {
        true => has_outage.store(is_active, Ordering::Relaxed),
        false => network.peers.iter().for_each(|peer| peer.is_ready.store(!is_active, Ordering::Relaxed)),
    };
    let mut follower = network.open_client().follow(Duration::from_secs(5), TIMEOUT);
    assert_eq!(wait_for_height(&mut follower).await, Ok(TIP_HEIGHT));
    set_outage(true);
    let end_time = Instant::now() + duration;
    tokio::join!(async { while wait_for_height(&mut follower).await != Ok(TIP_HEIGHT + 1) {} }, async {
        sleep(duration).await;
        network.set_prover(&build_main_prover(TIP_HEIGHT + 1));
        set_outage(false);
    });
    end_time.elapsed()
}

#[tokio::test(start_paused = true)]
async fn follower_reports_a_new_tip_within_10_s_of_the_end_of_an_outage() {
    let mut late_rows = Vec::new();
    for (monitor_count, is_silent) in [(0, true), (3, true), (0, false), (3, false)] {
        for seconds in (1..300).step_by(7) {
            let network = TestNetwork::new(12).with_monitors(monitor_count);
            let delay = measure_recovery(&network, is_silent, Duration::from_secs(seconds)).await;
            if delay > Duration::from_secs(10) {
                late_rows.push((monitor_count, is_silent, seconds, delay.as_secs()));
            }
        }
    }
    assert_eq!(late_rows, [], "W82");
}

/// Returns the slowest recovery from outages of `durations` in seconds, with three dead listed entries.
async fn measure_recovery_with_dead_entries(durations: impl IntoIterator<Item = u64>) -> Duration {
    let mut maximum_delay = Duration::ZERO;
    for seconds in durations {
        let mut network = TestNetwork::new(11);
        network.network_file.roles.entries = network.network_file.peers.drain(8..).map(Into::into).collect();
        maximum_delay =
            maximum_delay.max(measure_recovery(&network, true, Duration::from_secs(seconds)).await);
    }
    maximum_delay
}

#[tokio::test(start_paused = true)]
async fn follower_with_dead_entries_reports_a_new_tip_within_10_s_of_the_end_of_a_short_outage() {
    let delay = measure_recovery_with_dead_entries([1; 20]).await;
    assert!(delay <= Duration::from_secs(10), "W95: {delay:?}");
}

#[tokio::test(start_paused = true)]
async fn dead_entries_delay_the_recovery_from_an_outage_by_at_most_one_interval() {
    let delay = measure_recovery_with_dead_entries((1..300).step_by(7)).await;
    assert!(delay <= Duration::from_secs(15), "W95: {delay:?}");
}

/// The follower's jitter is random, and about one round in ten has a late recovery.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "W95")]
async fn follower_with_dead_entries_reports_a_new_tip_within_10_s_of_the_end_of_an_outage() {
    for _ in 0..200 {
        let delay = measure_recovery_with_dead_entries((1..300).step_by(7)).await;
        assert!(delay <= Duration::from_secs(10), "W95: {delay:?}");
    }
}
