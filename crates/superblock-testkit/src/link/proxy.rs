//! A loopback TCP and UDP proxy that puts a [`Link`] between two processes.

use std::{io, pin::pin, sync::Arc, time::Duration};

use superblock_net::dial::connect_tcp;
use superblock_wire::{PeerAddress, datagram::MAXIMUM_DATAGRAM_SIZE};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream, UdpSocket},
    sync::watch,
    task::JoinSet,
};

use super::{DatagramForwarder, Link, UdpSockets, datagram::ShapedSocket};
use crate::port::ReservedPort;

/// Forwards connections and datagrams to one peer. Dropping it closes them.
#[derive(Debug)]
pub struct LinkProxy {
    peer: PeerAddress,
    is_blocked: watch::Sender<bool>,
    _tasks: JoinSet<()>,
}

impl LinkProxy {
    /// Listens on a free loopback port and forwards as [`Link::connect`] does.
    pub async fn start(target: PeerAddress, link: Link, extra_delay: Duration) -> io::Result<Self> {
        let port = ReservedPort::reserve()?;
        let (listener, socket) =
            (TcpListener::bind(port.address()).await?, UdpSocket::bind(port.address()).await?);
        let peer = PeerAddress {
            signing_key: target.signing_key,
            ..PeerAddress::new(target.key, listener.local_addr()?)
        };
        let (is_blocked, receiver) = watch::channel(false);
        let mut tasks = JoinSet::from_iter([forward_datagrams(
            socket,
            target.clone(),
            link.clone(),
            extra_delay,
            receiver.clone(),
        )]);
        tasks.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                while connections.try_join_next().is_some() {}
                match listener.accept().await {
                    Ok((stream, _)) => {
                        let forwarding =
                            forward_connection(stream, target.clone(), link.clone(), extra_delay);
                        connections.spawn(poll_while_unblocked(forwarding, receiver.clone()));
                    }
                    Err(error) => {
                        tracing::warn!("the proxy for {target} cannot accept a connection: {error}")
                    }
                }
            }
        });
        Ok(Self { peer, is_blocked, _tasks: tasks })
    }

    /// Returns the target's key with the proxy's socket address.
    pub fn peer(&self) -> &PeerAddress {
        &self.peer
    }

    /// While blocked, no data and no close passes in either direction, as in a partition.
    pub fn set_blocked(&self, is_blocked: bool) {
        self.is_blocked.send_replace(is_blocked);
    }
}

async fn forward_datagrams(
    socket: UdpSocket,
    target: PeerAddress,
    link: Link,
    extra_delay: Duration,
    is_blocked: watch::Receiver<bool>,
) {
    let (socket, mut buffer) = (Arc::new(socket), [0; MAXIMUM_DATAGRAM_SIZE]);
    let mut forwarder = DatagramForwarder::new(socket.clone(), target, is_blocked.clone());
    loop {
        if let Ok((length, sender)) = socket.recv_from(&mut buffer).await
            && !*is_blocked.borrow()
        {
            forwarder.forward_datagram(sender, &buffer[..length], || {
                let inner = Box::<UdpSockets>::default();
                Box::new(ShapedSocket::new(inner, link.clone(), Arc::new(move |_| extra_delay)))
            });
        }
    }
}

async fn forward_connection(
    mut stream: TcpStream,
    target: PeerAddress,
    link: Link,
    extra_delay: Duration,
) -> io::Result<(u64, u64)> {
    stream.set_nodelay(true)?;
    copy_bidirectional(&mut stream, &mut link.connect(connect_tcp(&target), extra_delay).await?).await
}

async fn poll_while_unblocked(future: impl Future, mut is_blocked: watch::Receiver<bool>) {
    let mut future = pin!(future);
    while is_blocked.wait_for(|is_blocked| !is_blocked).await.is_ok() {
        tokio::select! {
            biased;
            _ = is_blocked.changed() => {}
            _ = &mut future => return,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use superblock_wire::KeyPair;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        time::timeout,
    };

    use super::*;
    use crate::link::LinkProfile;

    #[tokio::test]
    async fn blocked_proxy_forwards_no_datagram() -> io::Result<()> {
        let bind_socket = || UdpSocket::bind((Ipv4Addr::LOCALHOST, 0));
        let (client, server, mut buffer) = (bind_socket().await?, bind_socket().await?, [0]);
        let target = PeerAddress::new(KeyPair::generate().public_key(), server.local_addr()?);
        let proxy = LinkProxy::start(target, Link::new(LinkProfile::default(), 1), Duration::ZERO).await?;
        client.connect(proxy.peer().to_socket_address().unwrap()).await?;
        client.send(&[7]).await?;
        let (_, sender) = server.recv_from(&mut buffer).await?;
        server.send_to(&[buffer[0] + 1], sender).await?;
        client.recv(&mut buffer).await?;
        assert_eq!(buffer, [8]);
        proxy.set_blocked(true);
        client.send(&[9]).await?;
        server.send_to(&[9], sender).await?;
        for socket in [client, server].each_ref() {
            assert!(timeout(Duration::from_millis(100), socket.recv(&mut buffer)).await.is_err());
        }
        Ok(())
    }

    #[tokio::test]
    async fn each_sender_gets_its_own_reply() -> io::Result<()> {
        let bind_socket = || UdpSocket::bind((Ipv4Addr::LOCALHOST, 0));
        let (clients, server) = ([bind_socket().await?, bind_socket().await?], bind_socket().await?);
        let target = PeerAddress::new(KeyPair::generate().public_key(), server.local_addr()?);
        let proxy = LinkProxy::start(target, Link::new(LinkProfile::default(), 1), Duration::ZERO).await?;
        let (mut requests, mut buffer) = (Vec::new(), [0]);
        for (client, value) in clients.iter().zip(0..) {
            client.send_to(&[value], proxy.peer().to_socket_address().unwrap()).await?;
            requests.push((server.recv_from(&mut buffer).await?.1, buffer));
        }
        for ((client, (sender, request)), value) in clients.iter().zip(requests).zip(0..) {
            server.send_to(&request, sender).await?;
            timeout(Duration::from_secs(30), client.recv(&mut buffer)).await??;
            assert_eq!(buffer, [value]);
        }
        Ok(())
    }

    #[tokio::test]
    async fn blocked_proxy_holds_data_until_it_is_unblocked() -> io::Result<()> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let target = PeerAddress::new(KeyPair::generate().public_key(), listener.local_addr()?);
        let proxy = LinkProxy::start(target, Link::new(LinkProfile::default(), 1), Duration::ZERO).await?;
        let mut client = connect_tcp(proxy.peer()).await?;
        let (mut server, _) = listener.accept().await?;
        proxy.set_blocked(true);
        client.write_u8(7).await?;
        assert!(timeout(Duration::from_millis(100), server.read_u8()).await.is_err());
        proxy.set_blocked(false);
        assert_eq!(server.read_u8().await?, 7);
        server.write_u8(8).await?;
        assert_eq!(client.read_u8().await?, 8);
        Ok(())
    }
}
