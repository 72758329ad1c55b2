//! Makes the kernel drop a flood's excess datagrams and connection attempts.
//!
//! The scheduler is fair only among the requests that it gets, and a full socket or listen backlog drops everyone's
//! alike. A source that the scheduler mostly does not serve is therefore sampled before the socket, at twice
//! the rate at which it is served. That costs it no reply.

mod sampling;

use std::{
    collections::HashMap,
    io,
    net::IpAddr,
    os::fd::OwnedFd,
    sync::{Arc, Once},
    time::Instant,
};

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::{sync::Notify, time::timeout};

use self::sampling::{FILTER_INTERVAL, IntervalCounts, Protocol, SourceFilter};
use super::{Server, scheduler::Class};

/// An interval ends early after this many turns that could not empty the UDP socket, which is about to overflow.
const FULL_READ_LIMIT: usize = 3;

/// What the filters need to know besides the scheduler's counts.
#[derive(Default)]
pub(super) struct SocketLoad {
    full_reads: Notify,
    accept_counts: Mutex<HashMap<IpAddr, u64>>,
}

impl SocketLoad {
    /// Records a turn that left datagrams in the UDP socket.
    pub(super) fn record_full_read(&self) {
        self.full_reads.notify_one();
    }

    pub(super) fn record_accept(&self, source: IpAddr) {
        *self.accept_counts.lock().entry(source).or_default() += 1;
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
    let [mut udp_filter, mut tcp_filter] = [Protocol::Udp, Protocol::Tcp].map(SourceFilter::new);
    let mut start_time = Instant::now();
    loop {
        timeout(FILTER_INTERVAL, socket_load.wait_for_full_reads()).await.ok();
        let now = Instant::now();
        scheduler.remove_expired(now);
        let mut counts = IntervalCounts {
            duration: now - std::mem::replace(&mut start_time, now),
            jobs: scheduler.take_counts(&[Class::Admitted, Class::Claim]),
            accepts: HashMap::new(),
            waiting_source_count: scheduler.count_waiting_sources(&[Class::Admitted, Class::Handshake]),
        };
        udp_filter.update_socket(&counts, &datagram_socket);
        let accepts = std::mem::take(&mut *socket_load.accept_counts.lock());
        if starvation.is_starved(now) {
            counts.accepts = accepts;
        }
        counts.jobs = scheduler.take_counts(&[Class::Handshake]);
        tcp_filter.update_socket(&counts, &listener);
    }
}

/// Removes the filter of `socket`, if it has one.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables, reason = "only Linux has socket filters"))]
pub(super) fn detach_filter(socket: SockRef) {
    #[cfg(target_os = "linux")]
    socket.detach_filter().ok();
}

impl SourceFilter {
    fn update_socket(&mut self, counts: &IntervalCounts, socket: &OwnedFd) {
        static WARNING: Once = Once::new();
        let (previous, empty) =
            (std::mem::replace(self, self.compute_next(counts)), Self::new(self.protocol));
        if *self != empty
            && let Err(error) = self.attach_filter(socket.into())
        {
            WARNING.call_once(|| tracing::warn!(%error, "cannot filter a flood in the kernel"));
            *self = empty.clone();
        }
        if *self == empty && previous != empty {
            detach_filter(socket.into());
        }
    }

    /// Replaces the filter of `socket`.
    #[cfg(target_os = "linux")]
    fn attach_filter(&self, socket: SockRef) -> io::Result<()> {
        socket.attach_filter(&self.build_program())
    }

    /// Only Linux has socket filters.
    #[cfg(not(target_os = "linux"))]
    fn attach_filter(&self, _: SockRef) -> io::Result<()> {
        Ok(())
    }

    /// Returns the filter in classic BPF, which needs no privilege.
    #[cfg(target_os = "linux")]
    fn build_program(&self) -> Vec<socket2::SockFilter> {
        use nix::libc::{
            BPF_ABS, BPF_B, BPF_H, BPF_IMM, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_JSET, BPF_LD, BPF_LDX,
            BPF_MEM, BPF_RET, BPF_ST, BPF_W, BPF_X, SKF_AD_OFF, SKF_AD_RANDOM, SKF_NET_OFF,
        };
        /// No 16 bits of an IPv6 prefix have this value.
        const IPV4_MARK: u32 = 1 << 16;
        const TCP_FLAGS_OFFSET: u32 = 13;
        const TCP_ACK_OR_RST: u32 = 0x14;
        let encode = |code: u32, value| socket2::SockFilter::new(code as u16, 0, 0, value);
        let skip_unless =
            |code: u32, value, count| socket2::SockFilter::new((BPF_JMP | code) as u16, 0, count, value);
        let load_threshold =
            |probability: f64| encode(BPF_LDX | BPF_IMM, (probability * f64::from(u32::MAX)) as u32);
        let load_header = |size, offset: i32| encode(BPF_LD | BPF_ABS | size, (SKF_NET_OFF + offset) as u32);
        let mut program = match self.protocol {
            Protocol::Udp => Vec::new(),
            Protocol::Tcp => vec![
                encode(BPF_LD | BPF_ABS | BPF_B, TCP_FLAGS_OFFSET),
                skip_unless(BPF_JSET, TCP_ACK_OR_RST, 1),
                encode(BPF_RET, u32::MAX),
            ],
        };
        // Memory word 0 gets the first 32 bits of the source address, and word 1 the next 16.
        program.extend([
            load_header(BPF_B, 0),
            skip_unless(BPF_JGE, 6 << 4, 4),
            load_header(BPF_W, 8),
            encode(BPF_ST, 0),
            load_header(BPF_H, 12),
            encode(BPF_JMP | BPF_JA, 3),
            load_header(BPF_W, 12),
            encode(BPF_ST, 0),
            encode(BPF_LD | BPF_IMM, IPV4_MARK),
            encode(BPF_ST, 1),
        ]);
        for (later_count, (source, probability)) in
            (0..self.probabilities.len() as u32).rev().zip(&self.probabilities)
        {
            let words = match source {
                IpAddr::V4(address) => [address.to_bits(), IPV4_MARK],
                IpAddr::V6(address) => [(address.to_bits() >> 96) as u32, address.segments()[2].into()],
            };
            program.extend([
                encode(BPF_LD | BPF_MEM, 0),
                skip_unless(BPF_JEQ, words[0], 4),
                encode(BPF_LD | BPF_MEM, 1),
                skip_unless(BPF_JEQ, words[1], 2),
                load_threshold(*probability),
                encode(BPF_JMP | BPF_JA, 6 * later_count + 1),
            ]);
        }
        program.extend([
            load_threshold(self.other_probability),
            encode(BPF_LD | BPF_ABS | BPF_W, (SKF_AD_OFF + SKF_AD_RANDOM) as u32),
            skip_unless(BPF_JGE | BPF_X, 0, 1),
            encode(BPF_RET, 0),
            encode(BPF_RET, u32::MAX),
        ]);
        program
    }
}

#[cfg(test)]
mod tests;
