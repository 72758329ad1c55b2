//! A peer's machine that answers ordinary claim requests, as release 0.3.0 does.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use superblock_responder::TipSource;
use superblock_wire::{
    Claim, KeyPair, PeerAddress,
    datagram::{Cookie, DatagramReply, DatagramRequest, MAXIMUM_DATAGRAM_SIZE, Nonce, SignedClaim},
};
use tokio::{net::UdpSocket, task::JoinSet};

use crate::fixture::{FREE_ADDRESS, Fixture};

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Reaction {
    #[default]
    Answer,
    AnswerAfter(Duration),
    AnswerUnready,
    /// Claims the block at this depth.
    ClaimAncestor(usize),
    SignOtherNonce,
    Ignore,
}

#[derive(Default)]
pub struct MachineState {
    /// The reactions to the next requests, before `reaction` applies.
    pub next_reactions: VecDeque<Reaction>,
    pub reaction: Reaction,
    pub received_nonces: Vec<Nonce>,
}

pub struct MockMachine {
    pub address: PeerAddress,
    pub state: Arc<Mutex<MachineState>>,
    _task: JoinSet<()>,
}

impl MockMachine {
    /// Machines with equal `key_byte` are replicas.
    pub async fn start(fixture: &Fixture, key_byte: u8) -> Self {
        let (socket, key_pair) =
            (UdpSocket::bind(FREE_ADDRESS).await.unwrap(), KeyPair::from_private_key([key_byte; 32]));
        let address = PeerAddress::from_key_pair(&key_pair, socket.local_addr().unwrap());
        let genesis = fixture.consensus.genesis().hash;
        let claims = [0, 1, 2].map(|depth| Arc::new(fixture.build_ancestor_prover(depth)).get_claim());
        let state = Arc::<Mutex<MachineState>>::default();
        let task_state = state.clone();
        let task = JoinSet::from_iter([async move {
            let mut buffer = [0; MAXIMUM_DATAGRAM_SIZE];
            loop {
                let (length, sender) = socket.recv_from(&mut buffer).await.unwrap();
                let Some(DatagramRequest::Claim { tag, nonce, stripe: None }) =
                    DatagramRequest::decode(&buffer[..length])
                else {
                    continue;
                };
                let reaction = {
                    let mut state = task_state.lock();
                    state.received_nonces.push(nonce);
                    state.next_reactions.pop_front().unwrap_or(state.reaction)
                };
                match reaction {
                    Reaction::Ignore => continue,
                    Reaction::AnswerAfter(delay) => tokio::time::sleep(delay).await,
                    _ => {}
                }
                let nonce = if reaction == Reaction::SignOtherNonce { [0; 16] } else { nonce };
                let (claim, details) =
                    if let Reaction::ClaimAncestor(depth) = reaction { claims[depth] } else { claims[0] };
                let claim = Claim { is_ready: reaction != Reaction::AnswerUnready, ..claim };
                let signed = SignedClaim::sign_batch(&genesis, &key_pair, claim, details, &[nonce]).remove(0);
                let reply = DatagramReply::Claim { tag, signed, cookie: Cookie::default(), stripe: None };
                socket.send_to(&reply.encode(), sender).await.unwrap();
            }
        }]);
        Self { address, state, _task: task }
    }

    pub fn set_reaction(&self, reaction: Reaction) {
        self.state.lock().reaction = reaction;
    }

    pub fn list_distinct_nonces(&self) -> BTreeSet<Nonce> {
        self.state.lock().received_nonces.iter().copied().collect()
    }
}
