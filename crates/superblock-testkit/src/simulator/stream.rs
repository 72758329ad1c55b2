//! The peer's side of one simulated TCP stream, and the packets that it sends.

use std::{collections::VecDeque, time::Duration};

use rand::Rng;
use superblock_wire::{
    Request,
    transport::{HANDSHAKE_OVERHEAD, MESSAGE_OVERHEAD},
};

use super::{Responder, SimulatedPeer};
use crate::adversary::Action;

/// The payload of one full TCP segment.
const PACKET_BYTES: usize = 1400;
/// TCP's least retransmission timeout, which a lost packet costs in addition to a round trip.
const RETRANSMISSION_DELAY: Duration = Duration::from_millis(200);
/// TCP's retransmission timeout for a lost connection request.
const CONNECT_RETRANSMISSION_DELAY: Duration = Duration::from_secs(1);

/// What the last byte of a frame delivers.
#[derive(Clone)]
pub(super) enum Content {
    Message(Vec<u8>),
    /// The end of the stream, or bytes that fail authentication.
    Failure,
}

/// One frame on its way to the client.
#[derive(Clone)]
struct Frame {
    content: Content,
    remaining_bytes: usize,
    packet_bytes: usize,
    packet_interval: Duration,
    /// The time at which the next packet reaches the client's link.
    ready_time: Duration,
    is_started: bool,
    is_repeated: bool,
}

/// One packet that the client reads.
pub(super) struct Packet {
    pub byte_count: usize,
    /// The length of the message whose frame this packet starts.
    pub announced_length: Option<usize>,
    /// The content of the frame that this packet completes.
    pub content: Option<Content>,
}

/// A TCP handshake.
#[derive(Clone, Copy)]
pub(super) struct Dial {
    /// The time at which it reaches the peer.
    arrival_time: Duration,
    /// The time at which the client sees it succeed or fail.
    pub open_time: Duration,
}

impl Dial {
    pub fn start(peer: &SimulatedPeer, now: Duration, loss_probability: f64, random: &mut impl Rng) -> Self {
        let is_lost = random.random_bool(loss_probability) | random.random_bool(loss_probability);
        let start_time = now + CONNECT_RETRANSMISSION_DELAY * u32::from(is_lost);
        Self { arrival_time: start_time + peer.round_trip / 2, open_time: start_time + peer.round_trip }
    }
}

pub(super) struct Stream {
    responder: Responder,
    round_trip: Duration,
    jitter: Duration,
    loss_probability: f64,
    frames: VecDeque<Frame>,
    first_request_time: Duration,
    /// The earliest time of the first response.
    handshake_time: Duration,
    /// The time at which the output of the current step reaches the client's link. It restarts with
    /// each request, so the delays of pipelined requests overlap.
    script_time: Duration,
    /// The time at which an outage's reset reaches the client.
    reset_time: Option<Duration>,
    /// The time at which the link last served this connection.
    read_time: Duration,
    frame_overhead: usize,
    has_ended: bool,
}

impl Stream {
    /// Sends the handshake once the client has a request, at `now`, and `dial` is open.
    pub fn open(
        peer: &SimulatedPeer,
        dial: Dial,
        now: Duration,
        responder: Responder,
        loss_probability: f64,
    ) -> Self {
        let outages = peer.outages.iter().filter(|outage| outage.end >= dial.arrival_time);
        let reset_time =
            outages.map(|outage| outage.start.max(dial.arrival_time) + peer.round_trip / 2).min();
        Self {
            responder,
            round_trip: peer.round_trip,
            jitter: peer.jitter,
            loss_probability,
            frames: VecDeque::new(),
            first_request_time: now,
            handshake_time: now.max(dial.open_time) + peer.round_trip + peer.first_response_delay,
            script_time: Duration::ZERO,
            reset_time,
            read_time: now,
            frame_overhead: HANDSHAKE_OVERHEAD,
            has_ended: false,
        }
    }

    fn draw_loss_delay(&self, random: &mut impl Rng) -> Duration {
        (self.round_trip + RETRANSMISSION_DELAY) * u32::from(random.random_bool(self.loss_probability))
    }

    /// Queues the answer to a request that the client sends at `now`.
    pub fn send_request(&mut self, now: Duration, request: &Request, random: &mut impl Rng) {
        // A request that missed the handshake waits for its response.
        let now = if now > self.first_request_time { now.max(self.handshake_time) } else { now };
        let delay = self.jitter.mul_f64(random.random()) + self.draw_loss_delay(random);
        self.script_time = self.script_time.max(self.handshake_time.max(now + self.round_trip) + delay);
        for action in (self.responder)(request) {
            if !self.has_ended {
                self.has_ended = action.is_final();
                self.queue_action(action);
            }
        }
    }

    fn queue_action(&mut self, action: Action) {
        let is_repeated = matches!(action, Action::Flood(_));
        let (packet_bytes, packet_interval) = match action {
            Action::Drip { chunk_length, interval, .. } => (chunk_length.max(1), interval),
            _ => (PACKET_BYTES, Duration::ZERO),
        };
        let (remaining_bytes, content) = match action {
            Action::Send(message) | Action::Flood(message) | Action::Drip { message, .. } => {
                (message.len() + self.frame_overhead, Content::Message(message))
            }
            Action::SendRaw(bytes) => (bytes.len(), Content::Failure),
            Action::Close => (0, Content::Failure),
            Action::Delay(delay) => return self.script_time += delay,
            Action::StaySilent => return,
        };
        self.frame_overhead = MESSAGE_OVERHEAD;
        self.frames.push_back(Frame {
            content,
            remaining_bytes,
            packet_bytes,
            packet_interval,
            ready_time: self.script_time + packet_interval,
            is_started: false,
            is_repeated,
        });
        self.script_time += packet_interval * remaining_bytes.div_ceil(packet_bytes) as u32;
    }

    /// Returns the next frame, unless a reset precedes its next packet.
    fn get_next_frame(&self) -> Option<&Frame> {
        self.frames.front().filter(|frame| self.reset_time.is_none_or(|time| frame.ready_time < time))
    }

    /// Returns the time from which the next packet waits for the link, and its size. Serving the
    /// lowest time first shares the link equally.
    pub fn peek_packet(&self) -> Option<(Duration, usize)> {
        let packet = self
            .get_next_frame()
            .map(|frame| (frame.ready_time, frame.remaining_bytes.min(frame.packet_bytes)));
        let (ready_time, byte_count) = packet.or(self.reset_time.map(|time| (time, 0)))?;
        Some((ready_time.max(self.read_time), byte_count))
    }

    /// Removes the packet that [`Self::peek_packet`] described.
    pub fn read_packet(&mut self, now: Duration, random: &mut impl Rng) -> Packet {
        self.read_time = now + self.draw_loss_delay(random);
        if self.get_next_frame().is_none() {
            return Packet { byte_count: 0, announced_length: None, content: Some(Content::Failure) };
        }
        if self.frames[0].is_repeated && !self.frames[0].is_started {
            self.frames.push_back(self.frames[0].clone());
        }
        let frame = &mut self.frames[0];
        let announced_length = match &frame.content {
            Content::Message(message) if !frame.is_started => Some(message.len()),
            _ => None,
        };
        let byte_count = frame.remaining_bytes.min(frame.packet_bytes);
        frame.is_started = true;
        frame.remaining_bytes -= byte_count;
        frame.ready_time += frame.packet_interval;
        let content = self.frames.pop_front_if(|frame| frame.remaining_bytes == 0).map(|frame| frame.content);
        Packet { byte_count, announced_length, content }
    }
}
