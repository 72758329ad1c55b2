//! Forwards the datagrams of many senders to one peer, and each reply to its sender.

use std::{collections::HashMap, future::poll_fn, net::SocketAddr, sync::Arc, time::Duration};

use superblock_client::DatagramSocket;
use superblock_wire::PeerAddress;
use tokio::{
    net::UdpSocket,
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep_until},
};

/// A sender's socket is closed after this time without a datagram from it. It exceeds any reply's delay.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The most unsent datagrams of one sender. More are dropped.
const QUEUE_LENGTH_LIMIT: usize = 1024;

/// Gives each sender a socket of its own, as a NAT does. Dropping it closes them.
pub(crate) struct DatagramForwarder {
    /// The socket on which the senders' datagrams arrive.
    socket: Arc<UdpSocket>,
    target: PeerAddress,
    /// While it is true, replies are dropped.
    is_blocked: watch::Receiver<bool>,
    queues: HashMap<SocketAddr, mpsc::Sender<Vec<u8>>>,
    tasks: JoinSet<SocketAddr>,
}

impl DatagramForwarder {
    pub fn new(socket: Arc<UdpSocket>, target: PeerAddress, is_blocked: watch::Receiver<bool>) -> Self {
        Self { socket, target, is_blocked, queues: HashMap::new(), tasks: JoinSet::new() }
    }

    /// Sends `datagram` from the socket of `sender`, which `create_socket` returns if there is none.
    pub fn forward_datagram(
        &mut self,
        sender: SocketAddr,
        datagram: &[u8],
        create_socket: impl FnOnce() -> Box<dyn DatagramSocket>,
    ) {
        while let Some(Ok(idle_sender)) = self.tasks.try_join_next() {
            if self.queues.get(&idle_sender).is_some_and(mpsc::Sender::is_closed) {
                self.queues.remove(&idle_sender);
            }
        }
        if self.queues.get(&sender).is_none_or(mpsc::Sender::is_closed) {
            let (queue, mut datagrams) = mpsc::channel::<Vec<u8>>(QUEUE_LENGTH_LIMIT);
            self.queues.insert(sender, queue);
            let (socket, target, is_blocked) =
                (self.socket.clone(), self.target.clone(), self.is_blocked.clone());
            let (mut upstream, mut deadline) = (create_socket(), Instant::now() + IDLE_TIMEOUT);
            self.tasks.spawn(async move {
                loop {
                    tokio::select! {
                        biased;
                        Some(datagram) = datagrams.recv() => {
                            upstream.send_datagram(&target, &datagram).ok();
                            deadline = Instant::now() + IDLE_TIMEOUT;
                        }
                        (_, reply) = poll_fn(|context| upstream.poll_datagram(context)) => {
                            if !*is_blocked.borrow() {
                                socket.try_send_to(&reply, sender).ok();
                            }
                        }
                        () = sleep_until(deadline) => return sender,
                    }
                }
            });
        }
        self.queues[&sender].try_send(datagram.to_vec()).ok();
    }
}
