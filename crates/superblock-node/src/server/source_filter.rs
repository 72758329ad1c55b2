//! Makes the kernel drop a flood's excess datagrams.
//!
//! The scheduler is fair only among the datagrams that it gets, and a full socket drops everyone's alike.
//! A source whose datagrams the scheduler mostly drops is therefore sampled before the socket, at twice
//! the rate at which it is served. That costs it no reply.

use std::{collections::HashMap, io, net::IpAddr, time::Duration};

use socket2::SockRef;

use super::scheduler::JobCounts;

pub(super) const FILTER_INTERVAL: Duration = Duration::from_millis(200);
/// The datagrams per interval that any source may send beyond twice its served ones.
const FREE_DATAGRAM_COUNT: f64 = 50.0;
/// No source is newly sampled until the scheduler drops this many datagrams in an interval. Fewer fit in the socket,
/// and sampling would also drop the requests with a cookie of the phones behind a busy NAT.
const FLOOD_DATAGRAM_COUNT: u64 = 5000;
/// The filter's program then fits in the 20 KiB that older kernels permit.
const SOURCE_LIMIT: usize = 256;

/// The sampled sources, each with the probability that one of its datagrams passes.
#[derive(Default)]
pub(super) struct SourceFilter {
    probabilities: HashMap<IpAddr, f64>,
}

impl SourceFilter {
    /// Adapts to the `counts` of the last interval, in which a source may occur more than once. Returns
    /// whether the filter changed.
    pub(super) fn update_probabilities(&mut self, counts: Vec<(IpAddr, JobCounts)>) -> bool {
        let dropped_count: u64 =
            counts.iter().map(|(_, counts)| counts.ended_count.saturating_sub(counts.served_count)).sum();
        let compute_probability = |(source, counts): (IpAddr, JobCounts)| {
            let allowed_count = 2.0 * counts.served_count as f64 + FREE_DATAGRAM_COUNT;
            let probability = self.probabilities.get(&source);
            let sent_count = counts.queued_count as f64 / probability.unwrap_or(&1.0);
            // A burst that is still queued is no flood.
            let is_flooding = probability.is_some()
                || (dropped_count >= FLOOD_DATAGRAM_COUNT && allowed_count < counts.ended_count as f64);
            (is_flooding && allowed_count < sent_count).then_some((source, allowed_count / sent_count))
        };
        let mut sources = Vec::from_iter(counts.into_iter().filter_map(compute_probability));
        sources.sort_by(|left, right| left.1.total_cmp(&right.1));
        let probabilities = sources.into_iter().take(SOURCE_LIMIT).rev().collect();
        std::mem::replace(&mut self.probabilities, probabilities) != self.probabilities
    }

    /// Replaces the filter of `socket`.
    #[cfg(target_os = "linux")]
    pub(super) fn attach_filter(&self, socket: SockRef) -> io::Result<()> {
        match self.probabilities.is_empty() {
            true => socket.detach_filter(),
            false => socket.attach_filter(&self.build_program()),
        }
    }

    /// Only Linux has socket filters.
    #[cfg(not(target_os = "linux"))]
    pub(super) fn attach_filter(&self, _: SockRef) -> io::Result<()> {
        Ok(())
    }

    /// Returns the filter in classic BPF, which needs no privilege.
    #[cfg(target_os = "linux")]
    fn build_program(&self) -> Vec<socket2::SockFilter> {
        use nix::libc::{
            BPF_ABS, BPF_B, BPF_H, BPF_IMM, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_LD, BPF_LDX, BPF_MEM,
            BPF_RET, BPF_ST, BPF_W, BPF_X, SKF_AD_OFF, SKF_AD_RANDOM, SKF_NET_OFF,
        };
        /// No 16 bits of an IPv6 prefix have this value.
        const IPV4_MARK: u32 = 1 << 16;
        let encode = |code: u32, value| socket2::SockFilter::new(code as u16, 0, 0, value);
        let skip_unless =
            |code: u32, value, count| socket2::SockFilter::new((BPF_JMP | code) as u16, 0, count, value);
        let load_header = |size, offset: i32| encode(BPF_LD | BPF_ABS | size, (SKF_NET_OFF + offset) as u32);
        // Memory word 0 gets the first 32 bits of the source address, and word 1 the next 16.
        let mut program = vec![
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
        ];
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
mod tests {
    use super::*;

    #[test]
    fn a_source_is_sampled_only_while_it_sends_over_twice_what_is_served() {
        let (mut filter, source) = (SourceFilter::default(), IpAddr::from([10, 0, 0, 1]));
        for (queued_count, served_count, ended_count, expected) in [
            (10_000, 5000, 10_000, None),
            (5000, 100, 100, None),
            (50, 0, 50, None),
            (5000, 100, 5000, None),
            (32_000, 100, 32_000, Some(1.0 / 128.0)),
            (250, 100, 32_000, Some(1.0 / 128.0)),
            (250, 225, 225, Some(1.0 / 64.0)),
            (0, 0, 250, None),
        ] {
            filter
                .update_probabilities(vec![(source, JobCounts { queued_count, served_count, ended_count })]);
            assert_eq!(filter.probabilities.get(&source).copied(), expected);
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn the_kernel_drops_only_the_datagrams_of_a_sampled_source() {
        use std::net::UdpSocket;
        let parse_ip = |text: &str| text.parse::<IpAddr>().unwrap();
        for (sender_ip, source, probability, expected_length) in [
            ("127.0.0.2", "127.0.0.2", 0.0, 2),
            ("127.0.0.2", "127.0.0.2", 1.0, 1),
            ("127.0.0.2", "127.0.0.3", 0.0, 1),
            ("127.0.0.2", "7f00:2::", 0.0, 1),
            ("::1", "::", 0.0, 2),
            ("::1", "0:0:1::", 0.0, 1),
        ] {
            // Some containers have no IPv6 loopback address.
            let [Ok(sender), Ok(receiver)] = [0; 2].map(|port| UdpSocket::bind((parse_ip(sender_ip), port)))
            else {
                continue;
            };
            let others = (1..SOURCE_LIMIT).map(|number| ([10, 0, 0, number as u8].into(), 0.0));
            let filter =
                SourceFilter { probabilities: others.chain([(parse_ip(source), probability)]).collect() };
            for (filter, datagram) in [(filter, &[0][..]), (SourceFilter::default(), &[0; 2])] {
                filter.attach_filter((&receiver).into()).unwrap();
                sender.send_to(datagram, receiver.local_addr().unwrap()).unwrap();
            }
            assert_eq!(
                receiver.recv(&mut [0; 9]).unwrap(),
                expected_length,
                "{sender_ip} {source} {probability}"
            );
        }
    }
}
