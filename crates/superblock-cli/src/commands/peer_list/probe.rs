//! What one machine gives a wallet, by UDP and by TCP.

use std::{collections::BTreeSet, io, net::IpAddr, sync::Arc, time::Duration};

use serde::Serialize;
use superblock_client::{
    BlockCheck, BlockId, BlockReference, BlockStatus, Client, ClientOptions, Environment, Hash,
    PaymentStatus, PeerOutcome, SyncReport, Transport, UndecidedReason,
};
use superblock_net::{
    dial::{MAXIMUM_ADDRESSES_PER_NAME, connect_tcp, get_absolute_resolver, has_route, resolve_host},
    transport::{self, ByteCounter},
};
use superblock_wire::{
    Host, NetworkFile, PeerAddress, Request, Response, decode, encode, message::MAXIMUM_MESSAGE_BYTES,
};

use super::attestation::probe_attestation;
use crate::members::{Member, Role};

/// The most severe comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub(super) enum MachineStatus {
    WrongReply,
    Forked,
    WrongSigningKey,
    Unready,
    Lagging,
    Stalling,
    Dead,
    Unattested,
    /// An entry's name has no address, as between two peaks.
    Idle,
    Healthy,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub(super) struct Finding {
    pub(super) status: MachineStatus,
    pub(super) cause: Option<String>,
}

/// A listed node at one of its IP addresses.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub(super) struct Machine {
    pub(super) peer: PeerAddress,
    pub(super) role: Role,
    /// Set if the peer's name has several addresses.
    pub(super) ip_address: Option<IpAddr>,
    /// Whether it exceeds the number of addresses that a wallet asks for one name.
    #[serde(skip)]
    is_excess: bool,
    /// Whether it is an entry whose name has no address.
    #[serde(skip)]
    is_idle: bool,
}

/// What one transport gives. A NAT can forward the two to different nodes.
#[derive(Serialize)]
pub(super) struct TransportReport {
    #[serde(flatten)]
    pub(super) finding: Finding,
    /// The tip and the stable tip that a sync with only this machine verified.
    #[serde(skip)]
    pub(super) tips: Option<(BlockReference, BlockReference)>,
}

#[derive(Serialize)]
pub(super) struct MachineReport {
    #[serde(flatten)]
    pub(super) machine: Machine,
    #[serde(flatten)]
    pub(super) finding: Finding,
    pub(super) udp: TransportReport,
    pub(super) tcp: TransportReport,
    /// The tip of `udp`, or else of `tcp`.
    pub(super) tip: Option<BlockReference>,
    pub(super) list_version: Option<u64>,
}

impl Machine {
    /// Returns one machine for each address of `peer` that has a route from this host. If wallets would omit
    /// some, it returns all.
    pub(super) async fn resolve_member(Member { role, address }: &Member) -> Vec<Self> {
        let peer = &address.node;
        let addresses = match peer.host.clone() {
            // The addresses of `localhost` are one machine, whose node listens on either.
            Host::Name(name) if name != "localhost" => {
                let lookup = tokio::task::spawn_blocking(move || get_absolute_resolver()(&name));
                // The TCP probe reports a name that does not resolve.
                Some(BTreeSet::from_iter(lookup.await.into_iter().flatten().flatten()))
            }
            _ => None,
        };
        let is_idle = *role == Role::Entry && addresses.as_ref().is_some_and(BTreeSet::is_empty);
        let mut addresses = addresses.unwrap_or_default();
        if addresses.len() <= MAXIMUM_ADDRESSES_PER_NAME {
            addresses.retain(|address| has_route(*address, peer.port));
        }
        let create_machine = |ip_address, index| Self {
            peer: peer.clone(),
            role: *role,
            ip_address,
            is_excess: index >= MAXIMUM_ADDRESSES_PER_NAME,
            is_idle,
        };
        match addresses.len() {
            0 | 1 => vec![create_machine(None, 0)],
            _ => addresses
                .into_iter()
                .zip(0..)
                .map(|(address, index)| create_machine(Some(address), index))
                .collect(),
        }
    }

