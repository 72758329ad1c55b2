//! Checks the peers of flags and signed lists.

use std::{cell::LazyCell, collections::HashMap, fs, ops::RangeInclusive, path::Path};

use anyhow::{Context, bail, ensure};
use superblock_net::{decode_text_file, read_bounded_file};
use superblock_node::AdoptListError;
use superblock_wire::{
    EntryAddress, KeyPair, MAXIMUM_PEER_LIST_BYTES, NetworkFile, PeerAddress, PeerList, PublicKey, Roles,
    SignedPeerList, SigningKey, count_peers, parse_keys,
};

use crate::{file_copies::read_regular_file, members::Member, owned_directory::OwnedDirectory};

/// With fewer peers, one that claims more work and goes silent makes wallets refuse more often.
const RECOMMENDED_PEER_COUNT: usize = 24;
/// The fewest monitors of which a majority remains after the loss of one.
const RECOMMENDED_MONITOR_COUNT: usize = 3;
/// The 64 digits and any white space.
const KEY_FILE_BYTES: RangeInclusive<u64> = 64..=1024;

pub fn has_same_endpoint(first: &EntryAddress, second: &EntryAddress) -> bool {
    first.format_endpoint() == second.format_endpoint()
}

/// Returns the size of `addresses` in words. Logs a warning if wallets need more.
fn report_peer_count(addresses: &[PeerAddress]) -> String {
    let (peer_count, address_count) = (count_peers(addresses), addresses.len());
    let text = format!("{peer_count} {}", if peer_count == 1 { "peer" } else { "peers" });
    if (1..RECOMMENDED_PEER_COUNT).contains(&peer_count) {
        tracing::warn!(
            "the file lists only {text}; wallets need {RECOMMENDED_PEER_COUNT}, because with fewer a stalling one is drawn more often"
        );
    }
    if address_count == peer_count { text } else { format!("{text} at {address_count} addresses") }
}

/// Like [`report_peer_count`], with the monitors and entries if there are any.
pub fn report_members(peers: &[PeerAddress], roles: &Roles) -> String {
    let (mut text, monitor_count) = (report_peer_count(peers), count_peers(&roles.monitors));
    if (1..RECOMMENDED_MONITOR_COUNT).contains(&monitor_count) {
        tracing::warn!(
            "the file lists only {monitor_count} of the {RECOMMENDED_MONITOR_COUNT} recommended monitors, so the loss of one ends all attestation"
        );
    }
    for (count, singular, plural) in
        [(monitor_count, "monitor", "monitors"), (roles.list_entry_keys().len(), "entry", "entries")]
    {
        text.extend((count > 0).then(|| format!(", {count} {}", if count == 1 { singular } else { plural })));
    }
    text
}

/// Refuses a private key, which has 64 digits like a public key without its signing key. The error omits it.
///
/// One in 32 private keys of builds before 0.4.0 is well formed as a public key, so such a key must be known to be public.
fn check_public_keys(
    peers: &[PeerAddress],
    known_peers: &[PeerAddress],
    key_directories: &[Option<&Path>],
) -> anyhow::Result<()> {
    let nearby_keys = LazyCell::new(|| read_nearby_public_keys(key_directories));
    let complete_peers = peers.iter().filter(|peer| peer.signing_key.is_some());
    let known_keys = Vec::from_iter(complete_peers.chain(known_peers).map(|peer| peer.key));
    for PeerAddress { key, host, port, .. } in peers.iter().filter(|peer| peer.signing_key.is_none()) {
        ensure!(
            key.is_well_formed(),
            "the node at {host}:{port} has a private key or a mistyped one, expected the output of `superblock key show`"
        );
        ensure!(
            known_keys.contains(key) || nearby_keys.contains(key),
            "the node at {host}:{port} has 64 digits, which may be a private key, expected the 128 digits of `superblock key show`. \
             If it is the first half of those, save it in a file named *.pub in the working directory"
        );
    }
    Ok(())
}

