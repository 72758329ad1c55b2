//! What `sign` and `rotate` share: the next list, from the last one and the flags.

use std::{
    collections::HashSet,
    fs,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, bail, ensure};
use serde_json::json;
use superblock_net::{FileAccess, read_text_file, write_atomically};
use superblock_wire::{
    EntryAddress, KeyPair, KeyRotation, MAXIMUM_LIST_VERSION, NetworkFile, PeerAddress, PeerList,
    PeerListError, SignedPeerList, SigningKey, count_peers, parse_keys,
};

use super::nearby_files::{find_lists, find_network_file};
use crate::{
    members::{Member, RoleArguments, list_members, split_members},
    output::{ExitStatus, Output},
    peer_addresses::{complete_members, inherit_roles, report_members, verify_list},
    publisher_history::PublisherHistory,
};

#[derive(clap::Args)]
pub(super) struct ListArguments {
    /// The file of the network that the list is for [default: the one that names the key as its publisher, among
    /// *.toml and */network.toml].
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    /// A node, as key@host:port. Repeat a key for its replicas. With this flag, the list has only the given peers,
    /// monitors and entries. Without it, the last list's stay, or the network file's if there is none.
    #[arg(long = "peer", value_name = "PEER", num_args = 1.., conflicts_with_all = ["added_peers", "removals"])]
    peers: Vec<PeerAddress>,
    /// Add a peer, or a further address of one.
    #[arg(long = "add", value_name = "PEER", num_args = 1..)]
    added_peers: Vec<PeerAddress>,
    /// Remove a key from any role, before the additions. Its first 8 digits suffice. With key@host:port, remove only that address.
    #[arg(long = "remove", value_name = "KEY", num_args = 1.., value_parser = parse_removal)]
    removals: Vec<Removal>,
    #[command(flatten)]
    roles: RoleArguments,
    /// It must exceed the version of the replaced file [default: the Unix time in milliseconds, or the lowest
    /// valid version if that is higher].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=MAXIMUM_LIST_VERSION))]
    version: Option<u64>,
    /// The file to write. It should hold the last list, whose key rotations are kept, and cannot have other contents.
    #[arg(long, value_name = "FILE", default_value = "peers.toml")]
    output: PathBuf,
}

#[derive(Clone)]
struct Removal {
    /// The whole public key, or the 8 digits of it that the commands print.
    key_prefix: String,
    endpoint: Option<String>,
}

fn parse_removal(text: &str) -> anyhow::Result<Removal> {
    let (key, endpoint) = text.split_once('@').map_or((text.trim(), None), |(key, rest)| (key, Some(rest)));
    if key.len() == 8 {
        return Ok(Removal { key_prefix: key.to_ascii_lowercase(), endpoint: endpoint.map(str::to_owned) });
    }
    let endpoint = endpoint.map(|_| text.parse()).transpose()?.as_ref().map(EntryAddress::format_endpoint);
    Ok(Removal { key_prefix: parse_keys(key)?.0.to_string(), endpoint })
}

/// The files that the next list continues.
pub(super) struct Draft {
    arguments: ListArguments,
    network_path: PathBuf,
    pub network: NetworkFile,
    pub history: PublisherHistory,
    /// The list in `--output`.
    replaced: Option<SignedPeerList>,
    /// Its signer.
    pub last_key: Option<SigningKey>,
}

/// A list that wallets accept, and its differences from what they have.
pub(super) struct NewList {
    bytes: Vec<u8>,
    list: PeerList,
    added: Vec<Member>,
    removed: Vec<Member>,
    publisher: SigningKey,
    retired_publisher: Option<SigningKey>,
}

fn read_replaced_list(path: &Path) -> anyhow::Result<Option<SignedPeerList>> {
    if !fs::metadata(path).is_ok_and(|metadata| metadata.len() > 0) {
        return Ok(None);
    }
    SignedPeerList::parse(read_text_file(path)?.get_trimmed_text().as_bytes())
        .map(Some)
        .with_context(|| format!("--output {} exists and is not a peer list", path.display()))
}