    /// Returns the address that reaches only this machine.
    pub(super) fn to_address(&self) -> PeerAddress {
        PeerAddress {
            host: self.ip_address.map_or_else(|| self.peer.host.clone(), Host::Ip),
            ..self.peer.clone()
        }
    }
}

impl TransportReport {
    fn new(finding: Finding, sync: &SyncReport) -> Self {
        Self { finding, tips: sync.result.as_ref().ok().map(|verified| (verified.tip, verified.stable_tip)) }
    }
}

impl MachineReport {
    /// Takes the findings of the transports, where they are more severe than that of the machine.
    pub(super) fn merge_findings(&mut self) {
        let (udp, tcp) = (&self.udp.finding, &self.tcp.finding);
        let (transport, worst) = match udp.status.cmp(&tcp.status) {
            std::cmp::Ordering::Less => ("UDP", udp),
            std::cmp::Ordering::Equal => ("UDP and TCP", tcp),
            std::cmp::Ordering::Greater => ("TCP", tcp),
        };
        let cause = worst.cause.as_ref().map(|cause| format!("by {transport}, {cause}"));
        self.finding.keep_worst(Finding { status: worst.status, cause });
    }
}

impl Finding {
    pub(super) fn new(status: MachineStatus, cause: impl ToString) -> Self {
        Self { status, cause: Some(cause.to_string()) }
    }

    pub(super) fn keep_worst(&mut self, other: Self) {
        if other.status < self.status {
            *self = other;
        }
    }

    /// Classifies a sync with one machine.
    fn from_sync(report: &SyncReport) -> Self {
        let Err(reason) = &report.result else { return Self { status: MachineStatus::Healthy, cause: None } };
        let peer = report.peers.first();
        let status = match (peer.map(|peer| peer.outcome), reason) {
            (Some(PeerOutcome::WrongReply), _) => MachineStatus::WrongReply,
            (Some(PeerOutcome::Syncing), _) => {
                return Self::new(MachineStatus::Unready, "its claims say that it is not ready");
            }
            _ if report.count_answered_peers() == 0 => MachineStatus::Dead,
            (_, UndecidedReason::StaleChain { .. } | UndecidedReason::BelowMinimumWork { .. }) => {
                MachineStatus::Lagging
            }
            (_, UndecidedReason::FutureChain { .. }) => MachineStatus::Forked,
            _ => MachineStatus::Stalling,
        };
        Self { status, cause: peer.and_then(|peer| peer.cause.clone()).or_else(|| report.describe_refusal()) }
    }
}

pub(super) struct Prober<'a> {
    /// It has no roles, so that each sync depends only on the machines that it tests.
    pub(super) network: &'a NetworkFile,
    pub(super) timeout: Duration,
}

