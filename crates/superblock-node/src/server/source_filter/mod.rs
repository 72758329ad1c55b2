//! Makes the kernel drop a flood's excess datagrams and connection attempts.
//!
//! The scheduler is fair only among the requests that it gets, and a full socket or listen backlog drops everyone's
//! alike. A source that the scheduler mostly does not serve is therefore sampled before the socket, at twice
//! the rate at which it is served. That costs it no reply. If the kernel refuses the listener's filter, only the scheduler
//! limits connections, after their accept.

#[cfg(target_os = "linux")]
mod program;
mod sampling;

use std::{
    collections::HashMap,
    io,
    net::IpAddr,
    os::fd::OwnedFd,
    sync::{
        Arc, Once,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};

use parking_lot::Mutex;
use socket2::SockRef;
use superblock_wire::datagram::COOKIELESS_REQUESTS;
use tokio::{sync::Notify, time::timeout};

use self::sampling::{FILTER_INTERVAL, IntervalCounts, PacketKind, SourceFilter, convert_invalid_counts};
use super::{Server, scheduler::Class};

/// An interval ends early after this many turns that could not empty the UDP socket, which is about to overflow.
const FULL_READ_LIMIT: usize = 3;

/// What the filters need to know besides the scheduler's counts.
#[derive(Default)]
pub(super) struct SocketLoad {
    full_reads: Notify,
    /// Notified by each turn and each accept.
    activity: Notify,
    /// By [`PacketKind`], the invalid datagrams and the accepted connections.
    packet_counts: [Mutex<HashMap<IpAddr, u64>>; 3],
    priority_counts: Mutex<HashMap<IpAddr, u64>>,
    was_listener_limited: AtomicBool,
}

impl SocketLoad {
    /// Records a turn. If it `has_unread`, it left datagrams in the UDP socket.
    pub(super) fn record_turn(&self, has_unread: bool) {
        self.activity.notify_one();
        if has_unread {
            self.full_reads.notify_one();
        }
    }

    pub(super) fn record_accept(&self, source: IpAddr) {
        self.activity.notify_one();
        self.record_packet(PacketKind::Syn, source);
    }

    /// Records a `datagram` that is malformed or has an invalid cookie.
    pub(super) fn record_invalid(&self, source: IpAddr, datagram: &[u8]) {
        let is_claim = datagram.first().is_some_and(|kind| COOKIELESS_REQUESTS.contains(kind));
        self.record_packet(if is_claim { PacketKind::Claim } else { PacketKind::Data }, source);
    }

    /// Records a request without a cookie that follows a loss.
    pub(super) fn record_priority_claim(&self, source: IpAddr) {
        *self.priority_counts.lock().entry(source).or_default() += 1;
    }

    fn record_packet(&self, kind: PacketKind, source: IpAddr) {
        *self.packet_counts[kind as usize].lock().entry(source).or_default() += 1;
    }

    /// Returns whether the listener has had a filter, or the server was starved, since the last call.
    pub(super) fn take_listener_limit(&self) -> bool {
        self.was_listener_limited.swap(false, Relaxed)
    }

    async fn wait_for_full_reads(&self) {
        for _ in 0..FULL_READ_LIMIT {
            self.full_reads.notified().await;
        }
    }
}

/// Drops expired jobs, and adapts the filters of both sockets.
pub(super) async fn shed_load(server: Arc<Server>, datagram_socket: OwnedFd, listener: OwnedFd) {
    let Server { scheduler, socket_load, starvation, .. } = &*server;
    let mut udp_filters = [PacketKind::Claim, PacketKind::Data].map(SourceFilter::new);
    let (mut tcp_filters, mut start_time) = ([SourceFilter::new(PacketKind::Syn)], Instant::now());
    loop {
        if !udp_filters.iter().chain(&tcp_filters).any(SourceFilter::is_active)
            && !scheduler.has_job(&Class::ALL)
        {
            socket_load.activity.notified().await;
            start_time = Instant::now();
        }
        timeout(FILTER_INTERVAL, socket_load.wait_for_full_reads()).await.ok();
        let now = Instant::now();
        let duration = now - std::mem::replace(&mut start_time, now);
        scheduler.remove_expired(now);
        let waiting_source_count = scheduler.count_waiting_sources(&[Class::Admitted, Class::Handshake]);
        let take_counts = |classes: &[Class], kind: PacketKind| {
            let mut jobs = scheduler.take_counts(classes);
            let packet_counts = std::mem::take(&mut *socket_load.packet_counts[kind as usize].lock());
            let mut accepts = HashMap::new();
            match kind {
                PacketKind::Syn if starvation.is_starved(now) => accepts = packet_counts,
                PacketKind::Syn => {}
                _ => jobs.extend(convert_invalid_counts(packet_counts, duration)),
            }
            let priority_counts = match kind {
                PacketKind::Claim => std::mem::take(&mut *socket_load.priority_counts.lock()),
                _ => HashMap::new(),
            };
            IntervalCounts {
                duration,
                jobs,
                priority_counts,
                accepts,
                waiting_source_count,
                is_udp_overloaded: false,
            }
        };
        let udp_counts = [
            take_counts(&Class::CLAIMS, PacketKind::Claim),
            take_counts(&[Class::Admitted], PacketKind::Data),
        ];
        update_socket(&datagram_socket, &mut udp_filters, &udp_counts);
        let (queued_count, served_count) = (udp_counts[0].jobs.iter())
            .fold((0, 0), |sums, (_, jobs)| (sums.0 + jobs.queued_count, sums.1 + jobs.served_count));
        let is_udp_overloaded = queued_count > 2 * served_count || udp_filters[0].is_active();
        let tcp_counts =
            IntervalCounts { is_udp_overloaded, ..take_counts(&[Class::Handshake], PacketKind::Syn) };
        update_socket(&listener, &mut tcp_filters, &[tcp_counts]);
        let is_limited = tcp_filters[0].is_active() || starvation.is_starved(now);
        socket_load.was_listener_limited.fetch_or(is_limited, Relaxed);
    }
}

/// Adapts each of the `filters` of `socket` to its element of `counts`.
fn update_socket(socket: &OwnedFd, filters: &mut [SourceFilter], counts: &[IntervalCounts]) {
    static WARNINGS: [Once; 3] = [const { Once::new() }; 3];
    let was_active = filters.iter().any(SourceFilter::is_active);
    filters.iter_mut().zip(counts).for_each(|(filter, counts)| *filter = filter.compute_next(counts));
    if filters.iter().any(SourceFilter::is_active) {
        // The default memory limit of a socket before Linux 6.9 does not hold two long programs.
        let result = attach_filters(socket.into(), filters).or_else(|_| {
            detach_filter(socket.into());
            attach_filters(socket.into(), filters)
        });
        let Err(error) = result else { return };
        let kind = filters[0].kind;
        WARNINGS[kind as usize].call_once(|| match kind {
            PacketKind::Syn => {
                tracing::warn!(%error, "cannot filter a flood of connects; some kernels need CAP_NET_ADMIN")
            }
            _ => tracing::warn!(%error, "cannot filter a flood of datagrams"),
        });
        filters.iter_mut().for_each(|filter| *filter = SourceFilter::new(filter.kind));
    }
    if was_active {
        detach_filter(socket.into());
    }
}

#[cfg_attr(not(target_os = "linux"), expect(unused_variables, reason = "only Linux has socket filters"))]
fn attach_filters(socket: SockRef, filters: &[SourceFilter]) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket.attach_filter(&program::build_program(filters))?;
    Ok(())
}

/// Removes the filter of `socket`, if it has one.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables, reason = "only Linux has socket filters"))]
pub(super) fn detach_filter(socket: SockRef) {
    #[cfg(target_os = "linux")]
    socket.detach_filter().ok();
}

#[cfg(test)]
mod tests;
