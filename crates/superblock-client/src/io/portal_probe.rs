//! Tells a captive portal from a hostile peer: only the portal also answers for the other peers.

use std::{convert::Infallible, future::pending, time::Duration};

use superblock_client_core::{Allowance, Traffic, sync::Endpoint, wallet::Session as _};
use superblock_net::transport;
use superblock_wire::{Request, encode};
use tokio::time::timeout;

use super::{diagnosis::Contact, dial, session::Session};

/// A portal is on the local network.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const MAXIMUM_CLAIM_BYTES: usize = 1024;

impl Session {
    /// Connects to one further peer at a time while most contacted peers have given a foreign reply and none has
    /// answered. A hostile peer therefore costs the honest ones at most one connection.
    pub(crate) fn probe_portal(&self) -> impl Future<Output = Infallible> + use<> {
        let (monitor, environment, budget) =
            (self.create_monitor(), self.environment.clone(), self.budget.clone());
        let (genesis_hash, counter) = (self.consensus.genesis().hash, self.stream_counter.clone());
        let endpoints = (0..self.list_candidates().len()).map(|peer| Endpoint { peer, replica: 0 });
        let endpoints = endpoints.take_while(|endpoint| self.directory.find_websocket(*endpoint).is_none());
        let addresses = Vec::from_iter(endpoints.map(|endpoint| self.get_address(endpoint).clone()));
        async move {
            let mut changes = monitor.log.subscribe();
            for (peer, address) in addresses.iter().enumerate() {
                let is_contacted = changes
                    .wait_for(|log| log.is_portal_likely())
                    .await
                    .is_ok_and(|log| log.contacts.contains_key(&peer));
                if is_contacted
                    || monitor.is_portal_confirmed()
                    || !budget.deduct_traffic(Allowance::Sync, Traffic::HANDSHAKE)
                {
                    continue;
                }
                let request_claim = async {
                    let stream =
                        dial::open_stream(&environment, address, None, dial::draw_proxy_password()).await?;
                    let request = encode(&Request::Claim);
                    transport::connect(
                        stream,
                        &genesis_hash,
                        &address.key,
                        &request,
                        MAXIMUM_CLAIM_BYTES,
                        counter.clone(),
                    )
                    .await
                };
                let result = timeout(PROBE_TIMEOUT, Box::pin(request_claim)).await;
                monitor.log.send_modify(|log| match &result {
                    Ok(Ok(_)) => log.has_answer = true,
                    Ok(Err(error)) => log.record_error(peer, error),
                    Err(_) => log.record_contact(peer, Contact::Pending),
                });
            }
            pending().await
        }
    }
}
