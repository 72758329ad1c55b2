//! `superblock peer-list sign`.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, bail, ensure};
use serde_json::json;
use superblock_net::{FileAccess, StoredFile, read_text_file, write_atomically};
use superblock_wire::{
    KeyPair, KeyRotation, MAXIMUM_LIST_VERSION, NetworkFile, PeerAddress, PeerList, PeerListError,
    SignedPeerList, SigningKey, count_peers,
};

use crate::{
    output::{ExitStatus, Output},
    peer_addresses::{complete_peers, report_peer_count, verify_list},
    publisher_history::{COMMENT_PREFIX, PublisherHistory},
};

pub(super) const EXAMPLE: &str = "Example:\n  \
    superblock peer-list sign --network network.toml --key-file publisher.key --output peers.toml \\\n    \
    --peer \"$(superblock key show node.key)@node-a.example:7400\"";
const NETWORK_FILE_NAME: &str = "network.toml";
/// Key files that were copied together can have modification times in any order.
const KEY_FILE_TIME_TOLERANCE: Duration = Duration::from_secs(10);

/// Write a signed list for `superblock node --peer-list`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Arguments {
    /// The file of the network that the list is for [default: the one that names the key as its publisher, among
    /// *.toml and */network.toml].
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    /// The key that the network file names as its publisher, or its successor.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// An earlier key of the publisher. The first use retires it in favour of --key-file. Each use also signs
    /// for the wallets of release 0.3.0 that have this key.
    #[arg(long, value_name = "FILE")]
    previous_key_file: Option<PathBuf>,
    /// A node, as key@host:port. Repeat a key for its replicas.
    #[arg(long = "peer", value_name = "PEER", required = true, num_args = 1..)]
    peers: Vec<PeerAddress>,
    /// It must exceed the version of the replaced file [default: the Unix time in milliseconds, or the lowest
    /// valid version if that is higher].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=MAXIMUM_LIST_VERSION))]
    version: Option<u64>,
    /// The file to write. It should hold the last list, whose key rotations are kept, and cannot have other contents.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

/// Returns the file of the only nearby network whose publisher is among `keys`. `generate` and `devnet`
/// write it into a subdirectory.
fn find_network_file(keys: &[SigningKey]) -> anyhow::Result<PathBuf> {
    let entries = fs::read_dir(".").context("cannot list the working directory; give --network")?;
    let mut paths = Vec::from_iter(
        entries.flatten().flat_map(|entry| [entry.path(), entry.path().join(NETWORK_FILE_NAME)]),
    );
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "toml"));
    paths.sort();
    let mut matches =
        [NETWORK_FILE_NAME.into()].into_iter().chain(paths).filter(|path| path.is_file()).filter_map(
            |path| {
                let network = NetworkFile::load(&path).ok()?;
                keys.contains(&network.publisher?).then(|| (path, network.genesis_hash()))
            },
        );
    let (path, genesis_hash) = matches.next().context(
        "a list must name its network, and no network file here has --key-file as its publisher; give --network",
    )?;
    if let Some((other_path, _)) = matches.find(|(_, other_hash)| *other_hash != genesis_hash) {
        bail!(
            "{} and {} are different networks with this publisher; give --network",
            path.display(),
            other_path.display()
        );
    }
    Ok(path)
}

fn read_replaced_list(path: &Path) -> anyhow::Result<Option<SignedPeerList>> {
    if !fs::metadata(path).is_ok_and(|metadata| metadata.len() > 0) {
        return Ok(None);
    }
    SignedPeerList::parse(read_text_file(path)?.get_trimmed_text().as_bytes())
        .map(Some)
        .with_context(|| format!("--output {} exists and is not a peer list", path.display()))
}

fn select_version(
    given_version: Option<u64>,
    replaced_version: u64,
    network: &NetworkFile,
) -> anyhow::Result<u64> {
    let unix_millis = u64::try_from(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis())?;
    let version =
        given_version.unwrap_or(unix_millis.max(replaced_version.max(network.minimum_list_version) + 1));
    ensure!(
        version > replaced_version,
        "--version is {version}, but it must exceed the version {replaced_version} of the list in --output"
    );
    Ok(version)
}

/// A list of release 0.3.0 does not name its signer, so that is found only among `keys`.
fn find_signer(list: &SignedPeerList, network: &NetworkFile, keys: [SigningKey; 2]) -> Option<SigningKey> {
    let is_signer = |key: &SigningKey| list.verify_any_format(&network.genesis_hash(), key).is_ok();
    list.publisher().or_else(|| keys.into_iter().find(is_signer))
}

