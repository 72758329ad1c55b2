//! Phones and nodes around one bottleneck, with the real gate. A phone sends a hello, and then a relay request and a data
//! request together. It repeats each after a doubling timeout.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use superblock_admission::{Decision, Gate, GateStatus, TICK_INTERVAL, Traffic};
use superblock_wire::{
    Request, Ticket,
    datagram::{ByteRange, Cookie, CookieKey, DatagramRequest, RequestFlags, Tag},
    relay::RelayRequest,
};

use crate::rival::{REQUEST_PACKETS, Rival};

/// The reply packets of a relay request and of a data request.
const REPLY_PACKETS: [u8; 2] = [2, 5];
/// With the hello.
const SYNC_PACKETS: f64 = 11.0;
const ONE_WAY_SECONDS: f64 = 0.05;
const QUEUE_SECONDS: f64 = 0.3;
const TIMEOUT_SECONDS: f64 = 0.9;

/// One run.
#[derive(Clone)]
pub struct Scenario {
    pub node_count: usize,
    /// From each time on, the syncs a second that the bottleneck carries for each node.
    pub capacities: Vec<(f64, f64)>,
    /// Phases of arrivals: the duration, and the multiple of the first capacity.
    pub loads: Vec<(f64, f64)>,
    /// Whether the nodes cannot observe the bottleneck's delay.
    pub is_hidden: bool,
    /// If set, the bottleneck is the nodes' core, of which they see the usage. Other work, which yields to them, takes this part of its idle time.
    pub background_usage: Option<f64>,
    /// The bottleneck stalls for this long every 2 s.
    pub stall_seconds: f64,
    /// The probability that an access link loses a packet.
    pub loss: f64,
    /// A phone that would have to wait beyond this leaves.
    pub deadline_seconds: f64,
    /// The part of the phones that share one address.
    pub nat_share: f64,
    /// It is active as long as phones arrive.
    pub rival: Option<Rival>,
}

impl Scenario {
    pub fn new(capacity: f64, loads: &[(f64, f64)]) -> Self {
        Self {
            node_count: if capacity < 200.0 { 10 } else { 1 },
            capacities: vec![(0.0, capacity)],
            loads: loads.to_vec(),
            is_hidden: false,
            background_usage: None,
            stall_seconds: 0.0,
            loss: 0.0,
            deadline_seconds: 600.0,
            nat_share: 0.0,
            rival: None,
        }
    }
}

#[derive(Clone, Default)]
pub struct Phone {
    pub start_time: f64,
    /// `None` if it has left.
    pub end_time: Option<f64>,
    pub wait_seconds: f64,
    pub ticket_count: usize,
    pub is_behind_nat: bool,
    node: usize,
    cookie: Option<Cookie>,
    missing_counts: [u8; 2],
    /// Identifies the current timer.
    generation: u32,
    loss_count: u32,
    is_waiting: bool,
    /// After a wait, the data request follows the relay's reply.
    is_sequential: bool,
}

#[derive(Clone, Copy)]
enum Packet {
    Hello,
    Request { kind: usize, cookie: Cookie, reply_count: u8, follows_loss: bool },
    HelloReply(Ticket),
    Wait(Ticket),
    Data { kind: usize },
}

#[derive(Clone, Copy)]
enum Event {
    Timer {
        phone: usize,
        generation: u32,
    },
    /// The packet reaches the bottleneck from the phone's side.
    Uplink {
        phone: usize,
        packet: Packet,
    },
    Arrival {
        phone: usize,
        packet: Packet,
    },
    Tick,
}

pub struct Model {
    scenario: Scenario,
    pub phones: Vec<Phone>,
    pub rival: Option<Rival>,
    pub statuses: Vec<(f64, GateStatus)>,
    /// For each update, its time and the total time in which the bottleneck has been idle.
    pub idle_times: Vec<(f64, f64)>,
    /// The time and that total of the gates' last sample.
    usage_sample: (f64, f64),
    idle_seconds: f64,
    gates: Vec<Gate>,
    random: Pcg64Mcg,
    now: f64,
    free_time: f64,
    /// Microseconds, and an index of `events`.
    queue: BinaryHeap<Reverse<(u64, usize)>>,
    events: Vec<Event>,
    free_indexes: Vec<usize>,
}

