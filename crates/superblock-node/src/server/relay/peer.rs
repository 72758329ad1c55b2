//! One listed key: the choice among its machines, retransmission and failover.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use superblock_chain::{BlockReference, Work};
use superblock_net::dial;
use superblock_wire::{
    PeerAddress, PublicKey, SigningKey,
    datagram::{Nonce, PeerAuthenticator, Subject},
};
use tokio::{
    sync::{Notify, watch},
    task::JoinSet,
    time::{Instant, sleep_until, timeout_at},
};

use super::{
    Relay, Statement,
    inbound::{LinkSet, get_link_weight},
    load_reports::ReceivedReport,
    machine::Machine,
    rate_limit::RateLimit,
    socket_pool::SocketPool,
};
use crate::{peer_list::Role, server::Server, sleep_aligned};

/// The least time before the first retransmission. It doubles with each one.
const MINIMUM_RETRY_DELAY: Duration = Duration::from_millis(20);
/// A peer whose replies have missed the relay timeout gets this multiple of it.
const LATE_TIMEOUT_FACTOR: f64 = 2.5;
const RESOLUTION_INTERVAL: Duration = Duration::from_secs(60);
const RESOLUTION_RETRY_DELAY: Duration = Duration::from_secs(5);

pub(super) struct Peer {
    pub key: PublicKey,
    pub role: Role,
    /// Without it, no statement can be verified, so the peer is never asked. That of an entry is not kept.
    signing_key: Option<SigningKey>,
    pub addresses: Vec<PeerAddress>,
    authenticator: OnceLock<PeerAuthenticator>,
    pub inbound_limit: Arc<RateLimit>,
    pub inbound_links: Mutex<LinkSet>,
    /// From its last request.
    pub load_report: Mutex<Option<ReceivedReport>>,
    /// Set by [`Self::start_resolvers`].
    machines: OnceLock<ResolvedMachines>,
    outcomes: Mutex<Outcomes>,
    /// Counts this peer while it is not responsive.
    unresponsive_count: Gauge,
}

struct ResolvedMachines {
    by_address: Vec<watch::Receiver<Vec<Arc<Machine>>>>,
    /// Notified when `by_address` is read.
    uses: Arc<Notify>,
    _resolvers: JoinSet<()>,
}

/// The start times of the newest request that was answered, and of the newest that timed out.
#[derive(Default)]
struct Outcomes {
    answered: Option<Instant>,
    timed_out: Option<Instant>,
    /// With the local tip of that time.
    last_statement: Option<(Statement, BlockReference)>,
    /// The time and the work of the oldest claim that the node had not reached at the last statement.
    oldest_heavier_claim: Option<(Instant, Work)>,
}

impl Outcomes {
    fn is_responsive(&self) -> bool {
        self.answered >= self.timed_out
    }

    fn record_answer(&mut self, start_time: Instant, statement: Statement, local_tip: BlockReference) {
        let work = statement.get_unverified_claim().0.tip.header.work;
        let older_claim =
            self.oldest_heavier_claim.filter(|(_, work)| self.is_responsive() && *work > local_tip.work);
        self.oldest_heavier_claim =
            (work > local_tip.work).then(|| older_claim.unwrap_or((Instant::now(), work)));
        self.answered = Some(start_time).max(self.answered);
        self.last_statement = Some((statement, local_tip));
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.unresponsive_count.dec_by((!self.is_responsive()).into());
    }
}

impl Peer {
    pub(super) fn new(server: &Server, key: PublicKey, role: Role, addresses: Vec<PeerAddress>) -> Self {
        let unresponsive_count = match role {
            Role::Peer => server.metrics.relay().unresponsive_count.clone(),
            Role::Monitor => server.metrics.relay().unresponsive_monitor_count.clone(),
            Role::Entry => Gauge::default(),
        };
        Self::with_gauge(key, role, addresses, unresponsive_count)
    }

    /// Returns a peer with the same addresses, which has no inbound links and counts in no metric.
    pub(super) fn create_delisted(&self) -> Self {
        Self::with_gauge(self.key, self.role, self.addresses.clone(), Gauge::default())
    }

    fn with_gauge(
        key: PublicKey,
        role: Role,
        addresses: Vec<PeerAddress>,
        unresponsive_count: Gauge,
    ) -> Self {
        let signing_key = find_signing_key(&addresses);
        unresponsive_count.inc_by(signing_key.is_none().into());
        Self {
            key,
            role,
            signing_key: signing_key.filter(|_| role != Role::Entry),
            machines: OnceLock::new(),
            addresses,
            authenticator: OnceLock::new(),
            inbound_limit: Arc::new(RateLimit::with_weight(get_link_weight(role))),
            inbound_links: Mutex::default(),
            load_report: Mutex::default(),
            outcomes: Mutex::default(),
            unresponsive_count,
        }
    }