impl Draft {
    /// `keys` are those of the command's key files.
    pub fn load(arguments: ListArguments, keys: &[SigningKey]) -> anyhow::Result<Self> {
        let replaced = read_replaced_list(&arguments.output)?;
        let earlier_keys = replaced.as_ref().map_or_else(Vec::new, SignedPeerList::list_publishers);
        let network_path = arguments
            .network
            .clone()
            .map_or_else(|| find_network_file(&[&earlier_keys, keys].concat()), Ok)?;
        let file = read_text_file(&network_path)?;
        let (network, history) = (NetworkFile::parse(&file)?, PublisherHistory::parse(&file));
        // A list of release 0.3.0 does not name its signer.
        let last_key = replaced.as_ref().and_then(|list| {
            let is_signer = |key: &SigningKey| list.verify_any_format(&network.genesis_hash(), key).is_ok();
            list.publisher().or_else(|| keys.iter().copied().find(is_signer))
        });
        Ok(Self { arguments, network_path, network, history, replaced, last_key })
    }

    /// Returns whether the last list has a rotation away from `key`.
    pub fn is_retired(&self, key: &SigningKey) -> bool {
        self.replaced.as_ref().is_some_and(|list| has_retired(list, key))
    }

    /// Returns whether `--output` holds a list that `key` has signed. An unreadable file counts as one.
    pub fn may_have_written(&self, key: &SigningKey) -> bool {
        read_replaced_list(&self.arguments.output)
            .map_or(true, |list| list.is_some_and(|list| list.publisher() == Some(*key)))
    }

    pub fn get_output_path(&self) -> &Path {
        &self.arguments.output
    }

    pub fn find_nearby_lists(&self) -> Vec<(PathBuf, SignedPeerList)> {
        find_lists([&self.arguments.output, &self.network_path], &self.network.genesis_hash())
    }

    /// Returns what an up-to-date wallet has: the last list, unless the network file is newer.
    fn read_current_members(&self) -> anyhow::Result<Vec<Member>> {
        let (network, path) = (&self.network, self.arguments.output.display());
        if let Some(signed) =
            self.replaced.as_ref().filter(|list| list.version() >= network.minimum_list_version)
        {
            let key =
                self.last_key.with_context(|| format!("--key-file has not signed the list in {path}"))?;
            let list = signed.verify_any_format(&network.genesis_hash(), &key).with_context(|| {
                format!("cannot continue the list in {path}; sign a whole one with --peer")
            })?;
            ensure!(
                !signed.lacks_roles(),
                "{path} is the copy of a node of release 0.4.0, which lacks the monitors and entries"
            );
            let PeerList { peers, roles, .. } = inherit_roles(list, signed, network);
            return Ok(list_members(&peers, &roles));
        }
        let is_newer = |list: &SignedPeerList| {
            list.version() > network.minimum_list_version
                && network.publisher.is_some_and(|key| list.list_publishers().contains(&key))
        };
        if let Some((other_path, _)) = self.find_nearby_lists().iter().find(|(_, list)| is_newer(list)) {
            bail!(
                "--output {path} does not hold the last list, and {} is newer than the network file: copy the last list to --output",
                other_path.display()
            );
        }
        if self.arguments.peers.is_empty() {
            tracing::warn!(
                "--output {path} holds no current list, so the new one starts from the peers, monitors and entries of {}",
                self.network_path.display()
            );
        }
        Ok(list_members(&network.peers, &network.roles))
    }

    /// Returns the current members and the next.
    fn select_members(&self, key_path: &Path) -> anyhow::Result<(Vec<Member>, Vec<Member>)> {
        let (ListArguments { peers, added_peers, removals, roles, output, .. }, network) =
            (&self.arguments, &self.network);
        let network_members = list_members(&network.peers, &network.roles);
        let (current, mut members) = if peers.is_empty() {
            self.read_current_members().map(|current| (current.clone(), current))?
        } else {
            (self.read_current_members().unwrap_or_else(|_| network_members.clone()), Vec::new())
        };
        for Removal { key_prefix, endpoint } in removals {
            let is_removed = |Member { address, .. }: &Member| {
                address.node.key.to_string().starts_with(key_prefix)
                    && endpoint.as_ref().is_none_or(|endpoint| *endpoint == address.format_endpoint())
            };
            let keys = HashSet::<_>::from_iter(
                current.iter().filter(|member| is_removed(member)).map(|member| member.address.node.key),
            );
            // The rest may be that of a private key.
            ensure!(!keys.is_empty(), "--remove {key_prefix:.8} matches no listed key or address");
            ensure!(
                keys.len() == 1,
                "--remove {key_prefix} matches {} keys, expected a whole key",
                keys.len()
            );
            members.retain(|member| !is_removed(member));
        }
        members.extend(roles.list_members(&[&peers[..], added_peers].concat()));
        let directories = [self.network_path.parent(), output.parent(), key_path.parent()];
        let members = complete_members(&members, &[network_members, current.clone()].concat(), &directories)?;
        Ok((current, members))
    }

