//! What a client keeps between calls. `StateTracker` converts it from and to the bytes that a driver stores.

mod fields;
mod format;
mod known_sends;
mod ledger;
mod list_rules;
mod migration;
mod notices;
mod payment;
mod removal;
mod sends;
mod signed_list;
mod stored_send;
mod tracker;

pub(crate) use fields::FormatError;
pub(crate) use format::FORMAT_VERSION;
pub use format::LOCK_FILE_TAG;
pub(crate) use known_sends::KnownStableSends;
pub(crate) use ledger::{LedgerChanges, SendLedger};
pub(crate) use list_rules::{ListRequirement, ListRules};
pub use notices::Reorg;
pub(crate) use notices::{TipNotice, add_loss_id};
pub use payment::{BlockId, SendStatus, SentPayment};
pub(crate) use sends::{CapacityError, MAXIMUM_SEND_BYTES, MAXIMUM_SEND_COUNT, Sends};
pub(crate) use signed_list::{ListPublisher, SignedList};
pub(crate) use stored_send::StoredSend;
pub(crate) use tracker::StateTracker;

use crate::{
    peers::PeerMemory,
    sync::{StoredChain, WebSocketUse},
};

/// What a sync starts from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct State {
    /// The last verified chain.
    pub chain: Option<StoredChain>,
    /// The faults and learned keys of peers.
    pub peer_memory: PeerMemory,
    /// The newest signed list.
    pub peer_list: Option<SignedList>,
    /// Whether the last sync that sent datagrams was verified although none was answered.
    pub is_udp_blocked: bool,
    /// Whether the last answered call has reached only WebSocket entries.
    pub prefers_websocket: bool,
}

/// Takes `theirs` if only it differs from `base`. If both differ, `ours` remains.
fn merge_field<T: Clone + PartialEq>(ours: &mut T, base: &T, theirs: &T) {
    if ours == base {
        ours.clone_from(theirs);
    }
}

impl State {
    /// Returns the use of WebSockets for a call whose option is `configured`.
    pub(crate) fn select_websocket_use(&self, configured: WebSocketUse) -> WebSocketUse {
        if configured == WebSocketUse::Fallback && self.prefers_websocket {
            WebSocketUse::Preferred
        } else {
            configured
        }
    }

    /// Takes the changes that other processes made to the file between `base` and `current`, but no
    /// lighter chain and no older list. What the file held before, only a sync of this client replaces.
    pub fn merge_changes(&mut self, base: &Self, current: &Self, publisher: Option<ListPublisher>) {
        let get_work = |state: &Self| state.chain.as_ref().map(|chain| chain.shown_work);
        let get_rank = |state: &Self| state.peer_list.as_ref().map(|list| list.get_rank(publisher));
        let is_heavier = get_work(current) > get_work(self)
            || (get_work(current) == get_work(self) && self.chain == base.chain);
        if current.chain != base.chain && is_heavier {
            self.chain.clone_from(&current.chain);
        }
        if current.peer_list != base.peer_list && get_rank(current) > get_rank(self) {
            self.peer_list.clone_from(&current.peer_list);
        }
        merge_field(&mut self.peer_memory, &base.peer_memory, &current.peer_memory);
        merge_field(&mut self.is_udp_blocked, &base.is_udp_blocked, &current.is_udp_blocked);
        merge_field(&mut self.prefers_websocket, &base.prefers_websocket, &current.prefers_websocket);
    }
}

#[cfg(test)]
mod tests;
