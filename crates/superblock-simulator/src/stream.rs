//! The peer's side of one simulated TCP stream, and the packets that it sends.

use std::{collections::VecDeque, time::Duration};

use rand::Rng;
use superblock_testkit::adversary::Action;
use superblock_wire::{
    Request,
    noise::{HANDSHAKE_OVERHEAD, MESSAGE_OVERHEAD},
};

use super::{
    FOREVER, PeerContext, PeerRecord, Responder, SimulatedPeer, SyncSetup, alteration::is_unknown_tip,
};

/// The payload of one full TCP segment.
pub(super) const PACKET_BYTES: usize = 1400;
/// TCP's least retransmission timeout, which a lost packet costs in addition to a round trip.
pub(super) const RETRANSMISSION_DELAY: Duration = Duration::from_millis(200);
/// TCP's retransmission timeout for a lost connection request.
pub(super) const CONNECT_RETRANSMISSION_DELAY: Duration = Duration::from_secs(1);
const MAXIMUM_RETRANSMISSION_DELAY: Duration = Duration::from_secs(120);

/// What the last byte of a frame delivers.
#[derive(Clone)]
pub(super) enum Content {
    /// The TCP handshake has completed.
    Connected,
    Message {
        bytes: Vec<u8>,
        /// The index in [`PeerRecord::exchanges`] of the request.
        exchange_index: usize,
        /// Whether it completes the answer to that request.
        is_last: bool,
    },
    /// The end of the stream, or bytes that fail authentication.
    Failure,
    /// The port is closed.
    Refusal,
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

/// The loss of packets on the client's link.
pub(super) struct Loss<'a, R> {
    probability: f64,
    random: &'a mut R,
    /// Accumulates the time that retransmissions cost.
    total_delay: &'a mut Duration,
}

impl<'a, R: Rng> Loss<'a, R> {
    pub fn new(setup: &SyncSetup, random: &'a mut R, record: &'a mut PeerRecord) -> Self {
        Self { probability: setup.loss_probability, random, total_delay: &mut record.retransmission_delay }
    }

    /// Returns the time until `packet_count` packets in a row pass. The `timeout` doubles with each loss.
    fn draw_delay(&mut self, packet_count: u32, mut timeout: Duration) -> Duration {
        let mut delay = Duration::ZERO;
        while self.probability > 0.0 && (0..packet_count).any(|_| self.random.random_bool(self.probability)) {
            delay += timeout;
            timeout = MAXIMUM_RETRANSMISSION_DELAY.min(2 * timeout);
        }
        *self.total_delay += delay;
        delay
    }
}

pub(super) struct Stream<'a> {
    peer: &'a SimulatedPeer,
    /// `now` is the time at which the TCP handshake reaches the peer.
    context: PeerContext,
    responder: Responder,
    frames: VecDeque<Frame>,
    /// The time at which the response to the Noise handshake reaches the client's link.
    handshake_time: Option<Duration>,
    /// The time at which the output of the current step reaches the client's link.
    script_time: Duration,
    /// The time at which a reset reaches the client.
    reset_time: Option<Duration>,
    is_refused: bool,
    /// Whether the client's link causes the reset at `reset_time`.
    is_reset_by_link: bool,
    /// The time at which the connect completes, until the client has learned that.
    connect_time: Option<Duration>,
    /// The time at which the link last served this connection.
    read_time: Duration,
    frame_overhead: usize,
    has_ended: bool,
}

impl<'a> Stream<'a> {
    /// Starts the TCP handshake at `context.now`.
    pub fn connect(peer: &'a SimulatedPeer, mut context: PeerContext, mut loss: Loss<impl Rng>) -> Self {
        let read_time = context.now;
        context.now += loss.draw_delay(2, CONNECT_RETRANSMISSION_DELAY) + peer.round_trip / 2;
        let mut timeout = CONNECT_RETRANSMISSION_DELAY;
        while peer.is_partitioned(context.now) && context.now < FOREVER {
            context.now += timeout;
            timeout *= 2;
        }
        context.now += peer.connect_delay;
        context.restart_count = peer.count_restarts(context.now);
        let is_refused = !peer.accepts_streams || peer.is_down(context.now);
        let outage_starts =
            peer.outages.iter().map(|outage| outage.start).filter(|start| *start >= context.now);
        let failure_time = if is_refused { Some(context.now) } else { outage_starts.min() };
        Self {
            peer,
            context,
            responder: (peer.accept_connection)(context),
            frames: VecDeque::new(),
            handshake_time: None,
            script_time: Duration::ZERO,
            reset_time: failure_time.map(|time| time + peer.round_trip / 2),
            is_refused,
            is_reset_by_link: false,
            connect_time: (!is_refused).then_some(context.now + peer.round_trip / 2),
            read_time,
            frame_overhead: HANDSHAKE_OVERHEAD,
            has_ended: false,
        }
    }

