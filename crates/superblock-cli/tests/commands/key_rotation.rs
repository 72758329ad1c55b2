//! The procedures of `docs/operations.md` that replace keys, on node processes under continuous syncs.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, Weak},
    thread::{self, JoinHandle},
    time::Duration,
};

use rustix::process::Signal;
use superblock_client::{Client, ClientOptions};

use crate::{list_network::ListNetwork, support::wait_until};

const NODE_COUNT: usize = 4;
const SYNC_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
struct SyncLog {
    sync_count: usize,
    failures: Vec<String>,
    last_peers: BTreeSet<String>,
}

/// A wallet with `app.toml` that syncs until this is dropped.
struct Wallet {
    log: Arc<Mutex<SyncLog>>,
    thread: JoinHandle<()>,
}

#[tokio::main(flavor = "current_thread")]
async fn sync_repeatedly(open_client: impl Fn() -> Client, log: Weak<Mutex<SyncLog>>) {
    loop {
        let report = open_client().sync(Duration::from_secs(45)).await.unwrap();
        let Some(log) = log.upgrade() else { return };
        let mut log = log.lock().unwrap();
        log.sync_count += 1;
        log.failures.extend(report.describe_refusal().or(report.save_error));
        log.last_peers = report.peers.iter().map(|peer| peer.peer.to_string()).collect();
        drop(log);
        thread::sleep(SYNC_INTERVAL);
    }
}

impl Wallet {
    /// Without `state_name`, each sync is that of a new installation.
    fn start(network: &ListNetwork, state_name: Option<&str>) -> Self {
        let network_path = network.workspace.get_path("app.toml");
        let state_path = state_name.map(|name| network.workspace.get_path(name));
        let open_client = move || {
            Client::open_with_options(&network_path, state_path.as_deref(), ClientOptions::default()).unwrap()
        };
        let log = Arc::default();
        let weak_log = Arc::downgrade(&log);
        Self { log, thread: thread::spawn(|| sync_repeatedly(open_client, weak_log)) }
    }

    /// Waits for a sync that starts after this call and asks exactly `peers`.
    fn wait_for_peers(&self, peers: &[String]) {
        let (expected, sync_count) =
            (BTreeSet::from_iter(peers.iter().cloned()), self.log.lock().unwrap().sync_count);
        wait_until("the wallet uses the expected peers", || {
            let log = self.log.lock().unwrap();
            assert!(log.failures.is_empty() && !self.thread.is_finished(), "{:?}", log.failures);
            (log.sync_count > sync_count + 1 && log.last_peers == expected).then_some(())
        });
    }
}

#[test]
fn node_keys_and_the_publisher_key_rotate_with_no_failed_sync() {
    let mut network = ListNetwork::start(NODE_COUNT, "--mine --mining-interval 1s");
    let shipped_peers = Vec::from_iter((0..NODE_COUNT).map(|index| network.get_address(index)));
    let replacements = [0; 2].map(|_| network.start_ready_node());
    network.write_app_file(&shipped_peers);
    network.workspace.run_command("key generate next.key", 0);
    let wallets = [None, Some("first.state"), Some("second.state")].map(|name| Wallet::start(&network, name));
    let mut peers = shipped_peers.clone();
    network.publish_list("--key-file publisher.key", &peers);

    // The first key signs only during the overlap.
    for (key_flags, replacement) in
        ["--key-file next.key --previous-key-file publisher.key", "--key-file next.key"]
            .iter()
            .zip(replacements)
    {
        peers.remove(1);
        peers.push(replacement);
        network.publish_list(key_flags, &peers);
        wallets[1..].iter().for_each(|wallet| wallet.wait_for_peers(&peers));
        assert!(network.nodes.remove(1).0.stop_with_signal(Signal::TERM).success());
        network.workspace.run_command(
            "network-file --network network.toml --output network.toml --peer-list peers.toml",
            0,
        );
        network.nodes.iter().for_each(|(process, _)| process.send_signal(Signal::HUP));
        let sync_count = wallets[0].log.lock().unwrap().sync_count;
        wait_until("a new installation syncs", || {
            (wallets[0].log.lock().unwrap().sync_count > sync_count + 1).then_some(())
        });
    }
    wallets[1..].iter().for_each(|wallet| wallet.wait_for_peers(&peers));
    for Wallet { log, thread } in wallets {
        let SyncLog { sync_count, failures, .. } = std::mem::take(&mut *log.lock().unwrap());
        drop(log);
        thread.join().unwrap();
        println!("{sync_count} syncs, {} failed", failures.len());
        assert_eq!(failures, Vec::<String>::new());
    }
}
