//! A loopback TCP proxy that puts a [`Link`] between two processes.

use std::{io, net::Ipv4Addr, pin::pin, time::Duration};

use superblock_wire::PeerAddress;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
    task::{JoinHandle, JoinSet},
};

use super::Link;

/// Forwards connections to one peer. Dropping it closes them.
#[derive(Debug)]
pub struct LinkProxy {
    peer: PeerAddress,
    is_blocked: watch::Sender<bool>,
    task: JoinHandle<()>,
}

impl LinkProxy {
    /// Listens on a free loopback port and forwards as [`Link::connect`] does.
    pub async fn start(target: PeerAddress, link: Link, extra_delay: Duration) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let peer = PeerAddress {
            signing_key: target.signing_key,
            ..PeerAddress::new(target.key, listener.local_addr()?)
        };
        let (is_blocked, receiver) = watch::channel(false);
        let task = tokio::spawn(async move {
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
        Ok(Self { peer, is_blocked, task })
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

impl Drop for LinkProxy {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn forward_connection(
    mut stream: TcpStream,
    target: PeerAddress,
    link: Link,
    extra_delay: Duration,
) -> io::Result<(u64, u64)> {
    stream.set_nodelay(true)?;
    copy_bidirectional(&mut stream, &mut link.connect(target.connect_tcp(), extra_delay).await?).await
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
    use superblock_wire::KeyPair;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        time::timeout,
    };

    use super::*;
    use crate::link::LinkProfile;

    #[tokio::test]
    async fn blocked_proxy_holds_data_until_it_is_unblocked() -> io::Result<()> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let target = PeerAddress::new(KeyPair::generate().public_key(), listener.local_addr()?);
        let proxy = LinkProxy::start(target, Link::new(LinkProfile::default(), 1), Duration::ZERO).await?;
        let mut client = proxy.peer().connect_tcp().await?;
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