/// Returns the rotations of `replaced`, and one from `previous_key_pair` unless they lead to `key` already.
fn build_rotations(
    network: &NetworkFile,
    history: &PublisherHistory,
    replaced: Option<&SignedPeerList>,
    last_key: Option<SigningKey>,
    previous_key_pair: Option<&KeyPair>,
    key: SigningKey,
) -> anyhow::Result<Vec<KeyRotation>> {
    let mut rotations = replaced.map_or_else(Vec::new, |list| list.rotations().to_vec());
    let mut retired_keys = replaced.map_or_else(Vec::new, SignedPeerList::list_publishers);
    retired_keys.pop();
    ensure!(!retired_keys.contains(&key), PeerListError::RetiredKey(key));
    let retiring_key_pair =
        previous_key_pair.filter(|key_pair| !retired_keys.contains(&key_pair.signing_key()));
    if let Some(key_pair) = retiring_key_pair {
        ensure!(key_pair.signing_key() != key, "--previous-key-file and --key-file hold the same key");
        ensure!(
            network.publisher != Some(key),
            "a new rotation must start at the network file's publisher, but that is --key-file. Either the key files are \
             swapped, or --network names the new key already: then give the network file that the apps have, and keep \
             the retiring key as --previous-key-file"
        );
        ensure!(
            !history.contains(&key),
            "--key-file is an earlier publisher of the network file, so it and --previous-key-file are probably swapped. To \
             return to that key, delete the line `{COMMENT_PREFIX}{key}` from the file"
        );
        rotations.push(KeyRotation::sign(&network.genesis_hash(), key_pair, &key));
    }
    if let Some(last_key) = last_key {
        ensure!(
            retiring_key_pair.map_or(key, KeyPair::signing_key) == last_key,
            "the list in --output is signed by {last_key}, and apps follow only a rotation from that key; give it as \
             --previous-key-file, or delete the list if the key is lost"
        );
    }
    Ok(rotations)
}

/// Without an earlier list, only the files' modification times can contradict an edited network file.
fn check_key_file_order(previous_path: &Path, path: &Path) -> anyhow::Result<()> {
    ensure!(
        fs::metadata(previous_path)?.modified()? <= fs::metadata(path)?.modified()? + KEY_FILE_TIME_TOLERANCE,
        "--key-file is older than --previous-key-file and --output has no list of either, so the key files may be swapped. If they \
         are not, copy the last list to --output, or first sign one with the previous key as --key-file"
    );
    Ok(())
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let (path, key_pair) = (&arguments.output, KeyPair::load(&arguments.key_file)?);
    let previous_key_pair = arguments.previous_key_file.as_deref().map(KeyPair::load).transpose()?;
    let (key, unnamed_key_pair) = (key_pair.signing_key(), previous_key_pair.as_ref().unwrap_or(&key_pair));
    let replaced = read_replaced_list(path)?;
    let network_path = match arguments.network {
        Some(network_path) => network_path,
        None => {
            let earlier_keys = replaced.iter().flat_map(SignedPeerList::list_publishers);
            find_network_file(&Vec::from_iter(earlier_keys.chain([key, unnamed_key_pair.signing_key()])))?
        }
    };
    let file = read_text_file(&network_path)?;
    let (network, history) = (NetworkFile::parse(&file)?, PublisherHistory::parse(&file));
    let genesis_hash = network.genesis_hash();
    let version =
        select_version(arguments.version, replaced.as_ref().map_or(0, SignedPeerList::version), &network)?;
    let last_key =
        replaced.as_ref().and_then(|list| find_signer(list, &network, [key, unnamed_key_pair.signing_key()]));
    let rotations =
        build_rotations(&network, &history, replaced.as_ref(), last_key, previous_key_pair.as_ref(), key)?;
    if let (Some(previous_path), None) = (&arguments.previous_key_file, last_key) {
        check_key_file_order(previous_path, &arguments.key_file)?;
    }
    let directories = [network_path.parent(), path.parent(), arguments.key_file.parent()];
    let replaced_list = replaced
        .zip(network.publisher)
        .and_then(|(list, publisher)| list.verify_any_format(&genesis_hash, &publisher).ok());
    let known_peers =
        [network.peers.clone(), replaced_list.map_or_else(Vec::new, |list| list.peers)].concat();
    let peers = complete_peers(&arguments.peers, &known_peers, &directories)?;
    let bytes = PeerList::new(version, peers)
        .sign_with_rotations(genesis_hash, &key_pair, rotations, unnamed_key_pair)?
        .to_toml();
    let (PeerList { peers, .. }, _) = verify_list(&bytes, &network)
        .with_context(|| format!("wallets with {} would refuse the list", network_path.display()))?;
    write_atomically(path, &bytes, FileAccess::Public)
        .with_context(|| format!("cannot write {}", path.display()))?;
    output.print_result(
        &json!({
            "path": path,
            "peer_count": count_peers(&peers),
            "address_count": peers.len(),
            "version": version,
            "genesis_hash": genesis_hash,
        }),
        format_args!(
            "Wrote {path} with {} and version {version}\nNo address was tested. Before you publish it, run: \
             superblock peer-list check --network {} --peer-list {path}",
            report_peer_count(&peers),
            network_path.display(),
            path = path.display(),
        ),
    )?;
    Ok(ExitStatus::Success)
}
