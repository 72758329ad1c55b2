//! UDP sockets that any number of clients share, so that a backlog needs no descriptors or ports.

use std::{
    collections::VecDeque,
    io::{self, IoSliceMut},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    sync::Arc,
    task::{Context, Poll, Waker},
};

use foldhash::HashMap;
use parking_lot::Mutex;
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use superblock_client::DatagramSocket;
use superblock_wire::{PeerAddress, datagram::read_session};
use tokio::{io::Interest, task::JoinSet};

/// The operating system lowers this to its own maximum (`net.core.rmem_max` on Linux).
const SOCKET_BUFFER_BYTES: usize = 16 << 20;
/// Holds the datagrams that receive offload has merged.
const READ_BUFFER_BYTES: usize = 64 << 10;
/// The most unread datagrams of one client. More are dropped, as by a socket of its own.
const INBOX_LENGTH_LIMIT: usize = 256;

/// The unread datagrams of one client.
#[derive(Default)]
struct Inbox {
    datagrams: VecDeque<(SocketAddr, Vec<u8>)>,
    waker: Option<Waker>,
}

/// By session. Clients that drew the same session each get every datagram, and authenticate it.
type Inboxes = Arc<Mutex<HashMap<u32, Vec<Arc<Mutex<Inbox>>>>>>;

/// One socket for each address family that the machine has.
pub(super) struct SharedSocket {
    /// IPv4, then IPv6.
    sockets: [io::Result<(UdpSocket, Arc<UdpSocketState>)>; 2],
    inboxes: Inboxes,
    _readers: JoinSet<io::Result<()>>,
}

impl SharedSocket {
    /// Binds the sockets, and reads them on the current runtime. Fails only if neither family works.
    pub(super) fn bind() -> io::Result<Self> {
        let (inboxes, mut readers) = (Inboxes::default(), JoinSet::new());
        let bind_family = |address: IpAddr| {
            let socket = UdpSocket::bind((address, 0))?;
            let state = Arc::new(UdpSocketState::new((&socket).into())?);
            state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
            state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
            let reader = tokio::net::UdpSocket::from_std(socket.try_clone()?)?;
            readers.spawn(read_datagrams(reader, state.clone(), inboxes.clone()));
            Ok((socket, state))
        };
        match [Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()].map(bind_family) {
            [Err(error), Err(_)] => Err(error),
            sockets => Ok(Self { sockets, inboxes, _readers: readers }),
        }
    }

    /// Returns the socket of one client, which receives the replies to the sessions that it sends.
    /// Its IPv4 datagrams have the local address `source`.
    pub(super) fn create_client_socket(self: &Arc<Self>, source: Option<Ipv4Addr>) -> ClientSocket {
        ClientSocket { shared: self.clone(), source, inbox: Arc::default(), sessions: Vec::new() }
    }
}

async fn read_datagrams(
    socket: tokio::net::UdpSocket,
    state: Arc<UdpSocketState>,
    inboxes: Inboxes,
) -> io::Result<()> {
    let mut buffers: [_; BATCH_SIZE] = std::array::from_fn(|_| vec![0; READ_BUFFER_BYTES]);
    let mut metadata = [RecvMeta::default(); BATCH_SIZE];
    loop {
        let read_batch = || {
            let mut slices = buffers.each_mut().map(|buffer| IoSliceMut::new(buffer));
            state.recv((&socket).into(), &mut slices, &mut metadata)
        };
        // Windows reports a closed port as an error of the next read.
        let count = socket.async_io(Interest::READABLE, read_batch).await.unwrap_or(0);
        let inboxes = inboxes.lock();
        for (buffer, metadata) in buffers.iter().zip(&metadata).take(count) {
            for datagram in buffer[..metadata.len].chunks(metadata.stride.max(1)) {
                for inbox in
                    read_session(datagram).and_then(|session| inboxes.get(&session)).into_iter().flatten()
                {
                    let mut inbox = inbox.lock();
                    if inbox.datagrams.len() < INBOX_LENGTH_LIMIT {
                        inbox.datagrams.push_back((metadata.addr, datagram.to_vec()));
                    }
                    inbox.waker.take().into_iter().for_each(Waker::wake);
                }
            }
        }
    }
}

