//! Which list of peers a wallet uses, and which signed list may replace it.

use superblock_wire::{
    EntryAddress, NetworkFile, PeerAddress, PeerList, PeerListError, Roles, SignedPeerList, SigningKey,
};

use super::{SignedList, State};

/// What a list from a peer must have.
#[derive(Clone, Copy)]
pub(crate) struct ListRequirement {
    /// It or a successor has signed.
    publisher: SigningKey,
    pub(crate) minimum_version: u64,
    /// Whether the wallet knows of monitors, which only a list with a commitment to its roles may change.
    pub(crate) needs_roles: bool,
}

/// The settings of a wallet that concern lists.
#[derive(Clone, Copy)]
pub struct ListRules<'a> {
    /// It has the publisher and the shipped list.
    pub network: &'a NetworkFile,
    /// If not empty, they replace every list.
    pub given_peers: &'a [PeerAddress],
}

impl ListRules<'_> {
    /// Returns `None` if no signed list applies.
    fn get_publisher(&self) -> Option<SigningKey> {
        self.network.publisher.filter(|_| self.given_peers.is_empty())
    }

    /// Returns the stored list, if the network file's publisher or a successor has signed it. One that release 0.4.0 has
    /// stored without its roles counts as the version before, so that the whole list replaces it.
    fn verify_stored_list(&self, state: &State) -> Option<(PeerList, SignedPeerList)> {
        let publisher = self.get_publisher()?;
        let signed = SignedPeerList::parse(&state.peer_list.as_ref()?.bytes).ok()?;
        let list = signed.verify_any_format(&self.network.genesis_hash(), &publisher).ok()?;
        Some((PeerList { version: list.version - u64::from(signed.lacks_roles()), ..list }, signed))
    }

    /// A stored list keeps its predecessors' keys retired, even if it is below `minimum_list_version`.
    pub(crate) fn get_requirement(&self, state: &State) -> Option<ListRequirement> {
        let (stored, signed) = self.verify_stored_list(state).unzip();
        let has_monitors = |roles: &Roles| !roles.monitors.is_empty();
        Some(ListRequirement {
            publisher: signed.and_then(|signed| signed.publisher()).or(self.get_publisher())?,
            minimum_version: self
                .network
                .minimum_list_version
                .max(stored.as_ref().map_or(0, |list| list.version) + 1),
            needs_roles: has_monitors(&self.network.roles)
                || stored.is_some_and(|list| has_monitors(&list.roles)),
        })
    }

    /// Returns the version of the signed list from which the network file was written, or 0.
    pub fn get_shipped_version(&self) -> u64 {
        self.get_publisher().map_or(0, |_| self.network.minimum_list_version)
    }

    /// Returns the highest version that would not replace the wallet's list, if any list can.
    pub fn find_known_version(&self, state: &State) -> Option<u64> {
        Some(self.get_requirement(state)?.minimum_version - 1)
    }

    /// Like [`Self::find_known_version`], but the shipped version counts as known. The network file may have been edited
    /// since, so only a call that does not fail may rely on that.
    pub fn find_presumed_version(&self, state: &State) -> Option<u64> {
        let shipped_version = self.get_shipped_version();
        let is_shipped = state.peer_list.as_ref().is_none_or(|list| list.version < shipped_version);
        self.find_known_version(state).map(|version| if is_shipped { shipped_version } else { version })
    }

    /// Returns the nodes of the next sync. Their version is 0 unless they are a signed list.
    pub fn select_list(&self, state: &State) -> PeerList {
        match self.verify_stored_list(state).and_then(|(list, signed)| self.apply_list(list, &signed)) {
            Some(list) => list,
            None if self.given_peers.is_empty() => self.network.to_peer_list(),
            None => PeerList::new(0, self.given_peers.to_vec()),
        }
    }

    /// Returns `list` with the roles that apply, or `None` if it is older than the network file or cannot have its monitors.
    fn apply_list(&self, list: PeerList, signed: &SignedPeerList) -> Option<PeerList> {
        let mut roles = self.network.select_roles(&list, signed);
        let monitor_count = roles.monitors.len();
        roles.remove_peers(&list.peers);
        let keeps_monitors = monitor_count == 0
            || (signed.states_roles()
                && roles.monitors.len() == monitor_count
                && roles.check(&list.peers).is_ok());
        (signed.version() >= self.network.minimum_list_version && keeps_monitors)
            .then_some(PeerList { roles, ..list })
    }

    /// Returns the requirement for the successors of `signed`, if that meets `requirement`.
    pub(crate) fn check_list(
        &self,
        signed: &SignedPeerList,
        requirement: &ListRequirement,
    ) -> Result<ListRequirement, PeerListError> {
        let list = signed.verify(&self.network.genesis_hash(), &requirement.publisher)?;
        // Otherwise the stored list would not verify, and the retired keys would be valid again.
        if let Some(key) = self.get_publisher().filter(|key| !signed.list_publishers().contains(key)) {
            return Err(PeerListError::WrongSignature(key));
        }
        if requirement.needs_roles && !signed.has_role_commitment() {
            return Err(PeerListError::WrongRoles);
        }
        Ok(ListRequirement {
            publisher: signed.publisher().unwrap_or(requirement.publisher),
            minimum_version: requirement.minimum_version.max(list.version + 1),
            needs_roles: requirement.needs_roles || !list.roles.monitors.is_empty(),
        })
    }

    /// Returns the peers of the network file that the signed `list` lacks. An updated app can ship the only live ones.
    pub fn list_shipped_peers(&self, list: &PeerList) -> Vec<PeerAddress> {
        let is_missing = |peer: &&PeerAddress| list.version > 0 && !list.peers.contains(peer);
        self.network.peers.iter().filter(is_missing).cloned().collect()
    }

    /// Returns the same for its WebSocket entries. A list with a wrong address would otherwise lock a browser out for good.
    pub fn list_shipped_entries(&self, list: &PeerList) -> Vec<EntryAddress> {
        let mut entries = self.network.roles.list_websocket_entries();
        entries.retain(|entry| list.version > 0 && !list.roles.entries.contains(entry));
        entries
    }

    /// Returns whether the network file has further sources for a list than `list`.
    pub fn has_shipped_sources(&self, list: &PeerList) -> bool {
        !self.list_shipped_peers(list).is_empty() || !self.list_shipped_entries(list).is_empty()
    }

    /// Stores the list in `bytes` if it is newer than that of `state`, and returns whether it is. Returns `None` if no
    /// signed list applies.
    pub fn import_list(&self, state: &mut State, bytes: &[u8]) -> Option<Result<bool, PeerListError>> {
        let requirement = self.get_requirement(state)?;
        Some(SignedPeerList::parse(bytes).and_then(|signed| {
            self.check_list(&signed, &requirement)?;
            let is_newer = signed.version() >= requirement.minimum_version;
            if is_newer {
                state.peer_list = Some(SignedList { version: signed.version(), bytes: signed.to_toml() });
            }
            Ok(is_newer)
        }))
    }
}