    /// Lets the client's link reset this stream `delay` after its connect, unless it fails earlier.
    pub fn schedule_link_reset(&mut self, delay: Duration) {
        let time = self.connect_time.map(|time| time + delay);
        if time.is_some() && (self.reset_time.is_none() || time < self.reset_time) {
            (self.reset_time, self.is_reset_by_link) = (time, true);
        }
    }

    pub fn is_reset_by_link(&self) -> bool {
        self.is_reset_by_link
    }

    fn draw_loss_delay(&self, loss: &mut Loss<impl Rng>) -> Duration {
        loss.draw_delay(1, self.peer.round_trip + RETRANSMISSION_DELAY)
    }

    /// Queues the answer to a request that leaves the client's link at `now`. `complete_actions` gets the
    /// peer's time and script.
    pub fn send_request(
        &mut self,
        now: Duration,
        request: &Request,
        exchange_index: usize,
        complete_actions: impl FnOnce(Duration, Vec<Action>) -> Vec<Action>,
        mut loss: Loss<impl Rng>,
    ) {
        if self.has_ended {
            return;
        }
        let one_way = self.peer.round_trip / 2;
        let send_time = now.max(self.handshake_time.unwrap_or(self.context.now + one_way));
        let arrival_time = send_time + self.draw_loss_delay(&mut loss) + one_way;
        let now = self.peer.draw_service_time(arrival_time, loss.random);
        self.script_time = self.script_time.max(now + one_way);
        let actions = complete_actions(now, (self.responder)(PeerContext { now, ..self.context }, request));
        let is_whole_answer = !actions.iter().any(Action::is_final) && !is_unknown_tip(request, &actions);
        let last_index = actions.iter().rposition(|action| action.get_message().is_some());
        for (index, action) in actions.into_iter().enumerate() {
            if !self.has_ended {
                self.has_ended = action.is_final();
                self.queue_action(action, exchange_index, is_whole_answer && Some(index) == last_index);
            }
        }
        self.handshake_time
            .get_or_insert(self.frames.front().map_or(self.script_time, |frame| frame.ready_time));
    }

    fn queue_action(&mut self, action: Action, exchange_index: usize, is_last: bool) {
        let is_repeated = matches!(action, Action::Flood(_));
        let (packet_bytes, packet_interval) = match action {
            Action::Drip { chunk_length, interval, .. } => (chunk_length.max(1), interval),
            _ => (PACKET_BYTES, Duration::ZERO),
        };
        let (remaining_bytes, content) = match action {
            Action::Send(message) | Action::Flood(message) | Action::Drip { message, .. } => (
                message.len() + self.frame_overhead,
                Content::Message { bytes: message, exchange_index, is_last },
            ),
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
        if let Some(time) = self.connect_time {
            return Some((time, 0));
        }
        let packet = self
            .get_next_frame()
            .map(|frame| (frame.ready_time, frame.remaining_bytes.min(frame.packet_bytes)));
        let (ready_time, byte_count) = packet.or(self.reset_time.map(|time| (time, 0)))?;
        Some((ready_time.max(self.read_time), byte_count))
    }

    /// Removes the packet that [`Self::peek_packet`] described.
    pub fn read_packet(&mut self, now: Duration, mut loss: Loss<impl Rng>) -> Packet {
        if self.connect_time.take().is_some() {
            return Packet { byte_count: 0, announced_length: None, content: Some(Content::Connected) };
        }
        self.read_time = now + self.draw_loss_delay(&mut loss);
        if self.get_next_frame().is_none() {
            let content = if self.is_refused { Content::Refusal } else { Content::Failure };
            return Packet { byte_count: 0, announced_length: None, content: Some(content) };
        }
        if self.frames[0].is_repeated && !self.frames[0].is_started {
            self.frames.push_back(self.frames[0].clone());
        }
        let frame = &mut self.frames[0];
        let announced_length = match &frame.content {
            Content::Message { bytes, .. } if !frame.is_started => Some(bytes.len()),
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
