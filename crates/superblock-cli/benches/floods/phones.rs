//! New wallets on emulated 100 ms links, each with a source address of the caller's choice.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use superblock_chain::{Hash, Work};
use superblock_client::{Client, ClientOptions, DatagramSocket, Environment, SyncOptions};
use superblock_harness::request_flood::connect_from;
use superblock_testkit::{
    link::{Link, LinkProfile},
    percentile::compute_percentiles,
};
use superblock_wire::{NetworkFile, PeerAddress, datagram::LARGE_DATAGRAM_SIZE};
use tokio::{io::ReadBuf, net::UdpSocket, task::JoinSet, time::sleep_until};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);

struct BoundSocket {
    sender: std::net::UdpSocket,
    receiver: UdpSocket,
}

impl BoundSocket {
    fn bind(source: SocketAddr) -> io::Result<Self> {
        let sender = std::net::UdpSocket::bind(source)?;
        sender.set_nonblocking(true)?;
        Ok(Self { receiver: UdpSocket::from_std(sender.try_clone()?)?, sender })
    }
}

fn get_destination(peer: &PeerAddress) -> SocketAddr {
    peer.to_socket_address().expect("a devnet's nodes have IP addresses")
}

impl DatagramSocket for BoundSocket {
    fn send_datagram(&mut self, peer: &PeerAddress, datagram: &[u8]) -> io::Result<()> {
        self.sender.send_to(datagram, get_destination(peer)).map(drop)
    }

    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        let mut bytes = [0; LARGE_DATAGRAM_SIZE];
        let mut buffer = ReadBuf::new(&mut bytes);
        let source = ready!(self.receiver.poll_recv_from(context, &mut buffer));
        Poll::Ready((source.expect("an unconnected socket reports no error"), buffer.filled().to_vec()))
    }
}

fn create_environment(source: SocketAddr) -> Environment {
    let direct = Environment {
        dialer: Some(Arc::new(move |peer| {
            let connection = connect_from(source, get_destination(peer));
            Box::pin(async move { Ok(Box::new(connection.await?) as _) })
        })),
        datagram_socket: Some(Arc::new(move || Box::new(BoundSocket::bind(source).expect("a port is free")))),
        ..Environment::default()
    };
    let profile = LinkProfile { round_trip: Duration::from_millis(100), ..LinkProfile::default() };
    Link::new(profile, 0).create_environment(&direct, |_| Duration::ZERO)
}

#[derive(Clone, Copy)]
pub enum Call {
    Sync,
    Confirm,
    Send,
}

#[derive(PartialEq)]
enum Outcome {
    Success,
    /// The sync refused to decide, or the payment was not proven or not accepted.
    Failure,
    /// The phone adopted the lighter fork.
    WrongTip,
}

pub struct CallSummary {
    /// Over all calls, whatever their outcome.
    pub p99_seconds: f64,
    pub failure_count: usize,
    pub wrong_tip_count: usize,
}

#[derive(Clone)]
pub struct Phones {
    /// Its first peer is the only honest one.
    pub network: NetworkFile,
    /// More than any hostile tip has.
    pub minimum_work: Work,
    /// Transactions that only the honest chain has.
    pub payment_ids: Vec<Hash>,
}

impl Phones {
    async fn run_call(&self, call: Call, source: Ipv4Addr) -> anyhow::Result<Outcome> {
        let environment = create_environment((source, 0).into());
        let peers = if matches!(call, Call::Send) { self.network.peers[..1].to_vec() } else { Vec::new() };
        // Each phone draws the honest peer.
        let peer_count = self.network.peers.len().max(SyncOptions::default().peer_count);
        let sync = SyncOptions { peer_count, ..Default::default() };
        let client = Client::new(
            self.network.clone(),
            None,
            ClientOptions { environment, peers, sync, ..Default::default() },
        )?;
        let (sync, is_complete) = match call {
            Call::Sync => (client.sync(CALL_TIMEOUT).await?, true),
            Call::Confirm => {
                let id = self.payment_ids[rand::random_range(0..self.payment_ids.len())];
                let report = client.confirm(id, CALL_TIMEOUT).await?;
                (report.sync, report.confirmation.is_some())
            }
            Call::Send => {
                let report = client.send(&rand::random::<[u8; 32]>(), CALL_TIMEOUT).await?;
                return Ok(if report.accepted_peer_count == 1 { Outcome::Success } else { Outcome::Failure });
            }
        };
        Ok(match sync.result {
            Ok(chain) if chain.tip.work < self.minimum_work => Outcome::WrongTip,
            Ok(_) if is_complete => Outcome::Success,
            _ => Outcome::Failure,
        })
    }

    /// Starts `count` calls evenly over `duration`, from `source` or else each from its own address.
    pub async fn measure_calls(
        &self,
        call: Call,
        count: u32,
        duration: Duration,
        source: Option<Ipv4Addr>,
    ) -> CallSummary {
        let (phones, first_time) = (Arc::new(self.clone()), Instant::now());
        let run_phone = |index| {
            let (phones, start_time) = (phones.clone(), first_time + duration * index / count);
            let draw_source =
                || Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + rand::random_range(1..1 << 23));
            async move {
                sleep_until(start_time.into()).await;
                let outcome = phones.run_call(call, source.unwrap_or_else(draw_source)).await;
                (outcome.unwrap_or(Outcome::Failure), start_time.elapsed().as_secs_f64())
            }
        };
        let (outcomes, seconds): (Vec<_>, Vec<_>) =
            JoinSet::from_iter((0..count).map(run_phone)).join_all().await.into_iter().unzip();
        let count_outcomes = |expected| outcomes.iter().filter(|outcome| **outcome == expected).count();
        CallSummary {
            p99_seconds: compute_percentiles(seconds, [99])[0],
            failure_count: count_outcomes(Outcome::Failure),
            wrong_tip_count: count_outcomes(Outcome::WrongTip),
        }
    }
}
