//! Ends readiness on a fault, and requests the decisions that extend the lease, from a task that never waits for the disk or for a peer.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::SystemTime,
};

use tokio::time::{Instant, sleep_until};

use super::{Problem, READINESS_LEASE, progress::TICK};
use crate::{chain_service::ChainService, clock::compute_aligned_deadline};

pub(crate) async fn run_watchdog(chain: Arc<ChainService>) {
    let (problems, progress) = (chain.handle.problems(), chain.handle.progress());
    let (mut changes, mut tick_time) = (problems.subscribe(), Instant::now());
    loop {
        let mut renewal_times = None;
        tokio::select! {
            Ok(()) = changes.changed() => {}
            () = sleep_until(tick_time) => {
                let is_deciding = progress.peer_network.idle_tick_count.load(Relaxed) == 0;
                let stalls = [
                    ("a commit", &progress.commit),
                    ("the peer network", &progress.peer_network),
                    ("the proof server", &progress.proof_server),
                ]
                .map(|(name, monitor)| {
                    Some(format!("{name} has made no progress for {} s", monitor.record_tick()?.as_secs()))
                });
                // The problem lasts until the next tick, while the node reads what its peers have announced.
                let expiry = (progress.lease.is_expired())
                    .then(|| format!("readiness was not confirmed for {} s", READINESS_LEASE.as_secs()));
                tick_time = if expiry.is_some() { Instant::now() + TICK } else { compute_aligned_deadline(TICK) };
                renewal_times = (is_deciding && expiry.is_some()).then(|| (Instant::now(), SystemTime::now()));
                problems.update_problem(Problem::ChainStalled, stalls.into_iter().flatten().next().or(expiry));
            }
        }
        if problems.has_fault() {
            chain.set_readiness(&chain.handle.load_snapshot(), false);
        }
        renewal_times.inspect(|times| progress.lease.renew_lease(*times));
        progress.request_decision();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use superblock_chain::{Consensus, Parameters};
    use superblock_wire::{
        NetworkFile,
        datagram::{DatagramReply, DatagramRequest},
    };

    use super::*;
    use crate::{Node, NodeConfig, Snapshot};

    #[tokio::test]
    async fn stalled_commit_or_server_ends_readiness_until_it_finishes() {
        let (directory, consensus) =
            (tempfile::tempdir().unwrap(), Consensus::new(Parameters::default()).unwrap());
        let node = Node::start(NodeConfig::new(NetworkFile::new(consensus), directory.path())).await.unwrap();
        let handle = node.handle();
        let steps = async {
            handle.wait_for_snapshot(Snapshot::is_ready).await;
            let operation = handle.progress().commit.begin_operation();
            handle.wait_for_snapshot(|snapshot| !snapshot.is_ready()).await;
            assert_eq!(handle.problems().get_reason(), Problem::ChainStalled);
            drop(operation);
            handle.wait_for_snapshot(Snapshot::is_ready).await;
        };
        tokio::time::timeout(Duration::from_secs(120), steps).await.unwrap();
    }

    /// Blocks the calling thread, so the watchdog on that thread cannot run meanwhile.
    fn request_readiness(node: &Node) -> bool {
        let (socket, mut reply) = (std::net::UdpSocket::bind("127.0.0.1:0").unwrap(), [0; 1200]);
        let (address, nonce) = (node.address(), [0; 16]);
        let request = DatagramRequest::Claim { tag: Default::default(), nonce, stripe: None };
        socket.send_to(&request.encode(), address.to_socket_address().unwrap()).unwrap();
        let length = socket.recv(&mut reply).unwrap();
        let Some(DatagramReply::Claim { signed, .. }) = DatagramReply::decode(&reply[..length]) else {
            panic!("expected a claim")
        };
        let genesis_hash = node.handle().load_snapshot().tip().hash;
        signed.verify(&genesis_hash, &address.key, &address.signing_key.unwrap(), &nonce).unwrap().0.is_ready
    }

    #[tokio::test]
    async fn a_claim_is_unready_once_either_clock_ends_the_lease_even_if_the_watchdog_does_not_run() {
        let (directory, consensus) =
            (tempfile::tempdir().unwrap(), Consensus::new(Parameters::default()).unwrap());
        let mut config = NodeConfig::new(NetworkFile::new(consensus), directory.path());
        config.server_limits.datagram_queue_timeout = Duration::MAX;
        let node = Node::start(config).await.unwrap();
        let (handle, lease) = (node.handle(), &node.handle().progress().lease);
        let steps = async {
            for ages in [(READINESS_LEASE, Duration::ZERO), (Duration::ZERO, READINESS_LEASE)] {
                tokio::time::sleep(TICK).await;
                handle.wait_for_snapshot(Snapshot::is_ready).await;
                lease.renew_lease((Instant::now(), SystemTime::now()));
                assert!(request_readiness(&node));
                lease.renew_lease((Instant::now() - ages.0, SystemTime::now() - ages.1));
                assert_eq!((request_readiness(&node), handle.load_snapshot().is_ready()), (false, true));
                assert_eq!(handle.find_unready_reason(&handle.load_snapshot()), Some(Problem::ChainStalled));
                handle.wait_for_snapshot(|snapshot| !snapshot.is_ready()).await;
                assert_eq!(
                    (request_readiness(&node), handle.problems().get_reason()),
                    (false, Problem::ChainStalled)
                );
            }
        };
        tokio::time::timeout(Duration::from_secs(120), steps).await.unwrap();
    }
}
