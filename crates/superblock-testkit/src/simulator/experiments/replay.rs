//! One sync of the forks experiment in detail.

use std::fmt::{self, Write};

use crate::simulator::{PeerRole, SyncRecord, Trial, TrialSync};

fn describe_peers(text: &mut String, sync: &TrialSync, record: &SyncRecord) -> fmt::Result {
    for (index, traffic) in record.peers.iter().enumerate() {
        let (Some(asked_time), peer) = (traffic.asked_time, &sync.setup.peers[index]) else { continue };
        let role = match sync.roles[index] {
            PeerRole::Honest { fault, .. } => format!("honest, fault {fault:?}"),
            PeerRole::Accomplice => "accomplice".to_owned(),
            PeerRole::Hostile(adversary) => format!("adversary {adversary}"),
        };
        writeln!(
            text,
            "peer {index}: {role}, round trip {:?}, datagrams {:?}, {} replicas, remembered {}, signing key known {}",
            peer.round_trip,
            peer.datagrams,
            peer.replicas.len(),
            peer.is_remembered,
            peer.is_signing_key_known
        )?;
        let claims = traffic.claims.iter().map(|delivered| {
            let header = delivered.claim.tip.header;
            format!("{}/{} at {:.3?}", header.height, header.work, delivered.time)
        });
        writeln!(
            text,
            "  asked at {asked_time:.3?}: {} datagrams, {} connections, {} messages, TCP loss {:?}; claims as height/work: {}",
            traffic.datagrams.len(),
            traffic.connection_count,
            traffic.message_count,
            traffic.retransmission_delay,
            Vec::from_iter(claims).join(", ")
        )?;
        for report in record.outcome.peers.iter().filter(|report| report.peer == index) {
            writeln!(
                text,
                "  reported as {:?} {:?}: {} headers, {} samples",
                report.outcome, report.cause, report.header_count, report.sample_count
            )?;
        }
    }
    Ok(())
}

/// Repeats one sync and describes its chains, its peers and its outcome.
pub fn describe_sync(
    seed: u64,
    maximum_depth: u64,
    trial_index: u64,
    sync_index: u64,
) -> Result<String, fmt::Error> {
    let trial = Trial::build(seed, trial_index, maximum_depth);
    let sync = trial.build_sync(sync_index);
    let (setup, record) = (&sync.setup, sync.setup.run_sync());
    let mut text = format!("judgement: {} after {:?}\n", trial.judge_sync(&sync, &record), record.elapsed);
    writeln!(text, "result: {:?}", record.outcome.result.as_ref().map(|adopted| adopted.tip()))?;
    writeln!(
        text,
        "download: {} headers, {} bytes at {} bit/s",
        record.outcome.header_count,
        record.count_bytes(),
        setup.link_bits_per_second
    )?;
    writeln!(
        text,
        "client: {:?}, UDP blocked {}, suspensions {:?}, list of {}",
        setup.options.transport,
        setup.blocks_udp,
        setup.suspensions,
        setup.peers.len()
    )?;
    writeln!(text, "honest chain: {:?}", trial.honest.facts)?;
    writeln!(text, "stored chain: {:?}", sync.stored)?;
    for (index, hostile) in trial.adversaries.iter().enumerate() {
        let (adversary, options) = (&hostile.adversary, hostile.adversary.options());
        let variant = adversary.variant();
        writeln!(
            text,
            "adversary {index}: {} hash_share={:.2} {variant}",
            options.strategy, options.hash_share
        )?;
        writeln!(text, "  {:?}", hostile.facts[0])?;
    }
    describe_peers(&mut text, &sync, &record)?;
    Ok(text)
}
