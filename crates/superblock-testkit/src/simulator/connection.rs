//! One simulated connection as the client's driver runs it: a claim datagram that races TCP, and a
//! stream that opens for the next request.

use std::time::Duration;

use rand::Rng;
use superblock_client::driver::timing::{HEDGE_ATTEMPT_COUNT, HEDGE_DELAY, PROCESSING_ALLOWANCE};
use superblock_wire::{
    Request, Response, decode,
    message::{MAXIMUM_CLAIM_BYTES, shorten_hash},
    transport::datagram::MAXIMUM_REPLY_SIZE,
};

use super::{
    ConnectionContext, DatagramService, Responder, SimulatedPeer,
    stream::{Content, Dial, Packet, Stream},
};
use crate::adversary::{Action, Session};

const DATAGRAM_OVERHEAD: usize = MAXIMUM_REPLY_SIZE - MAXIMUM_CLAIM_BYTES;

/// A claim whose datagram wins the race.
struct DatagramClaim {
    message: Vec<u8>,
    served_time: Duration,
    /// The time at which it reaches the client's link; `None` once the client has read it.
    ready_time: Option<Duration>,
    /// The responder that made the claim, until the stream takes it.
    responder: Option<Responder>,
}

pub(super) struct Connection<'a> {
    pub generation: u32,
    peer: &'a SimulatedPeer,
    context: ConnectionContext,
    loss_probability: f64,
    /// The TCP handshake, once it has started.
    dial: Option<Dial>,
    claim: Option<DatagramClaim>,
    stream: Option<Stream>,
}

impl<'a> Connection<'a> {
    /// Prepares a connection at `context.now`. `early_dial` is a TCP connection that has started.
    pub fn new(
        peer: &'a SimulatedPeer,
        generation: u32,
        context: ConnectionContext,
        loss_probability: f64,
        early_dial: Option<Dial>,
    ) -> Self {
        Self { generation, peer, context, loss_probability, dial: early_dial, claim: None, stream: None }
    }

    pub fn has_stream(&self) -> bool {
        self.stream.is_some()
    }

    /// Asks for the claim by datagram, and by TCP from `fallback_time` on if no authentic reply has come.
    pub fn request_claim_by_datagram(&mut self, fallback_time: Duration, random: &mut impl Rng) {
        let (now, is_early) = (self.context.now, self.dial.is_some());
        let dial_time = if is_early { now } else { fallback_time };
        let dial = self.prepare_stream(dial_time, random);
        let fallback_time = dial.open_time.max(fallback_time) + PROCESSING_ALLOWANCE;
        let reply = self.exchange_datagram(random).filter(|(time, _)| *time <= fallback_time);
        let (time, claim) = reply.unwrap_or((fallback_time, None));
        self.dial = (is_early || (claim.is_none() && time >= dial_time)).then_some(dial);
        self.claim = claim;
        if self.claim.is_none() {
            self.send_request(time, &Request::Claim, random);
        }
    }

    /// Returns the arrival time of the first reply or error, with its claim if it is authentic.
    fn exchange_datagram(&self, random: &mut impl Rng) -> Option<(Duration, Option<DatagramClaim>)> {
        let (peer, loss) = (self.peer, self.loss_probability);
        let attempt =
            (0..HEDGE_ATTEMPT_COUNT).find(|_| !random.random_bool(loss) && !random.random_bool(loss))?;
        let served_time = self.context.now + HEDGE_DELAY * attempt + peer.round_trip / 2;
        let mut time = served_time + peer.round_trip / 2;
        let (actions, responder) = match &peer.datagrams {
            DatagramService::Dropped => return None,
            _ if peer.is_down(served_time) => return Some((time, None)),
            DatagramService::Refused => return Some((time, None)),
            DatagramService::Hostile(adversary) => {
                (Session::new(adversary.clone(), self.context.seed).respond_to_claim_datagram(), None)
            }
            DatagramService::Answered | DatagramService::NotResumed => {
                let mut responder =
                    (peer.accept_connection)(ConnectionContext { now: served_time, ..self.context });
                (responder(&Request::Claim), Some(responder))
            }
        };
        time += peer.first_response_delay + peer.jitter.mul_f64(random.random());
        for action in actions {
            match action {
                Action::Delay(delay) => time += delay,
                Action::Send(message) if message.len() <= MAXIMUM_CLAIM_BYTES => {
                    let claim = DatagramClaim { message, served_time, ready_time: Some(time), responder };
                    return Some((time, Some(claim)));
                }
                Action::Send(_) | Action::SendRaw(_) => return Some((time, None)),
                _ => break,
            }
        }
        None
    }

    /// Starts the TCP handshake, unless it has started.
    pub fn prepare_stream(&mut self, now: Duration, random: &mut impl Rng) -> Dial {
        let dial = self.dial.unwrap_or_else(|| Dial::start(self.peer, now, self.loss_probability, random));
        *self.dial.insert(dial)
    }

    /// Queues the answer to a request that the client sends at `now`. The first one opens the stream.
    pub fn send_request(&mut self, now: Duration, request: &Request, random: &mut impl Rng) {
        if self.stream.is_none() {
            let dial = self.prepare_stream(now, random);
            let responder = self.create_responder(now.max(dial.open_time) + self.peer.round_trip / 2);
            self.stream = Some(Stream::open(self.peer, dial, now, responder, self.loss_probability));
        }
        self.stream.as_mut().expect("the stream is open").send_request(now, request, random);
    }

    /// Returns the responder of a stream whose handshake reaches the peer at `now`.
    fn create_responder(&mut self, now: Duration) -> Responder {
        let Some(claim) = &mut self.claim else {
            return (self.peer.accept_connection)(ConnectionContext { now, ..self.context });
        };
        let has_restarted = self
            .peer
            .outages
            .iter()
            .any(|outage| !outage.is_empty() && (claim.served_time..now).contains(&outage.start));
        let responder = match (&self.peer.datagrams, decode(&claim.message)) {
            (DatagramService::Hostile(adversary), Ok(Response::Claim(claim))) => {
                let tip = shorten_hash(&claim.tip.compute_hash());
                Session::accept(adversary, Some(tip), self.context.seed).map(|mut session| {
                    Box::new(move |request: &Request| session.respond(request)) as Responder
                })
            }
            (DatagramService::Answered, _) if !has_restarted => claim.responder.take(),
            _ => None,
        };
        responder.unwrap_or_else(|| Box::new(|_| vec![Action::Close]))
    }

    /// Returns the time from which the next packet waits for the link, and its size.
    pub fn peek_packet(&self) -> Option<(Duration, usize)> {
        match &self.stream {
            Some(stream) => stream.peek_packet(),
            None => self
                .claim
                .as_ref()
                .and_then(|claim| Some((claim.ready_time?, claim.message.len() + DATAGRAM_OVERHEAD))),
        }
    }

    /// Removes the packet that [`Self::peek_packet`] described.
    pub fn read_packet(&mut self, now: Duration, random: &mut impl Rng) -> Packet {
        if let Some(stream) = &mut self.stream {
            return stream.read_packet(now, random);
        }
        let claim = self.claim.as_mut().expect("a connection without a stream has a datagram");
        claim.ready_time = None;
        Packet {
            byte_count: claim.message.len() + DATAGRAM_OVERHEAD,
            announced_length: None,
            content: Some(Content::Message(claim.message.clone())),
        }
    }
}