    fn select_version(&self) -> anyhow::Result<u64> {
        let replaced_version = self.replaced.as_ref().map_or(0, SignedPeerList::version);
        let unix_millis = u64::try_from(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis())?;
        let lowest_version = replaced_version.max(self.network.minimum_list_version) + 1;
        let version = self.arguments.version.unwrap_or(unix_millis.max(lowest_version));
        ensure!(
            version > replaced_version,
            "--version is {version}, but it must exceed the version {replaced_version} of the list in --output"
        );
        Ok(version)
    }

    /// Signs with `key_pair`, the contents of `key_path`, after a new rotation from `retiring_key_pair`.
    pub fn sign_list(
        &self,
        key_path: &Path,
        key_pair: &KeyPair,
        retiring_key_pair: Option<&KeyPair>,
    ) -> anyhow::Result<NewList> {
        let (genesis_hash, publisher) = (self.network.genesis_hash(), key_pair.signing_key());
        let mut rotations = self.replaced.as_ref().map_or_else(Vec::new, |list| list.rotations().to_vec());
        rotations
            .extend(retiring_key_pair.map(|key_pair| KeyRotation::sign(&genesis_hash, key_pair, &publisher)));
        let (version, (current, members)) = (self.select_version()?, self.select_members(key_path)?);
        let (peers, roles) = split_members(&members);
        let bytes = PeerList { version, peers, roles }
            .sign_with_rotations(genesis_hash, key_pair, rotations)?
            .to_toml();
        let (list, _) = verify_list(&bytes, &self.network)
            .with_context(|| format!("wallets with {} would refuse the list", self.network_path.display()))?;
        let subtract_members = |members: &[Member], others: &[Member]| {
            members.iter().filter(|member| !others.contains(member)).cloned().collect()
        };
        Ok(NewList {
            bytes,
            list,
            added: subtract_members(&members, &current),
            removed: subtract_members(&current, &members),
            publisher,
            retired_publisher: retiring_key_pair.map(KeyPair::signing_key),
        })
    }

    /// Checks that wallets follow a list that continues from `key`.
    pub fn check_signer(&self, key: SigningKey, advice: &str) -> anyhow::Result<()> {
        ensure!(!self.is_retired(&key), PeerListError::RetiredKey(key));
        match self.last_key.filter(|last_key| *last_key != key) {
            Some(last_key) => bail!(
                "the list in --output is signed by {last_key}, and apps follow only a rotation from that key; {advice}, or \
                 delete the list if the key is lost"
            ),
            None => Ok(()),
        }
    }

    pub fn write_list(&self, new_list: &NewList) -> anyhow::Result<()> {
        let path = &self.arguments.output;
        write_atomically(path, &new_list.bytes, FileAccess::Public)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn print_changes(&self, new_list: &NewList, output: Output) -> anyhow::Result<ExitStatus> {
        let NewList {
            list: PeerList { version, peers, roles },
            added,
            removed,
            publisher,
            retired_publisher,
            ..
        } = new_list;
        let changes = [("Removed", removed), ("Added", added)];
        let mut text = String::from_iter(
            changes
                .iter()
                .flat_map(|(verb, members)| members.iter().map(move |member| format!("{verb} {member}\n"))),
        );
        if text.is_empty() {
            text += "No address has changed.\n";
        }
        text.extend(
            retired_publisher
                .map(|key| format!("Retired the publisher key {key} in favour of {publisher}\n")),
        );
        output.print_result(
            &json!({
                "path": self.arguments.output.to_string_lossy(),
                "peer_count": count_peers(peers),
                "address_count": peers.len(),
                "monitor_count": count_peers(&roles.monitors),
                "entry_count": roles.list_entry_keys().len(),
                "version": version,
                "genesis_hash": self.network.genesis_hash(),
                "added": added,
                "removed": removed,
                "publisher": publisher,
                "retired_publisher": retired_publisher,
            }),
            format_args!(
                "{text}Wrote {path} with {} and version {version}\nNo address was tested. Before you publish it, run: \
                 superblock peer-list check --network {} --peer-list {path}",
                report_members(peers, roles),
                self.network_path.display(),
                path = self.arguments.output.display(),
            ),
        )?;
        Ok(ExitStatus::Success)
    }
}

/// Returns whether `list` has a rotation away from `key`.
pub(super) fn has_retired(list: &SignedPeerList, key: &SigningKey) -> bool {
    list.list_publishers().contains(key) && list.publisher() != Some(*key)
}