/// Returns a relay request, a data request or a query.
pub fn create_request(kind: usize, cookie: Cookie) -> DatagramRequest {
    let (tag, range) = (Tag::default(), ByteRange { rounded_height: 0, offset: 0, length: 20_000 });
    match kind {
        0 => DatagramRequest::Relay {
            tag,
            cookie,
            request: RelayRequest { nonce: [0; 16], peers: Vec::new() },
        },
        1 => DatagramRequest::Data { tag, tip: [0; 20], range, cookie, checksum: None },
        _ => DatagramRequest::Query {
            tag,
            tip: [0; 20],
            cookie,
            offset: 0,
            length: 0,
            request: Request::Claim,
        },
    }
}

/// Returns an address and its source hash.
pub fn create_source(number: u32) -> (SocketAddr, u64) {
    ((Ipv4Addr::from_bits(number), 1).into(), u64::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20)
}

impl Model {
    pub fn run(scenario: &Scenario) -> Self {
        let mut model = Self {
            scenario: scenario.clone(),
            phones: Vec::new(),
            rival: scenario.rival.clone(),
            statuses: Vec::new(),
            idle_times: Vec::new(),
            usage_sample: (-1.0, -1.0),
            idle_seconds: 0.0,
            gates: (0..scenario.node_count).map(|index| Gate::new(CookieKey([index as u8; 16]))).collect(),
            random: Pcg64Mcg::seed_from_u64(1),
            now: 0.0,
            free_time: 0.0,
            queue: BinaryHeap::new(),
            events: Vec::new(),
            free_indexes: Vec::new(),
        };
        let (mut time, mut end_time) = (0.0, 0.0);
        for (duration, factor) in &scenario.loads {
            end_time += duration;
            while time < end_time {
                let node = model.random.random_range(0..scenario.node_count);
                let is_behind_nat = model.random.random_bool(scenario.nat_share);
                model.schedule_event(time, Event::Timer { phone: model.phones.len(), generation: 0 });
                model.phones.push(Phone {
                    start_time: time,
                    node,
                    is_behind_nat,
                    missing_counts: REPLY_PACKETS,
                    is_waiting: true,
                    ..Phone::default()
                });
                time -= model.random.random::<f64>().ln()
                    / (factor * scenario.capacities[0].1 * scenario.node_count as f64);
            }
        }
        model.schedule_event(0.0, Event::Tick);
        while let Some(Reverse((microseconds, index))) = model.queue.pop() {
            model.now = microseconds as f64 / 1e6;
            model.free_indexes.push(index);
            model.handle_event(model.events[index]);
        }
        model
    }

    fn schedule_event(&mut self, time: f64, event: Event) {
        let index = self.free_indexes.pop().unwrap_or(self.events.len());
        if index == self.events.len() {
            self.events.push(event)
        } else {
            self.events[index] = event
        }
        self.queue.push(Reverse(((time * 1e6) as u64, index)));
    }

    /// Returns when a packet leaves the bottleneck, unless that or the access link drops it.
    fn pass_bottleneck(&mut self) -> Option<f64> {
        let Scenario { capacities, node_count, .. } = &self.scenario;
        if self.free_time > self.now + QUEUE_SECONDS {
            return None;
        }
        let capacity = capacities.iter().rfind(|(time, _)| *time <= self.now)?.1;
        self.idle_seconds += (self.now - self.free_time).max(0.0);
        self.free_time = self.free_time.max(self.now) + 1.0 / (capacity * SYNC_PACKETS * *node_count as f64);
        (!self.random.random_bool(self.scenario.loss)).then_some(self.free_time)
    }

