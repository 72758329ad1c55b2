//! Asks peers for their time and their tip.

use std::{convert::Infallible, net::IpAddr, sync::atomic::Ordering::Relaxed, time::Duration};

use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use superblock_chain::ChainView;
use superblock_wire::{PeerAddress, PublicKey};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::{
    Peer, PeerError,
    link::Link,
    protocol::{Announcement, Hello, Message, PeerRequest, PeerResponse},
};
use crate::{NodeHandle, clock::compute_aligned_deadline, readiness::TimeSample};

/// The least time between two requests to a connected peer, and between two surveys.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// The time between two requests while nothing calls for a survey. A sample must still count when the local clock steps.
const IDLE_SAMPLE_INTERVAL: Duration = Duration::from_secs(20);
/// A longer round trip means that this process was suspended, so the response is outdated.
const MAXIMUM_ROUND_TRIP: Duration = Duration::from_secs(60);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(3);
/// The limit on one survey's connections. The seeds are drawn at random.
const MAXIMUM_SURVEY_SIZE: usize = 128;

fn record_response(handle: &NodeHandle, key: PublicKey, request_time: Instant, response: &PeerResponse) {
    let local = handle.clock().take_sample();
    if let PeerResponse::Time(unix_seconds) = *response
        && local.instant <= request_time + MAXIMUM_ROUND_TRIP
    {
        handle.lock_seed_reports().record_time(key, TimeSample { unix_seconds, ..local }, local);
    }
}

/// Passes the time and the announcements of `peer` to the readiness, if it is outbound.
pub(crate) async fn observe_peer(handle: &NodeHandle, peer: &Peer) -> Result<Infallible, PeerError> {
    let Some(key) = peer.get_key() else { return std::future::pending().await };
    let sample_clock = async {
        loop {
            let request_time = Instant::now();
            record_response(handle, key, request_time, &peer.send_request(PeerRequest::TIME).await);
            peer.is_clock_pending.store(false, Relaxed);
            handle.progress().request_decision();
            timeout_at(compute_aligned_deadline(IDLE_SAMPLE_INTERVAL), handle.survey_requests().notified())
                .await
                .ok();
            sleep_until(request_time + SAMPLE_INTERVAL).await;
        }
    };
    let watch_announcements = async {
        let mut announcements = peer.announcement.subscribe();
        while announcements.changed().await.is_ok() {
            handle.progress().request_decision();
        }
    };
    tokio::join!(biased; watch_announcements, sample_clock).1
}

/// Asks the seeds that are not connected, whenever the readiness decision requests that.
pub(crate) async fn run_surveys(handle: NodeHandle, source_ip: Option<IpAddr>) {
    loop {
        handle.survey_requests().notified().await;
        let connected_keys =
            Vec::from_iter(handle.list_connections().iter().filter_map(|peer| peer.get_key()));
        let seeds = handle.subscribe_seeds().borrow().clone();
        let seeds = seeds
            .into_iter()
            .filter(|seed| {
                !connected_keys.contains(&seed.key) && handle.lock_seed_reports().is_seed(&seed.key)
            })
            .choose_multiple(&mut rand::rng(), crate::descriptors::fit_reserved_count(MAXIMUM_SURVEY_SIZE));
        join_all(seeds.iter().map(|seed| timeout(SURVEY_TIMEOUT, ask_seed(&handle, seed, source_ip)))).await;
        handle.lock_seed_reports().record_survey(Instant::now());
        handle.progress().request_decision();
        sleep(SAMPLE_INTERVAL).await;
    }
}

/// Returns a connection that the node at `address` treats as a survey, and its `Hello`.
async fn open_survey(
    handle: &NodeHandle,
    address: &PeerAddress,
    source_ip: Option<IpAddr>,
) -> Result<(Link, Hello), PeerError> {
    // The peer has nothing to download from a node that announces the genesis block.
    let announcement = Announcement::from_genesis(handle.load_snapshot().view().consensus());
    let (mut link, _) = Link::connect(address, source_ip, &announcement.tip.hash).await?;
    let hello =
        link.exchange_hello(Hello { advertised_address: None, addresses: Vec::new(), announcement }).await?;
    Ok((link, hello))
}

/// Returns the current `Hello` of the node at `address`, or `None` if it does not answer.
pub(crate) async fn poll_peer(
    handle: &NodeHandle,
    address: &PeerAddress,
    source_ip: Option<IpAddr>,
) -> Option<Hello> {
    Some(timeout(SURVEY_TIMEOUT, open_survey(handle, address, source_ip)).await.ok()?.ok()?.1)
}

async fn ask_seed(
    handle: &NodeHandle,
    seed: &PeerAddress,
    source_ip: Option<IpAddr>,
) -> Result<(), PeerError> {
    let (mut link, Hello { announcement, .. }) = open_survey(handle, seed, source_ip).await?;
    let request_time = Instant::now();
    crate::readiness::record_announcement(handle, seed.key, &announcement);
    link.writer.write_message(&Message::Request(PeerRequest::TIME)).await?;
    loop {
        if let Message::Response(response) = link.reader.read_message().await? {
            record_response(handle, seed.key, request_time, &response);
            return Ok(());
        }
    }
}
