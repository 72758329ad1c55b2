//! Floods of the transaction pools of a scenario's own nodes.

use std::{collections::HashMap, convert::Infallible, io, net::Ipv4Addr, time::Duration};

use serde::Deserialize;
use superblock_chain::{
    Hash, Transaction,
    payload::{MAXIMUM_PAYLOAD_BYTES, MAXIMUM_TRANSACTION_BYTES},
};
use superblock_net::{
    dial,
    transport::{self, ByteCounter},
};
use superblock_node::peer::{
    link::Link,
    protocol::{Announcement, Hello, MAXIMUM_BATCH_LENGTH, Message, PeerRequest, PeerResponse},
};
use superblock_wire::{PeerAddress, Request, encode, message::MAXIMUM_MESSAGE_BYTES};
use tokio::{
    net::TcpStream,
    runtime::Runtime,
    time::{Interval, MissedTickBehavior, interval, sleep},
};

use crate::load::check_range;

/// Below a node's limit on the requests of one connection.
const WALLET_BATCH_LENGTH: usize = 256;
const RECONNECT_DELAY: Duration = Duration::from_secs(1);

/// The protocol that a flood uses.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FloodSender {
    /// It offers transactions as a wallet does.
    Wallet,
    /// It joins the peer network, and states the lowest rank for every transaction.
    UnlistedNode,
}

/// The settings of a flood of transactions.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PoolFlood {
    /// The indexes of the flooded nodes; by default every honest node.
    pub nodes: Option<Vec<usize>>,
    /// The protocol.
    pub sender: FloodSender,
    /// The most transactions per second to each node, from all addresses together.
    pub rate: f64,
    /// The size of each transaction.
    pub transaction_bytes: usize,
    /// The number of source addresses in 127.0.0.0/8.
    pub address_count: u8,
    /// The number of /16 prefixes over which they are spread.
    pub prefix_count: u8,
}

impl Default for PoolFlood {
    fn default() -> Self {
        Self {
            nodes: None,
            sender: FloodSender::Wallet,
            rate: 2000.0,
            transaction_bytes: 256,
            address_count: 1,
            prefix_count: 1,
        }
    }
}

impl PoolFlood {
    pub(super) fn check_settings(&self) -> anyhow::Result<()> {
        check_range("rate", self.rate, 1.0..=100_000.0)?;
        check_range("transaction_bytes", self.transaction_bytes, 8..=MAXIMUM_TRANSACTION_BYTES)?;
        check_range("address_count", self.address_count, 1..=250)?;
        check_range("prefix_count", self.prefix_count, 1..=self.address_count)
    }

    /// Floods `targets` until the returned runtime is dropped. On the clients' runtime, the senders would
    /// delay the measured syncs. `genesis` announces the genesis block.
    pub(super) fn start_senders(
        &self,
        targets: &[PeerAddress],
        genesis: &Announcement,
    ) -> io::Result<Runtime> {
        let runtime = Runtime::new()?;
        let rate = self.rate / f64::from(self.address_count);
        let batch_length = (rate.ceil() as usize).min(match self.sender {
            FloodSender::Wallet => WALLET_BATCH_LENGTH,
            FloodSender::UnlistedNode => {
                MAXIMUM_BATCH_LENGTH.min(MAXIMUM_PAYLOAD_BYTES / self.transaction_bytes)
            }
        });
        for target in targets {
            for index in 0..self.address_count {
                let source = FloodSource {
                    ip_address: Ipv4Addr::new(127, 1 + index % self.prefix_count, 0, 1 + index),
                    target: target.clone(),
                    genesis: genesis.clone(),
                    transaction_bytes: self.transaction_bytes,
                    batch_length,
                };
                runtime.spawn(
                    source.keep_sending(self.sender, Duration::from_secs_f64(batch_length as f64 / rate)),
                );
            }
        }
        Ok(runtime)
    }
}

pub(super) fn create_random_transaction(byte_count: usize) -> Transaction {
    let mut bytes = vec![0; byte_count];
    rand::fill(&mut bytes[..]);
    Transaction(bytes)
}

pub(super) async fn connect_from(source: Ipv4Addr, target: &PeerAddress) -> io::Result<TcpStream> {
    let socket_address = target.to_socket_address().expect("a devnet lists IP addresses");
    dial::connect_first(&[socket_address], |socket| socket.bind((source, 0).into())).await
}

/// One address that floods one node.
struct FloodSource {
    ip_address: Ipv4Addr,
    target: PeerAddress,
    genesis: Announcement,
    transaction_bytes: usize,
    batch_length: usize,
}

impl FloodSource {
    async fn keep_sending(self, sender: FloodSender, batch_interval: Duration) {
        let mut ticks = interval(batch_interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            sleep(RECONNECT_DELAY.mul_f64(rand::random())).await;
            let Err(error) = match sender {
                FloodSender::Wallet => self.offer_batches(&mut ticks).await,
                FloodSender::UnlistedNode => self.relay_batches(&mut ticks).await,
            };
            tracing::debug!("a connection of the flood ended: {error:#}");
        }
    }

    async fn wait_for_batch(&self, ticks: &mut Interval) -> Vec<Transaction> {
        ticks.tick().await;
        (0..self.batch_length).map(|_| create_random_transaction(self.transaction_bytes)).collect()
    }

    async fn offer_batches(&self, ticks: &mut Interval) -> anyhow::Result<Infallible> {
        let (claim_request, limit) = (encode(&Request::Claim), MAXIMUM_MESSAGE_BYTES);
        loop {
            let batch = self.wait_for_batch(ticks).await.into_iter();
            let messages = Vec::from_iter(
                batch.flat_map(|transaction| [encode(&Request::OfferTransaction), transaction.0]),
            );
            let (stream, genesis_hash) =
                (connect_from(self.ip_address, &self.target).await?, &self.genesis.tip.hash);
            let (mut connection, _) = transport::connect(
                stream,
                genesis_hash,
                &self.target.key,
                &claim_request,
                limit,
                ByteCounter::default(),
            )
            .await?;
            connection.writer.write_messages(&messages).await?;
            for _ in 0..self.batch_length {
                connection.reader.read_message(limit).await?;
            }
        }
    }

    async fn relay_batches(&self, ticks: &mut Interval) -> anyhow::Result<Infallible> {
        let (mut link, _) =
            Link::connect(&self.target, Some(self.ip_address.into()), &self.genesis.tip.hash).await?;
        link.exchange_hello(Hello {
            advertised_address: None,
            addresses: Vec::new(),
            announcement: self.genesis.clone(),
        })
        .await?;
        let mut batch: HashMap<Hash, Transaction> = HashMap::new();
        loop {
            let reply = match link.reader.read_message().await? {
                Message::Request(PeerRequest::TransactionIds(sequence)) => {
                    let transactions = self.wait_for_batch(ticks).await.into_iter();
                    batch = transactions.map(|transaction| (transaction.compute_id(), transaction)).collect();
                    Message::Response(PeerResponse::TransactionIds(
                        (sequence + 1..).zip(batch.keys().copied()).collect(),
                    ))
                }
                Message::Request(PeerRequest::Transactions(ids)) => {
                    let transactions = ids.iter().filter_map(|id| batch.remove(id)).collect();
                    Message::Response(PeerResponse::Transactions { id_count: ids.len(), transactions })
                }
                Message::Request(_) => Message::Response(PeerResponse::Unavailable),
                _ => Message::PoolSequence(u64::MAX),
            };
            link.writer.write_message(&reply).await?;
        }
    }
}
