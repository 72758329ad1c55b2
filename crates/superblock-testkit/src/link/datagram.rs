//! A socket whose datagrams pass through a [`Link`].

use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use superblock_client::DatagramSocket;
use superblock_wire::PeerAddress;
use tokio::time::{Instant, Sleep, sleep};

use super::{GetExtraDelay, Link};

/// The most datagrams in flight. More wait in the inner socket, which drops them when it is full.
const QUEUE_LENGTH_LIMIT: usize = 1024;

/// Loses datagrams in both directions, and delays and throttles the received ones.
pub(super) struct ShapedSocket {
    inner: Box<dyn DatagramSocket>,
    link: Link,
    get_extra_delay: GetExtraDelay,
    /// The extra delays that are not zero, by the address that was sent to.
    extra_delays: Vec<(SocketAddr, Duration)>,
    /// Datagrams in flight, in order of their arrival time.
    datagrams: VecDeque<(Instant, SocketAddr, Vec<u8>)>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl ShapedSocket {
    pub(super) fn new(inner: Box<dyn DatagramSocket>, link: Link, get_extra_delay: GetExtraDelay) -> Self {
        Self {
            inner,
            link,
            get_extra_delay,
            extra_delays: Vec::new(),
            datagrams: VecDeque::new(),
            timer: None,
        }
    }

    fn transmit_datagram(&mut self, source: SocketAddr, datagram: Vec<u8>) {
        let extra_delay = self.extra_delays.iter().find(|(address, _)| *address == source);
        let delay =
            self.link.draw_delay(0, Duration::ZERO) + extra_delay.map_or(Duration::ZERO, |entry| entry.1);
        let arrival_time = self.link.occupy_link(datagram.len()) + delay;
        let index = self.datagrams.partition_point(|(time, ..)| *time <= arrival_time);
        self.datagrams.insert(index, (arrival_time, source, datagram));
    }
}

impl DatagramSocket for ShapedSocket {
    fn send_datagram(&mut self, peer: &PeerAddress, datagram: &[u8]) -> io::Result<()> {
        if self.link.profile.blocks_udp || self.link.draw_loss() {
            return Ok(());
        }
        let entry = peer.to_socket_address().map(|address| (address, (self.get_extra_delay)(peer)));
        let new_entry = entry.filter(|entry| !entry.1.is_zero() && !self.extra_delays.contains(entry));
        self.extra_delays.extend(new_entry);
        self.inner.send_datagram(peer, datagram)
    }

    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        while self.datagrams.len() < QUEUE_LENGTH_LIMIT
            && let Poll::Ready((source, datagram)) = self.inner.poll_datagram(context)
        {
            if !self.link.draw_loss() {
                self.transmit_datagram(source, datagram);
            }
        }
        let Some(&(arrival_time, ..)) = self.datagrams.front() else { return Poll::Pending };
        if arrival_time > Instant::now() {
            let timer = self.timer.get_or_insert_with(|| Box::pin(sleep(Duration::ZERO)));
            if timer.deadline() != arrival_time {
                timer.as_mut().reset(arrival_time);
            }
            ready!(timer.as_mut().poll(context));
        }
        self.datagrams
            .pop_front()
            .map_or(Poll::Pending, |(_, source, datagram)| Poll::Ready((source, datagram)))
    }
}

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, sync::Arc};

    use superblock_wire::PublicKey;
    use tokio::time::timeout;

    use super::*;

    /// Returns each datagram to its sender.
    #[derive(Default)]
    struct EchoSocket(VecDeque<(SocketAddr, Vec<u8>)>);

    impl DatagramSocket for EchoSocket {
        fn send_datagram(&mut self, peer: &PeerAddress, datagram: &[u8]) -> io::Result<()> {
            self.0.push_back((peer.to_socket_address().unwrap(), datagram.to_vec()));
            Ok(())
        }

        fn poll_datagram(&mut self, _: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
            self.0.pop_front().map_or(Poll::Pending, Poll::Ready)
        }
    }

    /// Sends 500 bytes to each of `ports`, and returns each reply's port and virtual delay in milliseconds.
    /// Port 2 has an extra delay of 50 ms.
    async fn exchange_datagrams(profile: &str, ports: &[u16]) -> Vec<(u16, u128)> {
        let link = Link::new(toml::from_str(profile).unwrap(), 1);
        let get_extra_delay = |peer: &PeerAddress| Duration::from_millis(50) * u32::from(peer.port == 2);
        let mut socket = ShapedSocket::new(Box::<EchoSocket>::default(), link, Arc::new(get_extra_delay));
        let (start, mut replies) = (Instant::now(), Vec::new());
        for port in ports {
            let peer = PeerAddress::new(PublicKey([0; 32]), ([127, 0, 0, 1], *port).into());
            socket.send_datagram(&peer, &[0; 500]).unwrap();
        }
        let limit = Duration::from_secs(60);
        while let Ok((source, _)) = timeout(limit, poll_fn(|context| socket.poll_datagram(context))).await {
            replies.push((source.port(), start.elapsed().as_millis()));
        }
        replies
    }

    #[tokio::test(start_paused = true)]
    async fn replies_arrive_after_their_transmission_and_round_trip() {
        let replies = exchange_datagrams("round_trip = '100ms'\nkilobits_per_second = 400", &[2, 1, 1]).await;
        assert_eq!(replies, [(1, 120), (1, 130), (2, 160)]);
    }

    #[tokio::test(start_paused = true)]
    async fn loss_applies_in_both_directions() {
        let reply_count = exchange_datagrams("loss = 0.5", &[1; 1000]).await.len();
        assert!((200..300).contains(&reply_count), "{reply_count}");
        assert_eq!(exchange_datagrams("blocks_udp = true", &[1]).await, []);
    }
}