impl Prober<'_> {
    /// Returns the response of `peer` on a new connection, or `None` after any failure.
    pub(super) async fn send_request(&self, peer: &PeerAddress, request: Request) -> Option<Response> {
        let (genesis_hash, request) = (self.network.genesis_hash(), encode(&request));
        let exchange = async {
            let (stream, counter) = (connect_tcp(peer).await.ok()?, ByteCounter::default());
            let handshake = transport::connect(
                stream,
                &genesis_hash,
                &peer.key,
                &request,
                MAXIMUM_MESSAGE_BYTES,
                counter,
            );
            decode(&handshake.await.ok()?.1).ok()
        };
        tokio::time::timeout(self.timeout, exchange).await.ok()?
    }

    /// Syncs, asks for a transaction that does not exist, and has two old blocks opened, as an audit does.
    async fn probe_tcp(&self, peer: &PeerAddress) -> anyhow::Result<(Finding, SyncReport)> {
        let mut options = ClientOptions { peers: vec![peer.clone()], ..ClientOptions::default() };
        options.sync.transport = Transport::Streams;
        let client = Client::new(self.network.clone(), None, options)?;
        let report = client.confirm(Hash(rand::random()), self.timeout).await?;
        if let Ok(verified) = &report.sync.result {
            let blocks =
                [2, 3].map(|divisor| BlockId { height: verified.tip.height / divisor, hash: report.id });
            let is_unknown = |check: &BlockCheck| check.status == BlockStatus::Unknown;
            if report.get_status() == PaymentStatus::Unknown
                || client.check_blocks(&blocks, self.timeout).await?.blocks.iter().any(is_unknown)
            {
                let cause = "it gave no valid answer about a payment or an old block";
                return Ok((Finding::new(MachineStatus::Stalling, cause), report.sync));
            }
        }
        Ok((Finding::from_sync(&report.sync), report.sync))
    }

    /// Syncs with no fallback to TCP.
    async fn probe_udp(&self, peer: PeerAddress) -> anyhow::Result<SyncReport> {
        let environment = Environment {
            dialer: Some(Arc::new(|_| Box::pin(async { Err(io::Error::other("only UDP was tried")) }))),
            ..Environment::with_udp_sockets()
        };
        // A client with a dialer resolves no name. The TCP probe reports a name that does not resolve.
        let addresses = resolve_host(&environment.resolver, &peer.host, peer.port).await;
        let hosts = addresses.map_or(vec![peer.host.clone()], |addresses| {
            addresses.iter().map(|address| Host::Ip(address.ip())).collect()
        });
        let peers = hosts.into_iter().map(|host| PeerAddress { host, ..peer.clone() }).collect();
        let options = ClientOptions { peers, environment, ..ClientOptions::default() };
        Ok(Client::new(self.network.clone(), None, options)?.sync(self.timeout).await?)
    }

    /// Finds every fault that shows without a comparison with other machines.
    pub(super) async fn probe_machine(&self, machine: &Machine) -> anyhow::Result<MachineReport> {
        if machine.is_idle {
            let finding =
                Finding::new(MachineStatus::Idle, "its name does not resolve, so wallets ask the peers");
            let [udp, tcp] = [(); 2].map(|()| TransportReport { finding: finding.clone(), tips: None });
            return Ok(MachineReport {
                machine: machine.clone(),
                finding,
                udp,
                tcp,
                tip: None,
                list_version: None,
            });
        }
        let peer = &machine.to_address();
        let attestation_probe = async {
            Ok(match machine.role {
                Role::Monitor => probe_attestation(peer, &self.network.genesis_hash(), self.timeout).await,
                Role::Peer | Role::Entry => None,
            })
        };
        let (mut udp_sync, (tcp, tcp_sync), attestation_finding) =
            tokio::try_join!(self.probe_udp(peer.clone()), self.probe_tcp(peer), attestation_probe)?;
        let (mut list_version, mut signing_key) = (None, peer.signing_key);
        if tcp.status != MachineStatus::Dead
            && let Some(Response::Details { details, signing_key: key }) =
                self.send_request(peer, Request::Details).await
        {
            (list_version, signing_key) = (Some(details.list_version), Some(key));
        }
        if signing_key != peer.signing_key {
            udp_sync = self.probe_udp(PeerAddress { signing_key, ..peer.clone() }).await?;
        }
        let (udp, tcp) = (
            TransportReport::new(Finding::from_sync(&udp_sync), &udp_sync),
            TransportReport::new(tcp, &tcp_sync),
        );
        let finding = match peer.signing_key.zip(signing_key) {
            Some((listed_key, key)) if listed_key != key => Finding::new(
                MachineStatus::WrongSigningKey,
                format_args!("it signs with {key}, but {listed_key} is listed"),
            ),
            _ if machine.is_excess => Finding::new(
                MachineStatus::Dead,
                format_args!(
                    "a wallet asks only {MAXIMUM_ADDRESSES_PER_NAME} addresses of a name, and this name has more"
                ),
            ),
            _ => Finding { status: MachineStatus::Healthy, cause: None },
        };
        let tip = udp.tips.or(tcp.tips).map(|(tip, _)| tip);
        let mut report = MachineReport { machine: machine.clone(), finding, udp, tcp, tip, list_version };
        report.merge_findings();
        attestation_finding.into_iter().for_each(|finding| report.finding.keep_worst(finding));
        Ok(report)
    }
}
