//! `network.toml`: all that a node or a wallet must know in advance.

use std::num::NonZeroU128;

use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use superblock_chain::{ChainView, Consensus, Hash, Parameters, ReadError, Work};
use toml::Spanned;

use crate::{
    FileError, MAXIMUM_LIST_VERSION, PeerAddress, PeerList, Roles, SignedPeerList, SigningKey, TextFile,
};

const FORMAT_VERSION: u32 = 1;

/// The validated contents of a network file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NetworkFile {
    /// The network parameters and the genesis block.
    pub consensus: Consensus,
    /// A client never adopts a tip with less cumulative work.
    pub minimum_work: Work,
    /// The difficulty of the block at `minimum_work`: the unit in which a new client counts
    /// confirmations.
    pub reference_difficulty: Option<Work>,
    /// The key that signs newer lists of peers.
    pub publisher: Option<SigningKey>,
    /// A wallet prefers `peers` to every signed list with a lower version, also to one that it has stored. It
    /// downloads the list with this version only after a refusal.
    pub minimum_list_version: u64,
    /// The address book.
    pub peers: Vec<PeerAddress>,
    /// The monitors and entries.
    pub roles: Roles,
}

/// Parsed first, so that a newer file is refused for its version and not for an unknown key.
#[derive(Deserialize)]
struct VersionField {
    format_version: Spanned<u32>,
}

#[serde_as]
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    format_version: u32,
    genesis_hash: Spanned<Hash>,
    #[serde_as(as = "DisplayFromStr")]
    minimum_work: Work,
    #[serde_as(as = "Option<DisplayFromStr>")]
    #[serde(default)]
    reference_difficulty: Option<NonZeroU128>,
    publisher: Option<SigningKey>,
    minimum_list_version: Option<Spanned<u64>>,
    #[serde(default)]
    peers: Vec<PeerAddress>,
    parameters: Spanned<Parameters>,
    roles: Option<Spanned<Roles>>,
}

impl NetworkFile {
    /// Returns a network with no peers and no minimum work.
    pub fn new(consensus: Consensus) -> Self {
        Self {
            consensus,
            minimum_work: 0,
            reference_difficulty: None,
            publisher: None,
            minimum_list_version: 0,
            peers: Vec::new(),
            roles: Roles::default(),
        }
    }

    /// Returns the hash of the genesis block, which identifies the network.
    pub fn genesis_hash(&self) -> Hash {
        self.consensus.genesis().hash
    }

    /// Returns its peers and roles, as the list with version 0.
    pub fn to_peer_list(&self) -> PeerList {
        PeerList { version: 0, peers: self.peers.clone(), roles: self.roles.clone() }
    }

    /// Returns the roles that apply with `list`, the verified contents of `signed`. They can overlap its peers.
    ///
    /// A list removes all monitors, or all entries, only if it is known to be newer than this file. Otherwise anyone could replay a
    /// list from before they were added. A list of release 0.4.0, or that release's copy of a later one, states no roles.
    pub fn select_roles(&self, list: &PeerList, signed: &SignedPeerList) -> Roles {
        fn select_role<T: Clone>(preferred: &[T], fallback: &[T]) -> Vec<T> {
            if preferred.is_empty() { fallback } else { preferred }.to_vec()
        }
        let (preferred, fallback) = match self.minimum_list_version {
            _ if !signed.states_roles() => (&self.roles, &self.roles),
            0 => (&list.roles, &self.roles),
            version if list.version > version => (&list.roles, &list.roles),
            _ => (&self.roles, &list.roles),
        };
        Roles {
            monitors: select_role(&preferred.monitors, &fallback.monitors),
            entries: select_role(&preferred.entries, &fallback.entries),
        }
    }

    /// Raises `minimum_work` to that of the block of `view` at `height`, and takes
    /// `reference_difficulty` from the block at the result, if `view` reaches it.
    pub fn raise_minimum_work(&mut self, view: &dyn ChainView, height: u64) -> Result<(), ReadError> {
        self.minimum_work = self.minimum_work.max(view.read_record(height)?.header.work);
        let header = view.read_record(view.find_height_by_work(self.minimum_work)?)?.header;
        if header.height > 0 && header.work >= self.minimum_work {
            self.reference_difficulty = Some(self.consensus.compute_block_work(&header));
        }
        Ok(())
    }

    /// Validates the contents of `file`.
    pub fn parse(file: &TextFile) -> Result<Self, FileError> {
        let VersionField { format_version } = file.parse_toml()?;
        if *format_version.get_ref() != FORMAT_VERSION {
            let cause = format!(
                "format_version is {}, but this release reads only version {FORMAT_VERSION}",
                format_version.get_ref()
            );
            return Err(file.create_error(format_version.span(), cause));
        }
        let fields: Fields = file.parse_toml()?;
        let Fields { genesis_hash, peers, parameters, roles, .. } = fields;
        let parameters_span = parameters.span();
        let consensus = Consensus::new(parameters.into_inner())
            .map_err(|cause| file.create_error(parameters_span, cause))?;
        let derived_hash = consensus.genesis().hash;
        if *genesis_hash.get_ref() != derived_hash {
            let cause = format!(
                "genesis_hash is {}, but the [parameters] table gives {derived_hash}",
                genesis_hash.get_ref()
            );
            return Err(file.create_error(genesis_hash.span(), cause));
        }
        let minimum_list_version = match fields.minimum_list_version {
            Some(version) if *version.get_ref() > MAXIMUM_LIST_VERSION => {
                let cause = format!("minimum_list_version exceeds the limit of {MAXIMUM_LIST_VERSION}");
                return Err(file.create_error(version.span(), cause));
            }
            version => version.map_or(0, Spanned::into_inner),
        };
        if let Some(roles) = &roles {
            roles.get_ref().check(&peers).map_err(|cause| file.create_error(roles.span(), cause))?;
        }
        Ok(Self {
            consensus,
            minimum_work: fields.minimum_work,
            reference_difficulty: fields.reference_difficulty.map(NonZeroU128::get),
            publisher: fields.publisher,
            minimum_list_version,
            peers,
            roles: roles.map(Spanned::into_inner).unwrap_or_default(),
        })
    }

    /// Returns the text of the file.
    pub fn to_toml(&self) -> String {
        let fields = Fields {
            format_version: FORMAT_VERSION,
            genesis_hash: Spanned::new(0..0, self.genesis_hash()),
            minimum_work: self.minimum_work,
            reference_difficulty: self.reference_difficulty.and_then(NonZeroU128::new),
            publisher: self.publisher,
            // Release 0.3.0 refuses a file with this key.
            minimum_list_version: (self.minimum_list_version > 0)
                .then(|| Spanned::new(0..0, self.minimum_list_version)),
            peers: self.peers.clone(),
            parameters: Spanned::new(0..0, self.consensus.parameters().clone()),
            // Release 0.4.0 refuses a file with this table.
            roles: (!self.roles.is_empty()).then(|| Spanned::new(0..0, self.roles.clone())),
        };
        toml::to_string_pretty(&fields).expect("validated parameters fit TOML's integers")
    }
}
