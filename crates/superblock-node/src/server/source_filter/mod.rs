//! Makes the kernel drop a flood's excess datagrams and connection attempts.
//!
//! The scheduler is fair only among the requests that it gets, and a full socket or listen backlog drops everyone's
//! alike. A source that the scheduler mostly does not serve is therefore sampled before the socket, at twice
//! the rate at which it is served. That costs it no reply.

use std::{
    collections::HashMap,
    io,
    net::IpAddr,
    os::fd::OwnedFd,
    sync::{Arc, Once},
    time::{Duration, Instant},
};

use socket2::SockRef;

use super::{
    Server,
    scheduler::{Class, JobCounts},
};

const FILTER_INTERVAL: Duration = Duration::from_millis(200);
/// An interval ends early after this many turns that could not empty the UDP socket, which is about to overflow.
const FULL_READ_LIMIT: usize = 3;
/// The most that a probability grows in a whole interval. An empty sample would otherwise release a flood.
const RECOVERY_FACTOR: f64 = 2.0;
/// The filter's program then fits in the 20 KiB that older kernels permit.
pub(super) const SOURCE_LIMIT: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Protocol {
    Udp,
    /// Only a SYN is ever dropped.
    Tcp,
}

/// The counts per interval below which no source is newly sampled.
struct Thresholds {
    /// The unserved jobs of all sources.
    total_count: u64,
    /// The excess of one source's unserved jobs over its served ones.
    excess_count: u64,
}

impl Protocol {
    fn get_classes(self) -> &'static [Class] {
        match self {
            Self::Udp => &[Class::Admitted, Class::Claim],
            Self::Tcp => &[Class::Handshake],
        }
    }

    fn get_thresholds(self) -> Thresholds {
        match self {
            // Fewer fit in the socket, and sampling also drops the requests with a cookie of the phones behind a busy NAT.
            Self::Udp => Thresholds { total_count: 5000, excess_count: 50 },
            Self::Tcp => Thresholds { total_count: 256, excess_count: 8 },
        }
    }

    fn count_unserved(self, counts: &JobCounts) -> u64 {
        match self {
            Self::Udp => counts.queued_count.saturating_sub(counts.served_count),
            // A handshake waits for many intervals.
            Self::Tcp => counts.waiting_count,
        }
    }
}

struct SourceFilter {
    protocol: Protocol,
    /// The sampled sources, each with the probability that one of its packets passes.
    probabilities: HashMap<IpAddr, f64>,
}

/// Drops expired jobs, and adapts the filters of both sockets to the unserved ones.
pub(super) async fn shed_load(server: Arc<Server>, datagram_socket: OwnedFd, listener: OwnedFd) {
    let sockets = [(Protocol::Udp, datagram_socket), (Protocol::Tcp, listener)];
    let (mut filters, warning) =
        (sockets.map(|(protocol, socket)| (SourceFilter::new(protocol), socket)), Once::new());
    loop {
        let start_time = Instant::now();
        let full_reads = async {
            for _ in 0..FULL_READ_LIMIT {
                server.full_reads.notified().await;
            }
        };
        tokio::time::timeout(FILTER_INTERVAL, full_reads).await.ok();
        let factor_limit =
            RECOVERY_FACTOR.powf(start_time.elapsed().div_duration_f64(FILTER_INTERVAL).min(1.0));
        server.scheduler.remove_expired(Instant::now());
        for (filter, socket) in &mut filters {
            let counts = server.scheduler.take_counts(filter.protocol.get_classes());
            if filter.update_probabilities(&counts, factor_limit)
                && let Err(error) = filter.attach_filter(SockRef::from(&*socket))
            {
                warning.call_once(|| tracing::warn!(%error, "cannot filter a flood in the kernel"));
                filter.probabilities.clear();
                detach_filter(SockRef::from(&*socket));
            }
        }
    }
}

/// Removes the filter of `socket`, if it has one.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables, reason = "only Linux has socket filters"))]
pub(super) fn detach_filter(socket: SockRef) {
    #[cfg(target_os = "linux")]
    socket.detach_filter().ok();
}

impl SourceFilter {
    fn new(protocol: Protocol) -> Self {
        Self { protocol, probabilities: HashMap::new() }
    }

    /// Adapts to the `counts` of the last interval, in which a source may occur more than once. No probability
    /// grows by more than `factor_limit`. Returns whether the filter changed.
    fn update_probabilities(&mut self, counts: &[(IpAddr, JobCounts)], factor_limit: f64) -> bool {
        let (protocol, Thresholds { total_count, excess_count }) =
            (self.protocol, self.protocol.get_thresholds());
        let is_overloaded =
            counts.iter().map(|(_, counts)| protocol.count_unserved(counts)).sum::<u64>() >= total_count;
        let mut factors =
            HashMap::<_, _>::from_iter(self.probabilities.keys().map(|source| (*source, factor_limit)));
        for (source, counts) in counts {
            let is_flooding =
                is_overloaded && protocol.count_unserved(counts) > counts.served_count + excess_count;
            if is_flooding || factors.contains_key(source) {
                let allowed_count = 2 * counts.served_count + excess_count / 8;
                let factor = factors.entry(*source).or_insert(factor_limit);
                *factor = factor.min(allowed_count as f64 / counts.queued_count as f64);
            }
        }
        let apply_factor =
            |(source, factor)| (source, factor * self.probabilities.get(&source).unwrap_or(&1.0));
        let mut sources: Vec<(IpAddr, f64)> = factors.into_iter().map(apply_factor).collect();
        sources.retain(|(_, probability)| *probability < 1.0);
        sources.sort_by(|left, right| left.1.total_cmp(&right.1));
        let probabilities = sources.into_iter().take(SOURCE_LIMIT).collect();
        std::mem::replace(&mut self.probabilities, probabilities) != self.probabilities
    }

    /// Replaces the filter of `socket`.
    #[cfg(target_os = "linux")]
    fn attach_filter(&self, socket: SockRef) -> io::Result<()> {
        match self.probabilities.is_empty() {
            true => socket.detach_filter(),
            false => socket.attach_filter(&self.build_program()),
        }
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
                encode(BPF_LDX | BPF_IMM, (probability * f64::from(u32::MAX)) as u32),
                encode(BPF_JMP | BPF_JA, 6 * later_count + 1),
            ]);
        }
        program.extend([
            encode(BPF_RET, u32::MAX),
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
