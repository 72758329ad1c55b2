//! An upper bound on the queue of the client's own packets. It can be in a modem or a router, where no socket shows it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use crate::{
    RequestId,
    clock::{LONGEST_BYTE_DURATION, PACKET_HEADER_BYTES, SHORTEST_BYTE_DURATION},
};

/// The TCP options of a SYN.
const SYN_BYTES: usize = 20;
/// The milliseconds at which a pending connect sends a SYN: it has two sockets, and Linux repeats the SYN of each.
const SYN_TIMES: [u128; 16] =
    [0, 300, 1000, 1300, 2000, 2300, 3000, 3300, 4000, 4300, 5000, 5300, 7000, 7300, 11_000, 11_300];

#[derive(Clone, Copy, Debug)]
struct Packet {
    id: RequestId,
    sequence_number: u64,
    byte_count: u32,
    is_syn: bool,
}

#[derive(Debug)]
struct PendingConnect {
    first_syn: Packet,
    age: Duration,
    syn_count: usize,
    /// The bytes that follow the connect.
    request_byte_count: usize,
}

/// A first-in, first-out queue that drains at the best mean rate that the answers have shown.
#[derive(Debug, Default)]
pub struct UplinkQueue {
    packets: VecDeque<Packet>,
    next_sequence_number: u64,
    first_packets: BTreeMap<RequestId, Packet>,
    connects: BTreeMap<RequestId, PendingConnect>,
    elapsed: Duration,
    confirmed_byte_count: u32,
    /// `None` until a packet is confirmed.
    byte_duration: Option<Duration>,
    /// The time that has been spent on the first of `packets`.
    front_duration: Duration,
}

impl UplinkQueue {
    /// Records `byte_count` bytes of `id` in a datagram, or on an established connection.
    pub fn record_send(&mut self, id: RequestId, byte_count: usize) {
        let packet = self.push_packet(id, byte_count, false);
        self.first_packets.entry(id).or_insert(packet);
    }

    /// Records a new connect for `id`, after which `request_byte_count` bytes are sent.
    pub fn start_connect(&mut self, id: RequestId, request_byte_count: usize) {
        let first_syn = self.push_packet(id, SYN_BYTES, true);
        self.connects
            .insert(id, PendingConnect { first_syn, age: Duration::ZERO, syn_count: 1, request_byte_count });
    }

    pub(crate) fn complete_connect(&mut self, id: RequestId) {
        if let Some(connect) = self.connects.remove(&id) {
            self.confirm_packet(connect.first_syn);
            self.record_send(id, connect.request_byte_count);
        }
    }

    /// A SYN that `is_refused` is not queued. It confirms no other packet, because a loopback address refuses too.
    pub(crate) fn end_connect(&mut self, id: RequestId, is_refused: bool) {
        if self.connects.remove(&id).is_some() && is_refused {
            self.remove_packets(|packet| packet.id == id && packet.is_syn);
        }
    }

    pub(crate) fn end_request(&mut self, id: RequestId, is_answered: bool) {
        self.connects.remove(&id);
        if let Some(packet) = self.first_packets.remove(&id).filter(|_| is_answered) {
            self.confirm_packet(packet);
        }
    }

    /// Returns the longest wait of a packet that is sent now. It is zero while the client may have no network.
    pub(crate) fn compute_delay(&self) -> Duration {
        self.byte_duration.unwrap_or_default()
            * self.packets.iter().fold(0, |sum, packet| packet.byte_count.saturating_add(sum))
    }

    pub(crate) fn advance_by(&mut self, duration: Duration) {
        self.elapsed += duration;
        self.front_duration += duration;
        let byte_duration = self.byte_duration.unwrap_or(LONGEST_BYTE_DURATION);
        while let Some(packet) = self.packets.front()
            && let Some(remainder) = self.front_duration.checked_sub(byte_duration * packet.byte_count)
        {
            self.front_duration = remainder;
            self.packets.pop_front();
        }
        if self.packets.is_empty() {
            self.front_duration = Duration::ZERO;
        }
        let mut repeated_ids = Vec::new();
        for (id, connect) in &mut self.connects {
            connect.age += duration;
            let syn_count = SYN_TIMES.partition_point(|time| *time <= connect.age.as_millis());
            repeated_ids.extend((connect.syn_count..syn_count).map(|_| *id));
            connect.syn_count = syn_count;
        }
        for id in repeated_ids {
            self.push_packet(id, SYN_BYTES, true);
        }
    }

    fn push_packet(&mut self, id: RequestId, byte_count: usize, is_syn: bool) -> Packet {
        let byte_count = u32::try_from(byte_count.saturating_add(PACKET_HEADER_BYTES)).unwrap_or(u32::MAX);
        let packet = Packet { id, sequence_number: self.next_sequence_number, byte_count, is_syn };
        self.next_sequence_number += 1;
        self.packets.push_back(packet);
        packet
    }

    /// `packet` has left the queue, and so have all earlier ones.
    fn confirm_packet(&mut self, packet: Packet) {
        self.remove_packets(|other| other.sequence_number <= packet.sequence_number);
        self.confirmed_byte_count = self.confirmed_byte_count.saturating_add(packet.byte_count);
        let limit = self.byte_duration.unwrap_or(LONGEST_BYTE_DURATION);
        self.byte_duration =
            Some((self.elapsed / self.confirmed_byte_count).clamp(SHORTEST_BYTE_DURATION, limit));
    }

    fn remove_packets(&mut self, is_removed: impl Fn(&Packet) -> bool) {
        if self.packets.front().is_some_and(&is_removed) {
            self.front_duration = Duration::ZERO;
        }
        self.packets.retain(|packet| !is_removed(packet));
    }
}