/// One client's share of a [`SharedSocket`].
pub(super) struct ClientSocket {
    shared: Arc<SharedSocket>,
    source: Option<Ipv4Addr>,
    inbox: Arc<Mutex<Inbox>>,
    sessions: Vec<u32>,
}

impl DatagramSocket for ClientSocket {
    fn send_datagram(&mut self, peer: &PeerAddress, datagram: &[u8]) -> io::Result<()> {
        if let Some(session) = read_session(datagram).filter(|session| !self.sessions.contains(session)) {
            self.sessions.push(session);
            self.shared.inboxes.lock().entry(session).or_default().push(self.inbox.clone());
        }
        let address = peer.to_socket_address().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let (socket, state) =
            self.shared.sockets[usize::from(address.is_ipv6())].as_ref().map_err(io::Error::kind)?;
        let src_ip = self.source.filter(|_| address.is_ipv4()).map(IpAddr::V4);
        let transmit =
            Transmit { destination: address, ecn: None, contents: datagram, segment_size: None, src_ip };
        match state.try_send(socket.into(), &transmit) {
            // A full buffer loses the datagram, as a congested link does.
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
            _ => Ok(()),
        }
    }

    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        let mut inbox = self.inbox.lock();
        let datagram = inbox.datagrams.pop_front();
        if datagram.is_none() {
            inbox.waker.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        }
        datagram.map_or(Poll::Pending, Poll::Ready)
    }
}

impl Drop for ClientSocket {
    fn drop(&mut self) {
        let mut inboxes = self.shared.inboxes.lock();
        for session in &self.sessions {
            let entry = inboxes.entry(*session).or_default();
            entry.retain(|inbox| !Arc::ptr_eq(inbox, &self.inbox));
            if entry.is_empty() {
                inboxes.remove(session);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use superblock_wire::{
        PublicKey,
        datagram::{DatagramReply, Tag},
    };

    use super::*;

    #[tokio::test]
    async fn each_client_receives_the_datagrams_of_its_session() -> io::Result<()> {
        let (shared, server) = (Arc::new(SharedSocket::bind()?), UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?);
        let peer = PeerAddress::new(PublicKey([0; 32]), server.local_addr()?);
        let encode_reply = |session| DatagramReply::Unavailable { tag: Tag { session, request: 0 } }.encode();
        let mut clients = [1, 2, 2].map(|session| (session, shared.create_client_socket(None)));
        for (session, client) in &mut clients {
            client.send_datagram(&peer, &encode_reply(*session))?;
        }
        let (_, source) = server.recv_from(&mut [0; 64])?;
        for session in [3, 2, 1] {
            server.send_to(&encode_reply(session), source)?;
        }
        for (session, mut client) in clients {
            let received = poll_fn(|context| client.poll_datagram(context)).await;
            assert_eq!(received, (server.local_addr()?, encode_reply(session)));
        }
        assert!(shared.inboxes.lock().is_empty());
        Ok(())
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn datagrams_have_the_source_address_of_their_client() -> io::Result<()> {
        let (shared, server) = (Arc::new(SharedSocket::bind()?), UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?);
        let peer = PeerAddress::new(PublicKey([0; 32]), server.local_addr()?);
        for source in [Ipv4Addr::new(127, 1, 2, 3), Ipv4Addr::new(127, 4, 5, 6)] {
            shared.create_client_socket(Some(source)).send_datagram(&peer, &[0])?;
            assert_eq!(server.recv_from(&mut [0; 64])?.1.ip(), source);
        }
        Ok(())
    }
}