    /// The first call costs a key exchange, which a start must not pay for the whole list.
    pub(super) fn get_authenticator(&self, server: &Server) -> &PeerAuthenticator {
        self.authenticator.get_or_init(|| {
            let signing_key = find_signing_key(&self.addresses);
            PeerAuthenticator::new(&server.genesis_hash, &server.key_pair, &self.key, signing_key.as_ref())
        })
    }

    /// Starts to resolve the addresses, unless that has been done.
    pub(super) fn start_resolvers(&self, relay: &Relay) {
        self.machines.get_or_init(|| {
            let (mut resolvers, uses) = (JoinSet::new(), Arc::new(Notify::new()));
            let by_address = self.addresses.iter().filter(|_| self.signing_key.is_some()).map(|address| {
                let (sender, receiver) = watch::channel(Vec::new());
                resolvers.spawn(resolve_machines(
                    address.clone(),
                    relay.socket_pool.clone(),
                    sender,
                    uses.clone(),
                ));
                receiver
            });
            ResolvedMachines { by_address: by_address.collect(), uses, _resolvers: resolvers }
        });
    }

    /// Returns what the relay fetches from it. An entry only sends requests.
    pub(super) fn get_subject(&self) -> Subject {
        if self.role == Role::Monitor { Subject::Attestation } else { Subject::Claim }
    }

    /// Returns whether a batch should wait for this peer's statement.
    pub(super) fn is_responsive(&self) -> bool {
        self.signing_key.is_some() && self.outcomes.lock().is_responsive()
    }

    /// Returns how long a batch waits for it. The replies of a flooded machine wait in its link's queue, and each relayed one spares
    /// it the requests of many wallets.
    fn get_timeout(&self, server: &Server) -> Duration {
        let is_late = self.list_machines().any(|machine| machine.has_late_reply());
        server
            .get_relay_timeout()
            .max(server.limits.relay_timeout.mul_f64(LATE_TIMEOUT_FACTOR) * u32::from(is_late))
    }

    fn update_outcomes(&self, update: impl FnOnce(&mut Outcomes)) {
        let outcomes = &mut *self.outcomes.lock();
        let was_responsive = outcomes.is_responsive();
        update(outcomes);
        if self.signing_key.is_some() {
            self.unresponsive_count.inc_by(i64::from(was_responsive) - i64::from(outcomes.is_responsive()));
        }
    }

    pub(super) fn get_oldest_heavier_claim(&self) -> Option<(Instant, Work)> {
        self.outcomes.lock().oldest_heavier_claim
    }

    pub(super) fn get_last_statement(&self) -> Option<(Statement, BlockReference)> {
        self.outcomes.lock().last_statement.clone()
    }

    pub(super) fn list_machines(&self) -> impl Iterator<Item = Arc<Machine>> {
        self.machines
            .get()
            .inspect(|machines| machines.uses.notify_waiters())
            .into_iter()
            .flat_map(|machines| &machines.by_address)
            .flat_map(|machines| machines.borrow().clone())
    }

    /// Sends one datagram to `machine`. This completes only with a statement that verifies. If it `is_relayed`, one that
    /// repeats the last claim is not verified: each client does that, and the relay only has to avoid a misconfigured machine.
    /// Other requests are a monitor's. They update its status page, and do not replace the relay's probes.
    pub(super) async fn request_statement(
        &self,
        server: &Server,
        machine: Arc<Machine>,
        nonce: Nonce,
        is_relayed: bool,
    ) -> (Arc<Machine>, Statement) {
        let metrics = server.metrics.relay();
        let verify_statement = |signed: &Statement, is_repeated| {
            let is_valid = (is_relayed && is_repeated)
                || self
                    .signing_key
                    .is_some_and(|key| signed.verify(&server.genesis_hash, &self.key, &key, &nonce));
            metrics.invalid_claim_count.inc_by((!is_valid).into());
            is_valid
        };
        if is_relayed {
            metrics.sent_count.inc();
            machine.record_request();
        }
        let (authenticator, load_report) =
            (self.get_authenticator(server), server.relay.get_load_report(server));
        let signed = machine
            .request_statement(authenticator, self.get_subject(), nonce, load_report, verify_statement)
            .await;
        let is_source =
            |address: &&PeerAddress| address.to_socket_address().is_none_or(|own| own == machine.address);
        for address in self.addresses.iter().filter(is_source) {
            server
                .node
                .peer_list()
                .record_signed_version(address, signed.get_unverified_claim().1.list_version);
        }
        if !is_relayed {
            self.outcomes.lock().last_statement = Some((signed.clone(), server.node.load_snapshot().tip()));
        }
        (machine, signed)
    }

