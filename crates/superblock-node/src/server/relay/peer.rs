//! One listed key: the choice among its machines, retransmission and failover.

use std::{
    net::IpAddr,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use superblock_wire::{
    PeerAddress, PublicKey, SigningKey,
    datagram::{Nonce, PeerAuthenticator, SignedClaim},
    dial,
};
use tokio::{
    sync::{Semaphore, watch},
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use super::{Relay, inbound::LinkSet, machine::Machine, rate_limit::RateLimit};
use crate::server::Server;

/// The least time before the first retransmission. It doubles with each one.
const MINIMUM_RETRY_DELAY: Duration = Duration::from_millis(20);
const RESOLUTION_INTERVAL: Duration = Duration::from_secs(60);
const RESOLUTION_RETRY_DELAY: Duration = Duration::from_secs(5);

pub(super) struct Peer {
    key: PublicKey,
    /// Without it, no claim can be verified, so the peer is never asked.
    signing_key: Option<SigningKey>,
    pub addresses: Vec<PeerAddress>,
    pub authenticator: Arc<PeerAuthenticator>,
    pub inbound_limit: Arc<RateLimit>,
    pub inbound_links: Mutex<LinkSet>,
    /// Set by [`Self::open_machines`].
    machines: OnceLock<ResolvedMachines>,
    outcomes: Mutex<Outcomes>,
}

struct ResolvedMachines {
    by_address: Vec<watch::Receiver<Vec<Arc<Machine>>>>,
    _resolvers: JoinSet<()>,
}

/// The start times of the newest request that was answered, and of the newest that timed out.
#[derive(Default)]
struct Outcomes {
    answered: Option<Instant>,
    timed_out: Option<Instant>,
}

impl Peer {
    pub(super) fn new(server: &Server, key: PublicKey, addresses: Vec<PeerAddress>) -> Self {
        Self {
            key,
            signing_key: addresses.iter().find_map(|address| address.signing_key),
            machines: OnceLock::new(),
            addresses,
            authenticator: Arc::new(PeerAuthenticator::new(&server.genesis_hash, &server.key_pair, &key)),
            inbound_limit: Arc::new(RateLimit::new()),
            inbound_links: Mutex::default(),
            outcomes: Mutex::default(),
        }
    }

    /// Starts to resolve the addresses and open their sockets, unless that has been done.
    pub(super) fn open_machines(&self, relay: &Relay) {
        self.machines.get_or_init(|| {
            let mut resolvers = JoinSet::new();
            let by_address = self.addresses.iter().filter(|_| self.signing_key.is_some()).map(|address| {
                let (sender, receiver) = watch::channel(Vec::new());
                resolvers.spawn(resolve_machines(
                    address.clone(),
                    relay.source_ip,
                    relay.socket_permits.clone(),
                    sender,
                ));
                receiver
            });
            ResolvedMachines { by_address: by_address.collect(), _resolvers: resolvers }
        });
    }

    /// Returns whether a batch should wait for this peer's claim.
    pub(super) fn is_responsive(&self) -> bool {
        let outcomes = self.outcomes.lock();
        self.signing_key.is_some() && outcomes.answered >= outcomes.timed_out
    }

    pub(super) fn list_machines(&self) -> impl Iterator<Item = Arc<Machine>> {
        self.machines
            .get()
            .into_iter()
            .flat_map(|machines| &machines.by_address)
            .flat_map(|machines| machines.borrow().clone())
    }

    /// Returns a verified claim for `nonce`, or `None` after the relay timeout. Each retransmission goes to the
    /// best machine at that time. An unresponsive peer gets none.
    pub(super) async fn fetch_claim(
        &self,
        server: &Server,
        nonce: Nonce,
        mut first_machine: Option<Arc<Machine>>,
    ) -> Option<SignedClaim> {
        let (signing_key, metrics, start_time) = (self.signing_key?, server.metrics.relay(), Instant::now());
        let verify_claim = |signed: &SignedClaim| {
            let is_valid = signed.verify(&server.genesis_hash, &self.key, &signing_key, &nonce).is_some();
            metrics.invalid_claim_count.inc_by((!is_valid).into());
            is_valid
        };
        self.open_machines(&server.relay);
        let select_machine = || self.list_machines().min_by_key(|machine| machine.get_rank());
        let (deadline, mut minimum_delay) = (start_time + server.limits.relay_timeout, MINIMUM_RETRY_DELAY);
        let (mut requests, mut claim) = (FuturesUnordered::new(), None);
        while Instant::now() < deadline {
            let (machine, mut delay) = (first_machine.take().or_else(select_machine), minimum_delay);
            if let Some(machine) = machine.clone() {
                delay = delay.max(machine.get_retransmission_timeout());
                metrics.sent_count.inc();
                metrics.retransmission_count.inc_by((!requests.is_empty()).into());
                requests.push(async move {
                    machine.request_claim(&self.authenticator, nonce, verify_claim).await
                });
            }
            minimum_delay *= 2;
            let retry_time =
                if self.is_responsive() { deadline.min(Instant::now() + delay) } else { deadline };
            tokio::select! {
                biased;
                Some(signed) = requests.next() => {
                    let is_ready = claim.insert(signed).get_unverified_claim().0.is_ready;
                    // A draining or restarted machine does not speak for a key that has a ready one.
                    if is_ready || !select_machine().is_some_and(|machine| machine.is_ready()) {
                        break;
                    }
                }
                () = sleep_until(retry_time) => machine.iter().for_each(|machine| machine.record_timeout()),
            }
        }
        let outcomes = &mut *self.outcomes.lock();
        let time = if claim.is_some() { &mut outcomes.answered } else { &mut outcomes.timed_out };
        *time = Some(start_time).max(*time);
        claim
    }
}

/// Keeps one machine for each IP address of `address`. A failed lookup keeps the previous ones.
async fn resolve_machines(
    address: PeerAddress,
    source_ip: Option<IpAddr>,
    socket_permits: Arc<Semaphore>,
    machines: watch::Sender<Vec<Arc<Machine>>>,
) {
    let open_machine = |target| {
        let existing = machines.borrow().iter().find(|machine| machine.address == target).cloned();
        existing.or_else(|| {
            Machine::open(target, source_ip, &socket_permits)
                .inspect_err(
                    |error| tracing::debug!(%target, %error, "cannot open a socket for relayed claims"),
                )
                .ok()
        })
    };
    loop {
        let mut delay = RESOLUTION_RETRY_DELAY;
        if let Ok(targets) =
            dial::resolve_host(&dial::get_system_resolver(), &address.host, address.port).await
        {
            machines.send_replace(targets.iter().copied().filter_map(open_machine).collect());
            if machines.borrow().len() == targets.len() {
                delay = RESOLUTION_INTERVAL;
            }
        }
        sleep(delay).await;
    }
}
