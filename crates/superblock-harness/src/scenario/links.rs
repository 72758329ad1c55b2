//! The emulated links between a scenario's nodes.

use std::{
    collections::{HashMap, hash_map::Entry},
    time::Duration,
};

use anyhow::Context;
use superblock_testkit::link::{Link, LinkProfile, LinkProxy};
use tokio::runtime::Runtime;

use super::{Action, Scenario};
use crate::devnet::{Devnet, Role};

/// All that decides what happens to a node's links. Nodes with equal values share their proxies, because one for each
/// pair of 100 nodes would take 20,000 descriptors.
#[derive(PartialEq, Eq, Hash)]
struct SourceClass {
    is_honest: bool,
    /// For each event that blocks links, the node's side or whether it is cut off.
    sides: Vec<Option<usize>>,
    /// Set if the link has a rate, which no other node may use, or if it leads to the node itself.
    node: Option<usize>,
}

/// Returns the sides of each event of `scenario` that blocks links.
fn list_blocking_events(scenario: &Scenario) -> impl Iterator<Item = &[Vec<usize>]> {
    scenario.events.iter().filter_map(|event| match &event.get_ref().action {
        Action::Partition { sides } => Some(&sides[..]),
        Action::CutOff { nodes } => Some(std::slice::from_ref(nodes)),
        _ => None,
    })
}

impl SourceClass {
    fn new(scenario: &Scenario, role: Role, [source, target]: [usize; 2]) -> Self {
        let find_side = |sides: &[Vec<usize>]| sides.iter().position(|nodes| nodes.contains(&source));
        Self {
            is_honest: role.is_honest(),
            sides: list_blocking_events(scenario).map(find_side).collect(),
            node: (source == target || scenario.nodes.link.kilobits_per_second.is_some()).then_some(source),
        }
    }
}

/// The proxies through which the nodes reach each other.
pub(super) struct NodeLinks {
    /// By the class of the dialing node and the index of the listening one, with the indexes of one such pair.
    proxies: HashMap<(SourceClass, usize), ([usize; 2], LinkProxy)>,
    /// Not the clients' runtime, whose backlog would otherwise delay the traffic between nodes.
    runtime: Runtime,
}

impl NodeLinks {
    /// Replaces the addresses that the stopped nodes have of each other, if `scenario` shapes or blocks any link.
    pub(super) fn start(scenario: &Scenario, devnet: &mut Devnet) -> anyhow::Result<Self> {
        let mut links = Self { proxies: HashMap::new(), runtime: Runtime::new()? };
        if scenario.nodes.link == LinkProfile::default() && list_blocking_events(scenario).next().is_none() {
            return Ok(links);
        }
        let listed_addresses = devnet.list_addresses(0..devnet.nodes.len());
        for (source, node) in devnet.nodes.iter_mut().enumerate() {
            let mut addresses = Vec::from_iter(&mut node.peers);
            if let Some(network) = &mut node.network {
                addresses.extend(network.peers.iter_mut().chain(&mut network.roles.monitors));
            }
            for address in addresses {
                let target = listed_addresses.iter().position(|listed| listed == address);
                let target = target.with_context(|| format!("peer {address} is not in the devnet"))?;
                let seed = scenario.seed.wrapping_add(links.proxies.len() as u64);
                let class = SourceClass::new(scenario, node.role, [source, target]);
                let (_, proxy) = match links.proxies.entry((class, target)) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) => {
                        let link = Link::new(scenario.nodes.link, seed);
                        let start = LinkProxy::start(address.clone(), link, Duration::ZERO);
                        entry.insert(([source, target], links.runtime.block_on(start)?))
                    }
                };
                *address = proxy.peer().clone();
            }
            node.arguments.extend((node.role != Role::Hostile).then(|| "--no-discovery".to_owned()));
        }
        Ok(links)
    }

    /// Blocks the link between each two nodes for which `is_blocked` holds, and unblocks the others.
    pub(super) fn block_links(&self, is_blocked: impl Fn([usize; 2]) -> bool) {
        self.proxies.values().for_each(|(nodes, proxy)| proxy.set_blocked(is_blocked(*nodes)));
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use superblock_testkit::interrupt::Interrupt;

    use super::*;
    use crate::devnet::DevnetOptions;

    #[test]
    fn nodes_share_a_proxy_only_if_no_event_tells_their_links_apart() {
        let text = r#"
            duration = "9s"
            chain = { block_count = 100 }
            nodes = { count = 30, link = { round_trip = "10ms" } }
            events = [{ at = "1s", action = "partition", sides = [[0, 1, 2]] }, { at = "2s", action = "cut_off", nodes = [2, 3] }]
        "#;
        let (scenario, directory) = (toml::from_str::<Scenario>(text).unwrap(), tempfile::tempdir().unwrap());
        let history = scenario.build_history_options().unwrap();
        let options = DevnetOptions::new(Path::new("superblock"), directory.path(), history, 30);
        let mut devnet = Devnet::prepare(&options, &Interrupt::default()).unwrap();
        let links = NodeLinks::start(&scenario, &mut devnet).unwrap();
        assert!(links.proxies.len() <= 5 * 30, "{}", links.proxies.len());
        let describe_link =
            |[source, target]: [usize; 2]| (target, source == target, source <= 2, [2, 3].contains(&source));
        for (source, node) in devnet.nodes.iter().enumerate() {
            for (target, address) in node.network.as_ref().unwrap().peers.iter().enumerate() {
                let (pair, _) = links.proxies.values().find(|(_, proxy)| proxy.peer() == address).unwrap();
                assert_eq!(describe_link(*pair), describe_link([source, target]));
            }
        }
    }
}