    /// Returns the first answer, or `None` after the relay timeout. Each retransmission goes to the best machine
    /// at that time. An unresponsive peer gets none.
    pub(super) async fn fetch_first_claim(
        &self,
        server: &Server,
        nonce: Nonce,
        mut first_machine: Option<Arc<Machine>>,
    ) -> Option<(Arc<Machine>, Statement)> {
        self.start_resolvers(&server.relay);
        let (start_time, mut minimum_delay) = (Instant::now(), MINIMUM_RETRY_DELAY);
        let (deadline, mut requests) = (start_time + self.get_timeout(server), FuturesUnordered::new());
        while self.signing_key.is_some() && Instant::now() < deadline {
            let machine = first_machine
                .take()
                .or_else(|| self.list_machines().min_by_key(|machine| machine.get_rank()));
            let mut delay = minimum_delay;
            if let Some(machine) = &machine {
                delay = delay.max(machine.get_retransmission_timeout());
                server.metrics.relay().retransmission_count.inc_by((!requests.is_empty()).into());
                requests.push(self.request_statement(server, machine.clone(), nonce, true));
            }
            minimum_delay *= 2;
            let retry_time =
                if self.is_responsive() { deadline.min(Instant::now() + delay) } else { deadline };
            tokio::select! {
                biased;
                Some(answer) = requests.next() => {
                    let local_tip = server.node.load_snapshot().tip();
                    self.update_outcomes(|outcomes| outcomes.record_answer(start_time, answer.1.clone(), local_tip));
                    return Some(answer);
                }
                () = sleep_until(retry_time) => machine.iter().for_each(|machine| machine.record_timeout()),
            }
        }
        self.update_outcomes(|outcomes| outcomes.timed_out = Some(start_time));
        None
    }

    /// Returns the peer's statement for `nonce`. After an unready answer, its other machines get one retransmission
    /// timeout, and at least a sixteenth of the relay timeout, so that a draining machine does not hide a ready one.
    pub(super) async fn fetch_claim(&self, server: &Server, nonce: Nonce) -> Option<Statement> {
        let deadline = Instant::now() + server.get_relay_timeout();
        let is_ready = |signed: &Statement| signed.get_unverified_claim().0.is_ready;
        let (first_machine, first_claim) = self.fetch_first_claim(server, nonce, None).await?;
        if is_ready(&first_claim) {
            return Some(first_claim);
        }
        let replicas =
            Vec::from_iter(self.list_machines().filter(|machine| !Arc::ptr_eq(machine, &first_machine)));
        let delay =
            replicas.iter().map(|machine| machine.get_retransmission_timeout()).max().unwrap_or_default();
        let deadline = deadline.min(Instant::now() + delay.max(server.limits.relay_timeout / 16));
        let mut requests = FuturesUnordered::from_iter(
            replicas.into_iter().map(|machine| self.request_statement(server, machine, nonce, true)),
        );
        while let Ok(Some((_, claim))) = timeout_at(deadline, requests.next()).await {
            if is_ready(&claim) {
                return Some(claim);
            }
        }
        Some(first_claim)
    }
}

fn find_signing_key(addresses: &[PeerAddress]) -> Option<SigningKey> {
    addresses.iter().find_map(|address| address.signing_key)
}

/// Keeps one machine for each IP address of `address`. A failed lookup keeps the previous ones. A lookup is
/// repeated only after one of `uses`, so that an idle node's lookups do not grow with the list.
async fn resolve_machines(
    address: PeerAddress,
    pool: Arc<SocketPool>,
    machines: watch::Sender<Vec<Arc<Machine>>>,
    uses: Arc<Notify>,
) {
    let get_or_create_machine = |target| {
        let existing = machines.borrow().iter().find(|machine| machine.address == target).cloned();
        existing.unwrap_or_else(|| Machine::new(target, pool.clone()))
    };
    loop {
        let mut delay = RESOLUTION_RETRY_DELAY;
        if let Ok(targets) =
            dial::resolve_host(&dial::get_system_resolver(), &address.host, address.port).await
        {
            machines.send_replace(targets.into_iter().map(get_or_create_machine).collect());
            delay = RESOLUTION_INTERVAL;
        }
        sleep_aligned(delay).await;
        uses.notified().await;
    }
}
