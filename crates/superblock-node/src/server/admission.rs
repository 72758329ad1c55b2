//! The server's [`Gate`], for its threads, its clock and its source addresses.

use std::{
    hash::{BuildHasher, RandomState},
    net::{IpAddr, SocketAddr},
    os::fd::OwnedFd,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use superblock_admission::{Decision, Gate, GateStatus, SourceHash, TICK_INTERVAL, Traffic};
use superblock_wire::{
    StreamHello, Ticket,
    datagram::{Cookie, CookieFields, CookieKey, CookieKind, DatagramRequest, RequestFlags},
};
use tokio::{
    runtime::Handle,
    sync::Notify,
    time::{sleep_until, timeout},
};

use super::{ServerMetrics, connection_table::get_source, cpu_usage::UsageReader, listener::limit_backlog};

/// The runtime's timers are late by up to this much on an idle machine.
const TIMER_RESOLUTION: Duration = Duration::from_millis(2);
/// The interval of updates while the node has no client but still remembers a load.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

struct State {
    gate: Gate,
    status: GateStatus,
    /// The sum and the number of the times that admitted datagrams have waited in the scheduler since the last update.
    queue_delays: (Duration, u32),
    /// When the next update is due, unless the server is idle.
    update_time: Option<Instant>,
    has_traffic: bool,
    usage_reader: Option<UsageReader>,
    listener: Option<OwnedFd>,
}

pub(super) struct Admission {
    state: Mutex<State>,
    first_traffic: Notify,
    /// Notified when the node begins to have a wait to report.
    pub first_wait: Notify,
    /// Its keys are random, so that nobody can aim at another source's slot.
    hasher: RandomState,
    pub cookie_key: CookieKey,
    /// The origin of the cookies' clock.
    pub start_time: Instant,
    metrics: ServerMetrics,
}

impl Admission {
    pub fn new(metrics: ServerMetrics) -> Arc<Self> {
        let cookie_key = CookieKey(rand::random());
        let (gate, status) = (Gate::new(cookie_key), GateStatus::default());
        Arc::new(Self {
            state: Mutex::new(State {
                gate,
                status,
                queue_delays: Default::default(),
                has_traffic: false,
                update_time: None,
                usage_reader: None,
                listener: None,
            }),
            first_traffic: Notify::new(),
            first_wait: Notify::new(),
            hasher: RandomState::new(),
            cookie_key,
            start_time: Instant::now(),
            metrics,
        })
    }

    /// Lets the gate measure the usage of the server, whose threads `runtime` has.
    pub fn set_runtime(&self, runtime: &Handle) {
        self.state.lock().usage_reader = UsageReader::open(runtime.metrics());
    }

    /// Lets the gate shorten the backlog of `listener`.
    pub fn set_listener(&self, listener: OwnedFd) {
        self.state.lock().listener = Some(listener);
    }

    fn hash_source(&self, source: IpAddr) -> SourceHash {
        self.hasher.hash_one(source)
    }

    fn convert_time(&self, time: Instant) -> Duration {
        time.saturating_duration_since(self.start_time)
    }

    pub fn get_status(&self) -> GateStatus {
        self.state.lock().status
    }

    /// Returns the ticket, and whether the node is busy.
    pub fn answer_hello(
        &self,
        now: Instant,
        client: SocketAddr,
        wait_limit_ms: Option<u32>,
        is_referred: bool,
    ) -> Option<(Ticket, bool)> {
        let source = self.hash_source(get_source(client));
        let (gate, now) = (&mut self.state.lock().gate, self.convert_time(now));
        let ticket = match is_referred {
            true => gate.refer_hello(now, client, source),
            false => gate.answer_hello(now, client, source, wait_limit_ms),
        }?;
        self.metrics.admission().record_ticket(&ticket);
        Some((ticket, gate.is_busy_for(now, source)))
    }

    pub fn admit_datagram(
        &self,
        now: Instant,
        client: SocketAddr,
        request: &DatagramRequest,
        flags: RequestFlags,
    ) -> Decision {
        let source = self.hash_source(get_source(client));
        let decision =
            self.state.lock().gate.admit_datagram(self.convert_time(now), client, source, request, flags);
        if let Decision::Wait(ticket) = &decision {
            self.metrics.admission().record_ticket(ticket);
        }
        decision
    }

    pub fn admit_connection(&self, client: SocketAddr, hello: StreamHello) -> Ticket {
        let source = self.hash_source(get_source(client));
        let ticket =
            self.state.lock().gate.admit_connection(self.start_time.elapsed(), client, source, hello.cookie);
        self.metrics.admission().record_ticket(&ticket);
        ticket
    }

    /// Returns a cookie that the gate always admits.
    pub fn create_monitor_cookie(&self, now: Instant, client: SocketAddr) -> Cookie {
        let fields = CookieFields { kind: CookieKind::Monitor, time: self.convert_time(now), serial: 0 };
        self.cookie_key.create_cookie(fields, client)
    }

    pub fn has_overload_mark(&self, now: Instant, client: SocketAddr, flags: RequestFlags) -> bool {
        let source = self.hash_source(get_source(client));
        self.state.lock().gate.has_overload_mark(self.convert_time(now), source, flags)
    }

    pub fn record_drop(&self, now: Instant, source: IpAddr) {
        self.state.lock().gate.record_drop(self.convert_time(now), self.hash_source(source));
    }

    pub fn record_unproven_loss(&self, now: Instant, source: IpAddr) {
        self.state.lock().gate.record_unproven_loss(self.convert_time(now), self.hash_source(source));
    }

    pub fn record_queue_delay(&self, delay: Duration) {
        let delays = &mut self.state.lock().queue_delays;
        *delays = (delays.0 + delay, delays.1 + 1);
    }

    pub fn record_traffic(&self, traffic: Traffic, packet_count: usize) {
        let mut state = self.state.lock();
        if packet_count > 0 && state.update_time.is_none() {
            // The update ends the idle time, which would dilute the first throughput.
            state.has_traffic = true;
            self.update_gate(&mut state, Instant::now());
            self.first_traffic.notify_one();
        }
        state.gate.record_traffic(traffic, packet_count);
        state.has_traffic |= packet_count > 0;
    }

    fn update_gate(&self, state: &mut State, now: Instant) {
        let timer_delay = state
            .update_time
            .map_or(Duration::ZERO, |time| now.saturating_duration_since(time + TIMER_RESOLUTION));
        let (delay_sum, delay_count) = std::mem::take(&mut state.queue_delays);
        let GateStatus { backlog_length, hello_wait, .. } = state.status;
        state.gate.sample_cpu_usage(self.convert_time(now), || state.usage_reader.as_mut()?.read_usage());
        state.status =
            state.gate.update_rate(self.convert_time(now), timer_delay + delay_sum / delay_count.max(1));
        if let Some(listener) =
            state.listener.as_ref().filter(|_| state.status.backlog_length != backlog_length)
        {
            limit_backlog(listener, state.status.backlog_length);
        }
        if hello_wait.is_zero() && !state.status.hello_wait.is_zero() {
            self.first_wait.notify_one();
        }
        state.update_time = std::mem::take(&mut state.has_traffic).then_some(now + TICK_INTERVAL);
        self.metrics.admission().record_status(&state.status);
    }

    /// Updates the gate if that is due. A worker that has been kept from running calls this before it reads the requests
    /// that have arrived meanwhile.
    pub fn update_if_due(&self, now: Instant) {
        let mut state = self.state.lock();
        if state.update_time.is_some_and(|time| now >= time) {
            self.update_gate(&mut state, now);
        }
    }

    /// Keeps the usage of the cores current while the node has no client.
    pub fn update_if_idle(&self) {
        let mut state = self.state.lock();
        if state.update_time.is_none() {
            self.update_gate(&mut state, Instant::now());
        }
    }

    /// Measures the server's delay as the lateness of a timer. It runs on the server's threads, and sleeps while there is no client.
    pub async fn adapt_rate(self: Arc<Self>) {
        loop {
            let (update_time, is_busy) = {
                let state = self.state.lock();
                (state.update_time, state.status.is_busy)
            };
            if let Some(time) = update_time {
                sleep_until(time.into()).await;
                self.update_if_due(Instant::now());
            } else if !is_busy {
                self.first_traffic.notified().await;
            } else if timeout(IDLE_INTERVAL, self.first_traffic.notified()).await.is_err() {
                self.update_gate(&mut self.state.lock(), Instant::now());
            }
        }
    }
}
