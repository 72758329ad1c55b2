//! Compiles filters to classic BPF. A UDP socket takes it without privilege. On some kernels, Linux 7.3 among them, a TCP
//! socket takes it only with `CAP_NET_ADMIN`.

use std::net::IpAddr;

use nix::libc::{
    BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_IMM, BPF_IND, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_JSET,
    BPF_LD, BPF_LDX, BPF_LEN, BPF_MEM, BPF_MISC, BPF_RET, BPF_RSH, BPF_ST, BPF_STX, BPF_SUB, BPF_TAX, BPF_W,
    BPF_X, SKF_AD_OFF, SKF_AD_RANDOM, SKF_NET_OFF,
};
use socket2::SockFilter;
use superblock_wire::datagram::{COOKIELESS_REQUESTS, LOSS_BIT};

use super::sampling::{PRIORITY_SHIFT, PacketKind, SourceFilter};

/// No 16 bits of an IPv6 prefix have this value.
const IPV4_MARK: u32 = 1 << 16;
const UDP_PAYLOAD_OFFSET: u32 = 8;
const TCP_FLAGS_OFFSET: u32 = 13;
const TCP_ACK_OR_RST: u32 = 0x14;
/// The bits of a source's threshold that hold the shift of its priority packets.
const SHIFT_MASK: u32 = 0xf;

fn encode(code: u32, value: u32) -> SockFilter {
    SockFilter::new(code as u16, 0, 0, value)
}

fn skip_unless(condition: u32, value: u32, count: u8) -> SockFilter {
    SockFilter::new((BPF_JMP | condition) as u16, 0, count, value)
}

/// Returns a program that applies to each packet the one of `filters` that has its kind, and passes all others.
pub(super) fn build_program(filters: &[SourceFilter]) -> Vec<SockFilter> {
    // A request without a cookie skips the other comparisons and one more instruction.
    let comparisons = (1..=COOKIELESS_REQUESTS.len() as u8).rev().zip(COOKIELESS_REQUESTS);
    let comparisons =
        comparisons.map(|(count, kind)| SockFilter::new((BPF_JMP | BPF_JEQ) as u16, count, 0, kind.into()));
    let mut program = Vec::new();
    for filter in filters {
        // A packet of the filter's kind skips the jump over the sampler.
        let (offset, test) = match filter.kind {
            PacketKind::Claim => (UDP_PAYLOAD_OFFSET, comparisons.clone().collect()),
            PacketKind::Data => {
                (UDP_PAYLOAD_OFFSET, comparisons.clone().chain([encode(BPF_JMP | BPF_JA, 1)]).collect())
            }
            PacketKind::Syn => (TCP_FLAGS_OFFSET, vec![skip_unless(BPF_JSET, TCP_ACK_OR_RST, 1)]),
        };
        let sampler = Vec::from_iter(build_random_draw(filter.kind).into_iter().chain(build_sampler(filter)));
        program.push(encode(BPF_LD | BPF_ABS | BPF_B, offset));
        program.extend(test);
        program.push(encode(BPF_JMP | BPF_JA, sampler.len() as u32));
        program.extend(sampler);
    }
    program.push(encode(BPF_RET, u32::MAX));
    program
}

/// Returns instructions that store a random number in memory word 2, and in word 3 [`SHIFT_MASK`] for a priority packet: a claim request that
/// follows a loss. A wallet that loses all of those can adopt a lighter fork.
fn build_random_draw(kind: PacketKind) -> Vec<SockFilter> {
    let mut program = match kind {
        PacketKind::Claim => vec![
            encode(BPF_LD | BPF_LEN, 0),
            encode(BPF_ALU | BPF_SUB, 1),
            encode(BPF_MISC | BPF_TAX, 0),
            encode(BPF_LD | BPF_IND | BPF_B, 0),
            encode(BPF_LDX | BPF_IMM, 0),
            skip_unless(BPF_JSET, LOSS_BIT.into(), 1),
            encode(BPF_LDX | BPF_IMM, SHIFT_MASK),
        ],
        PacketKind::Data | PacketKind::Syn => vec![encode(BPF_LDX | BPF_IMM, 0)],
    };
    program.extend([
        encode(BPF_LD | BPF_ABS | BPF_W, (SKF_AD_OFF + SKF_AD_RANDOM) as u32),
        encode(BPF_ST, 2),
        encode(BPF_STX, 3),
    ]);
    program
}

/// Returns instructions that pass a packet with the probability of its source. They follow [`build_random_draw`].
fn build_sampler(filter: &SourceFilter) -> Vec<SockFilter> {
    let load_threshold = |probability: f64, shift: u32| {
        encode(BPF_LDX | BPF_IMM, ((probability * f64::from(u32::MAX)) as u32 & !SHIFT_MASK) | shift)
    };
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
        (0..filter.probabilities.len() as u32).rev().zip(&filter.probabilities)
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
            load_threshold(*probability, filter.get_priority_shift(*source)),
            encode(BPF_JMP | BPF_JA, 6 * later_count + 1),
        ]);
    }
    program.extend([
        load_threshold(filter.other_probability, PRIORITY_SHIFT),
        encode(BPF_STX, 4),
        encode(BPF_LD | BPF_MEM, 3),
        encode(BPF_ALU | BPF_AND | BPF_X, 0),
        encode(BPF_MISC | BPF_TAX, 0),
        encode(BPF_LD | BPF_MEM, 2),
        encode(BPF_ALU | BPF_RSH | BPF_X, 0),
        encode(BPF_LDX | BPF_MEM, 4),
        skip_unless(BPF_JGE | BPF_X, 0, 1),
        encode(BPF_RET, 0),
        encode(BPF_RET, u32::MAX),
    ]);
    program
}