    fn send_reply(&mut self, phone: usize, packet: Packet) {
        if let Some(time) = self.pass_bottleneck() {
            self.schedule_event(time + ONE_WAY_SECONDS, Event::Arrival { phone, packet });
        }
    }

    fn set_timer(&mut self, index: usize, seconds: f64) {
        let phone = &mut self.phones[index];
        phone.generation += 1;
        if self.now + seconds < phone.start_time + self.scenario.deadline_seconds {
            let event = Event::Timer { phone: index, generation: phone.generation };
            self.schedule_event(self.now + seconds, event);
        }
    }

    fn send_requests(&mut self, index: usize) {
        let phone = &mut self.phones[index];
        let follows_loss = !std::mem::take(&mut phone.is_waiting);
        phone.loss_count = if follows_loss { phone.loss_count + 1 } else { 0 };
        let timeout =
            TIMEOUT_SECONDS * f64::from(1 << phone.loss_count.min(4)) * self.random.random_range(1.0..1.5);
        let packets = match phone.cookie {
            None => vec![Packet::Hello],
            Some(cookie) => Vec::from_iter(
                (0..2)
                    .filter(|kind| phone.missing_counts[*kind] > 0)
                    .take(2 - usize::from(phone.is_sequential))
                    .map(|kind| {
                        let reply_count = phone.missing_counts[kind];
                        Packet::Request {
                            kind,
                            cookie,
                            reply_count,
                            follows_loss: follows_loss && reply_count == REPLY_PACKETS[kind],
                        }
                    }),
            ),
        };
        for packet in packets {
            self.schedule_event(self.now + ONE_WAY_SECONDS, Event::Uplink { phone: index, packet });
        }
        self.set_timer(index, timeout);
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Timer { phone, generation } if generation == self.phones[phone].generation => {
                self.send_requests(phone)
            }
            Event::Timer { .. } => {}
            Event::Uplink { phone, packet } => {
                if let Some(time) = self.pass_bottleneck() {
                    self.schedule_event(time, Event::Arrival { phone, packet });
                }
            }
            Event::Arrival { phone, packet } => self.deliver_packet(phone, packet),
            Event::Tick => {
                let interval = TICK_INTERVAL.as_secs_f64();
                self.idle_seconds += (self.now - self.free_time).max(0.0);
                self.free_time = self.free_time.max(self.now);
                self.report_usage();
                if (self.now + interval / 2.0) % 2.0 < interval {
                    self.free_time = self.free_time.max(self.now) + self.scenario.stall_seconds;
                }
                if let Some(rival) = self
                    .rival
                    .as_mut()
                    .filter(|_| self.phones.last().is_some_and(|phone| self.now < phone.start_time))
                {
                    let served_count =
                        rival.make_calls(&mut self.gates[0], Duration::from_secs_f64(self.now));
                    (0..served_count * REQUEST_PACKETS).for_each(|_| _ = self.pass_bottleneck());
                }
                let delay = if self.scenario.is_hidden { 0.0 } else { (self.free_time - self.now).max(0.0) };
                let [now, delay] = [self.now, delay].map(Duration::from_secs_f64);
                let statuses = Vec::from_iter(self.gates.iter_mut().map(|gate| gate.update_rate(now, delay)));
                self.statuses.push((self.now, statuses[0]));
                if !self.queue.is_empty() {
                    self.schedule_event(self.now + interval, Event::Tick);
                }
            }
        }
    }

    fn report_usage(&mut self) {
        let (sample, last_sample) = ((self.now, self.idle_seconds), self.usage_sample);
        self.idle_times.push(sample);
        let Some(background_usage) = self.scenario.background_usage else { return };
        // An open gate samples rarely, and takes this last interval for the mean.
        let idle_share = (sample.1 - last_sample.1) / (sample.0 - last_sample.0);
        self.usage_sample = sample;
        for gate in &mut self.gates {
            let now = Duration::from_secs_f64(self.now);
            gate.sample_cpu_usage(now, || Some(1.0 - (1.0 - background_usage) * idle_share));
        }
    }

    /// Returns the part of the time from `start_time` to `end_time` in which the bottleneck was idle.
    pub fn compute_idle_share(&self, start_time: f64, end_time: f64) -> f64 {
        let find_total = |limit| self.idle_times.iter().rfind(|(time, _)| *time <= limit).unwrap().1;
        (find_total(end_time) - find_total(start_time)) / (end_time - start_time)
    }

    fn deliver_packet(&mut self, index: usize, packet: Packet) {
        let (phone, now) = (&mut self.phones[index], Duration::from_secs_f64(self.now));
        let (address, source) = create_source(if phone.is_behind_nat { u32::MAX } else { index as u32 });
        let gate = &mut self.gates[phone.node];
        match packet {
            Packet::Hello => {
                gate.record_traffic(Traffic::Ungated, 2);
                let ticket = gate.answer_hello(now, address, source, None).expect("the hello has no limit");
                self.send_reply(index, Packet::HelloReply(ticket));
            }
            Packet::Request { kind, cookie, reply_count, follows_loss } => {
                let flags = RequestFlags { follows_loss, accepts_wait: true, ..RequestFlags::default() };
                match gate.admit_datagram(now, address, source, &create_request(kind, cookie), flags) {
                    Decision::Serve => {
                        gate.record_traffic(
                            [Traffic::Other, Traffic::Data][kind],
                            1 + usize::from(reply_count),
                        );
                        (0..reply_count).for_each(|_| self.send_reply(index, Packet::Data { kind }));
                    }
                    Decision::Wait(ticket) => {
                        gate.record_traffic(Traffic::Ungated, 2);
                        self.send_reply(index, Packet::Wait(ticket));
                    }
                    Decision::Drop | Decision::Invalid => phone.cookie = None,
                }
            }
            _ if phone.end_time.is_some() => {}
            Packet::HelloReply(_) if phone.cookie.is_some() => {}
            Packet::Wait(_) if phone.is_waiting => {}
            Packet::HelloReply(ticket) | Packet::Wait(ticket) => {
                let wait = ticket.get_wait().as_secs_f64();
                (phone.cookie, phone.is_waiting) = (Some(ticket.cookie), true);
                phone.wait_seconds += wait;
                phone.ticket_count += usize::from(wait > 0.001);
                phone.is_sequential |= wait > 0.0;
                self.set_timer(index, wait);
            }
            Packet::Data { kind } => {
                phone.missing_counts[kind] = phone.missing_counts[kind].saturating_sub(1);
                if phone.missing_counts == [0; 2] {
                    (phone.end_time, phone.generation) = (Some(self.now), u32::MAX);
                } else if phone.is_sequential && phone.missing_counts[0] == 0 {
                    (phone.is_sequential, phone.is_waiting) = (false, true);
                    self.send_requests(index);
                }
            }
        }
    }

    /// Returns the time at which `share` of the served phones have finished.
    pub fn get_end_time(&self, share: f64) -> f64 {
        get_percentile(self.phones.iter().filter_map(|phone| phone.end_time), share)
    }

    /// Returns the total wait that `share` of the phones stay within, of those that arrive from `start_time` on.
    pub fn get_wait(&self, start_time: f64, share: f64) -> f64 {
        let phones = self.phones.iter().filter(|phone| phone.start_time >= start_time);
        get_percentile(phones.map(|phone| phone.wait_seconds), share)
    }

    /// Returns the syncs that end from `start_time` to `end_time`, as a multiple of the first capacity.
    pub fn compute_goodput(&self, start_time: f64, end_time: f64) -> f64 {
        let end_times = self.phones.iter().filter_map(|phone| phone.end_time);
        let count = end_times.filter(|time| (start_time..end_time).contains(time)).count();
        count as f64
            / ((end_time - start_time) * self.scenario.capacities[0].1 * self.scenario.node_count as f64)
    }
}

pub fn get_percentile(values: impl Iterator<Item = f64>, share: f64) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values[((values.len() - 1) as f64 * share) as usize]
}