/// Returns the contents of the `*.pub` files and the public keys of all other key files in `directories`, the working
/// directory and its subdirectories.
fn read_nearby_public_keys(directories: &[Option<&Path>]) -> Vec<PublicKey> {
    let list_directory =
        |path: &Path| fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    let directories = directories.iter().flatten().map(|path| path.to_path_buf());
    let read_keys = |path: &Path| {
        Ok(Vec::from_iter(list_directory(path).filter_map(|path| read_nearby_public_key(&path))))
    };
    let paths = list_directory(Path::new(".")).chain([".".into()]).chain(directories);
    paths.flat_map(|path| OwnedDirectory::open(&path)?.run_as_owner(read_keys)).flatten().collect()
}

fn read_nearby_public_key(path: &Path) -> Option<PublicKey> {
    fs::metadata(path)
        .ok()
        .filter(|metadata| metadata.is_file() && KEY_FILE_BYTES.contains(&metadata.len()))?;
    let file = decode_text_file(path, &read_regular_file(path, *KEY_FILE_BYTES.end() as usize).ok()?).ok()?;
    if path.extension().is_some_and(|extension| extension == "pub") {
        parse_keys(file.get_trimmed_text()).ok().map(|(key, _)| key)
    } else {
        KeyPair::parse(&file).ok().map(|key_pair| key_pair.public_key())
    }
}

/// Returns `members`, each with the signing key that any of them or of `known_members` has for its key. `key_directories`
/// are those of the command's arguments.
pub fn complete_members(
    members: &[Member],
    known_members: &[Member],
    key_directories: &[Option<&Path>],
) -> anyhow::Result<Vec<Member>> {
    let [peers, known_peers] = [members, known_members]
        .map(|members| Vec::from_iter(members.iter().map(|member| member.address.node.clone())));
    check_public_keys(&peers, &known_peers, key_directories)?;
    let mut signing_keys = HashMap::new();
    for (key, signing_key) in peers.iter().filter_map(|peer| Some((peer.key, peer.signing_key?))) {
        let other_key = signing_keys.insert(key, signing_key);
        ensure!(
            other_key.is_none_or(|other| other == signing_key),
            "the file would have the key {key} with two signing keys"
        );
    }
    let mut completed_members = Vec::<Member>::new();
    for mut member in members.iter().cloned() {
        let (address, key) = (member.address.clone(), member.address.node.key);
        let known_key =
            known_peers.iter().filter(|known| known.key == key).find_map(|known| known.signing_key);
        member.address.node.signing_key = signing_keys.get(&key).copied().or(known_key);
        if let Some(other) =
            completed_members.iter().find(|other| has_same_endpoint(&other.address, &address))
        {
            ensure!(other.address != member.address, "the file would have {address} twice");
            bail!("the file would have {} with two keys, but a node has only one", address.format_endpoint());
        }
        completed_members.push(member);
    }
    Ok(completed_members)
}

/// Returns `list`, the contents of `signed`, with the roles that a wallet with `network` uses. Before the first release, the
/// publisher's own list is no replay, so it can remove a whole role.
pub fn inherit_roles(mut list: PeerList, signed: &SignedPeerList, network: &NetworkFile) -> PeerList {
    if network.minimum_list_version > 0 || !signed.has_role_commitment() {
        list.roles = network.select_roles(&list, signed);
        list.roles.remove_peers(&list.peers);
    }
    list
}

/// Returns the list in `bytes` and its signer, if a new wallet with `network` accepts it.
pub fn verify_list(bytes: &[u8], network: &NetworkFile) -> anyhow::Result<(PeerList, SigningKey)> {
    let (signed, publisher) =
        (SignedPeerList::parse(bytes)?, network.publisher.ok_or(AdoptListError::NoPublisher)?);
    let list = signed.verify(&network.genesis_hash(), &publisher)?;
    ensure!(
        list.version >= network.minimum_list_version,
        "the peer list has version {}, but the network file's minimum_list_version is {}",
        list.version,
        network.minimum_list_version
    );
    Ok((inherit_roles(list, &signed, network), signed.publisher().unwrap_or(publisher)))
}

/// Like [`verify_list`], for the file that `--peer-list` names.
pub fn read_list(path: &Path, network: &NetworkFile) -> anyhow::Result<(PeerList, SigningKey)> {
    verify_list(&read_bounded_file(path, MAXIMUM_PEER_LIST_BYTES)?, network)
        .with_context(|| format!("cannot use --peer-list {}", path.display()))
}
