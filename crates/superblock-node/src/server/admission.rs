//! The server's [`Gate`], for its threads, its clock and its source addresses.

use std::{
    hash::{BuildHasher, RandomState},
    net::{IpAddr, SocketAddr},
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
    sync::Notify,
    time::{sleep, timeout},
};

use super::{ServerMetrics, connection_table::get_source};

/// The runtime's timers are late by up to this much on an idle machine.
const TIMER_RESOLUTION: Duration = Duration::from_millis(2);
/// The interval of updates while the node has no client but still remembers a load.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

struct State {
    gate: Gate,
    status: GateStatus,
    /// The sum and the number of the times that admitted datagrams have waited in the scheduler since the last update.
    queue_delays: (Duration, u32),
    has_traffic: bool,
    is_idle: bool,
}

pub(super) struct Admission {
    state: Mutex<State>,
    first_traffic: Notify,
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
                is_idle: true,
            }),
            first_traffic: Notify::new(),
            hasher: RandomState::new(),
            cookie_key,
            start_time: Instant::now(),
            metrics,
        })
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

    pub fn answer_hello(
        &self,
        now: Instant,
        client: SocketAddr,
        wait_limit_ms: Option<u32>,
    ) -> Option<Ticket> {
        let source = self.hash_source(get_source(client));
        let ticket =
            self.state.lock().gate.answer_hello(self.convert_time(now), client, source, wait_limit_ms);
        ticket.inspect(|ticket| self.metrics.admission().record_ticket(ticket))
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

    pub fn has_overload_mark(&self, now: Instant, client: SocketAddr) -> bool {
        self.state.lock().gate.has_overload_mark(self.convert_time(now), self.hash_source(get_source(client)))
    }

    pub fn record_drop(&self, now: Instant, source: IpAddr) {
        self.state.lock().gate.record_drop(self.convert_time(now), self.hash_source(source));
    }

    pub fn record_queue_delay(&self, delay: Duration) {
        let delays = &mut self.state.lock().queue_delays;
        *delays = (delays.0 + delay, delays.1 + 1);
    }

    pub fn record_traffic(&self, traffic: Traffic, packet_count: usize) {
        let mut state = self.state.lock();
        if packet_count > 0 && std::mem::take(&mut state.is_idle) {
            // The update ends the idle time, which would dilute the first throughput.
            state.gate.update_rate(self.start_time.elapsed(), Duration::ZERO);
            self.first_traffic.notify_one();
        }
        state.gate.record_traffic(traffic, packet_count);
        state.has_traffic |= packet_count > 0;
    }

    /// Measures the server's delay and passes it to the gate. It runs on the server's threads, and sleeps while there is no client.
    pub async fn adapt_rate(self: Arc<Self>) {
        loop {
            let (is_idle, status) = {
                let state = self.state.lock();
                (state.is_idle, state.status)
            };
            let mut timer_delay = Duration::ZERO;
            if !is_idle {
                let start_time = Instant::now();
                sleep(TICK_INTERVAL).await;
                timer_delay = start_time.elapsed().saturating_sub(TICK_INTERVAL + TIMER_RESOLUTION);
            } else if !status.is_busy {
                self.first_traffic.notified().await;
                continue;
            } else if timeout(IDLE_INTERVAL, self.first_traffic.notified()).await.is_ok() {
                continue;
            }
            let state = &mut *self.state.lock();
            let (delay_sum, delay_count) = std::mem::take(&mut state.queue_delays);
            let delay = timer_delay + delay_sum / delay_count.max(1);
            state.status = state.gate.update_rate(self.start_time.elapsed(), delay);
            state.is_idle = !std::mem::take(&mut state.has_traffic);
            self.metrics.admission().record_status(&state.status);
        }
    }
}
