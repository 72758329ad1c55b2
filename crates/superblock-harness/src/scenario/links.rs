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

/// One proxy for each node and each address that it has.
pub(super) struct NodeLinks {
    /// By the indexes of the dialing and the listening node.
    proxies: HashMap<[usize; 2], LinkProxy>,
    /// Not the clients' runtime, whose backlog would otherwise delay the traffic between nodes.
    runtime: Runtime,
}

impl NodeLinks {
    /// Replaces the addresses that the stopped nodes have of each other, if `scenario` shapes or blocks any link.
    pub(super) fn start(scenario: &Scenario, devnet: &mut Devnet) -> anyhow::Result<Self> {
        let mut links = Self { proxies: HashMap::new(), runtime: Runtime::new()? };
        let mut actions = scenario.events.iter().map(|event| &event.get_ref().action);
        let is_blocking =
            |action: &Action| matches!(action, Action::Partition { .. } | Action::CutOff { .. });
        if scenario.nodes.link == LinkProfile::default() && !actions.any(is_blocking) {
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
                let proxy = match links.proxies.entry([source, target]) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) => {
                        let link = Link::new(scenario.nodes.link, seed);
                        entry.insert(links.runtime.block_on(LinkProxy::start(
                            address.clone(),
                            link,
                            Duration::ZERO,
                        ))?)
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
        self.proxies.iter().for_each(|(nodes, proxy)| proxy.set_blocked(is_blocked(*nodes)));
    }
}
