//! Peers that follow the protocol, through the responders that a real node uses.

use std::{
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    sync::Arc,
    time::Duration,
};

use superblock_proof::Prover;
use superblock_responder::{AdmissionStage, DatagramResponder, StreamResponder, TipSource};
use superblock_testkit::{
    adversary::Action,
    chains::{READABLE, build_branch},
};
use superblock_wire::{
    encode,
    message::{ShortHash, shorten_hash},
};

use super::{FOREVER, PeerContext, SimulatedPeer};

/// The source of the client's datagrams, to which cookies are bound.
pub(super) const CLIENT_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1));

pub(super) fn create_cookie_secret(restart_count: usize) -> [u8; 16] {
    [restart_count as u8; 16]
}

/// The tips that a node serves at one time: its last 2k blocks and a retained snapshot.
struct ServedTips {
    current: Arc<Prover>,
    retained: Option<Arc<Prover>>,
    is_ready: bool,
}

impl TipSource for ServedTips {
    fn get_current_prover(&self) -> Arc<Prover> {
        self.current.clone()
    }

    fn find_prover(&self, tip: &ShortHash) -> Option<Arc<Prover>> {
        let mut snapshots = [&self.current].into_iter().chain(&self.retained);
        snapshots.find_map(|prover| prover.find_prover(tip)).or_else(|| {
            let (view, tip_height) = (self.current.view(), self.current.tip().height);
            let mut heights = tip_height.saturating_sub(2 * view.consensus().suffix_length())..tip_height;
            let height = heights
                .rfind(|height| shorten_hash(&view.read_record(*height).expect(READABLE).hash) == *tip);
            Some(build_branch(&self.current, height?, 0, 0))
        })
    }

    fn is_ready(&self) -> bool {
        self.is_ready
    }
}

/// A busy node, with its wait for each stage.
struct QueueingSource<F> {
    prover: Arc<Prover>,
    get_wait: F,
}

impl<F: Fn(AdmissionStage) -> Duration> TipSource for QueueingSource<F> {
    fn get_current_prover(&self) -> Arc<Prover> {
        self.prover.clone()
    }

    fn find_prover(&self, tip: &ShortHash) -> Option<Arc<Prover>> {
        self.prover.find_prover(tip)
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn is_busy(&self) -> bool {
        true
    }

    fn get_wait(&self, stage: AdmissionStage) -> Duration {
        (self.get_wait)(stage)
    }
}

impl SimulatedPeer {
    /// Returns a busy node with the chain of `prover`. `get_wait` gets the time and the stage of each request that needs admission.
    pub fn from_queue(
        prover: &Arc<Prover>,
        get_wait: impl Fn(Duration, AdmissionStage) -> Duration + Copy + Send + Sync + 'static,
    ) -> Self {
        let prover = prover.clone();
        Self::from_source(move |context| QueueingSource {
            prover: prover.clone(),
            get_wait: move |stage| get_wait(context.now, stage),
        })
    }

    /// Returns a peer that follows the protocol for the tips that `get_source` returns at each request.
    pub fn from_source<S: TipSource>(get_source: impl Fn(PeerContext) -> S + Send + Sync + 'static) -> Self {
        let get_source = Arc::new(get_source);
        let get_datagram_source = get_source.clone();
        Self::new(
            move |context| {
                let (get_source, mut responder) =
                    (get_source.clone(), StreamResponder::new(context.key_pair.clone()));
                Box::new(move |context, request| {
                    match responder.respond(&get_source(context), &encode(request)) {
                        Ok(messages) => messages.into_iter().map(Action::Send).collect(),
                        Err(_) => vec![Action::Close],
                    }
                })
            },
            move |context, datagram| {
                let source = get_datagram_source(context);
                let genesis = source.get_current_prover().view().consensus().genesis().hash;
                let responder = DatagramResponder::new(
                    genesis,
                    context.key_pair.clone(),
                    create_cookie_secret(context.restart_count),
                );
                let replies = responder.respond_to_datagram(&source, context.now, CLIENT_ADDRESS, datagram);
                replies.into_iter().map(Action::Send).collect()
            },
        )
    }

    /// Returns a peer that serves only the next of `provers` on each connection, and the last one from
    /// then on. Its datagrams are for the first.
    pub fn from_prover_sequence(provers: Vec<Arc<Prover>>) -> Self {
        let Self { answer_datagram, .. } = Self::from_prover(&provers[0]);
        let peer = Self::from_source(move |context| provers[context.index.min(provers.len() - 1)].clone());
        Self { answer_datagram, ..peer }
    }

    /// Returns a ready node with the chain of `prover`.
    pub fn from_prover(prover: &Arc<Prover>) -> Self {
        Self::from_tip_change(prover, FOREVER, prover)
    }

    /// Returns a node that is catching up, with the chain of `prover`.
    pub fn from_syncing_prover(prover: &Arc<Prover>) -> Self {
        let prover = prover.clone();
        Self::from_source(move |_| ServedTips { current: prover.clone(), retained: None, is_ready: false })
    }

    /// Returns a ready node whose tip changes from `old` to `new` at `change_time`. It retains the old
    /// snapshot unless it has restarted.
    pub fn from_tip_change(old: &Arc<Prover>, change_time: Duration, new: &Arc<Prover>) -> Self {
        let (old, new) = (old.clone(), new.clone());
        Self::from_source(move |context| ServedTips {
            current: if context.now < change_time { old.clone() } else { new.clone() },
            retained: (context.restart_count == 0).then(|| old.clone()),
            is_ready: true,
        })
    }
}
