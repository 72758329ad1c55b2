//! The UDP socket, with batched reads and writes.

use std::{
    cell::RefCell,
    collections::HashMap,
    io::{self, IoSliceMut},
    net::{IpAddr, Ipv6Addr, SocketAddr},
    sync::{
        Once, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    task::Poll,
    time::{Duration, Instant},
};

use cpu_time::ThreadTime;
use parking_lot::Mutex;
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, SockRef, Socket, Type};
use superblock_wire::{
    Ticket,
    datagram::{
        BlockChecksum, ByteRange, MAXIMUM_DATAGRAM_SIZE, RequestFlags, Tag, TailRequest, get_segment_size,
    },
    message::ShortHash,
};
use tokio::{io::Interest, net::UdpSocket};

use super::{ServerMetrics, metrics::Event, subnets::LocalSubnets};

/// The operating system lowers this to its own maximum (`net.core.rmem_max` on Linux).
const SOCKET_RECEIVE_BYTES: usize = 4 << 20;
/// It bounds the replies that a block or another phone's reply waits behind on a full link.
const SOCKET_SEND_BYTES: usize = 128 << 10;
/// A socket that accepts nothing for this long is not limited by its link, and no longer holds up the workers.
const CONGESTION_TIMEOUT: Duration = Duration::from_millis(250);
/// The datagrams that are gathered for one system call. Whatever forwards them then wakes once for all.
const SEND_BATCH_LENGTH: usize = 256;
/// The cost of a write besides its datagrams, as a number of datagrams.
const WRITE_WEIGHT: usize = 4;
/// The kernel can deliver up to 64 KiB of one sender's datagrams as one. The excess keeps the starts
/// of the buffers in different cache sets.
const RECEIVE_BUFFER_BYTES: usize = (64 << 10) + 448;
/// The datagrams that each unresolved address gets in one [`SPARE_INTERVAL`] although its subnet socket is full.
const SPARE_DATAGRAM_COUNT: u32 = 4;
/// The default size of the kernel's neighbour table, and the time for which a resolution holds its datagrams.
const SPARE_ADDRESS_COUNT: usize = 1024;
const SPARE_INTERVAL: Duration = Duration::from_secs(3);

thread_local! {
    /// Only the pages that the kernel writes become resident.
    static RECEIVE_BUFFERS: RefCell<Vec<u8>> = RefCell::new(vec![0; BATCH_SIZE * RECEIVE_BUFFER_BYTES]);
}

/// A socket that no runtime reads yet.
pub(super) struct BoundSocket(std::net::UdpSocket, UdpSocketState);

pub(super) struct DatagramSocket {
    socket: UdpSocket,
    state: UdpSocketState,
    /// Read once, because `state` lowers its own for ever after an error that any client can cause.
    segment_limit: usize,
    unsent: Mutex<UnsentReplies>,
    local_subnets: LocalSubnets,
    /// Send the replies to unresolved addresses in `local_subnets`, for IPv4 and for IPv6.
    subnet_sockets: [OnceLock<UdpSocket>; 2],
    spare_sockets: Mutex<SpareSockets>,
    metrics: ServerMetrics,
    offload_warning: Once,
    /// Set once a large datagram has exceeded the MTU of an interface.
    has_small_mtu: AtomicBool,
}

/// Send each address's first datagrams while a subnet socket is full. A full spare socket is replaced, so only
/// `datagram_counts` bounds the memory that the kernel holds for them.
#[derive(Default)]
struct SpareSockets {
    /// For IPv4 and for IPv6.
    sockets: [Option<UdpSocket>; 2],
    datagram_counts: HashMap<IpAddr, u32>,
    interval_end_time: Option<Instant>,
}

impl SpareSockets {
    /// Counts one datagram for `ip`, unless that exceeds a limit.
    fn take_permit(&mut self, ip: IpAddr, now: Instant) -> bool {
        if self.interval_end_time < Some(now) {
            self.datagram_counts.clear();
            self.interval_end_time = Some(now + SPARE_INTERVAL);
        }
        if self.datagram_counts.len() >= SPARE_ADDRESS_COUNT && !self.datagram_counts.contains_key(&ip) {
            return false;
        }
        let count = self.datagram_counts.entry(ip).or_default();
        *count = count.saturating_add(1);
        *count <= SPARE_DATAGRAM_COUNT
    }
}

/// The next batch, and what the send buffer had no room for.
#[derive(Default)]
struct UnsentReplies {
    replies: Vec<(Vec<u8>, ReplyPath)>,
    /// The datagrams that have been added since the last write.
    new_datagram_count: usize,
    blocked_since: Option<Instant>,
    /// The moving average of the CPU time per unit of [`compute_weight`].
    unit_cost: Duration,
}

/// The two ends of a request. A client accepts a reply only from the address that it sent to, which
/// on a host with several addresses need not be the default one.
#[derive(Clone, Copy)]
pub(super) struct ReplyPath {
    pub client: SocketAddr,
    pub local_ip: Option<IpAddr>,
    pub flags: RequestFlags,
    /// Whether a listed monitor has authenticated the request.
    pub is_monitor: bool,
    /// The reply to a request that the gate has deferred.
    pub ticket: Option<Ticket>,
    /// Whether a relay's reply answers a hello, which has no cookie.
    pub is_unverified: bool,
    /// The update that leaves with a relay's reply.
    pub joint_update: Option<JointUpdate>,
    /// From a request for attestations.
    pub tail_request: Option<TailRequest>,
}

/// The data request of a [joint bundle](superblock_wire::datagram::find_joint_tail_length).
#[derive(Clone, Copy)]
pub(super) struct JointUpdate {
    pub tag: Tag,
    pub tip: ShortHash,
    pub range: ByteRange,
    pub checksum: Option<BlockChecksum>,
    /// The bytes at the end of the update that the client has.
    pub tail_length: u16,
}

impl ReplyPath {
    /// Returns 0 for an IPv4 client, and 1 for an IPv6 one.
    fn get_family_index(self) -> usize {
        self.client.ip().to_canonical().is_ipv6().into()
    }

    pub(super) fn new(client: SocketAddr, local_ip: Option<IpAddr>) -> Self {
        Self {
            client,
            local_ip,
            flags: RequestFlags::default(),
            is_monitor: false,
            ticket: None,
            is_unverified: false,
            joint_update: None,
            tail_request: None,
        }
    }
}

/// Returns the number of the concatenated `replies` to one request.
pub(super) fn count_datagrams(replies: &[u8]) -> usize {
    replies.len().div_ceil(get_segment_size(replies))
}

/// Returns the relative cost of one write of `contents`.
fn compute_weight(contents: &[u8]) -> u32 {
    (WRITE_WEIGHT + count_datagrams(contents)) as u32
}

impl BoundSocket {
    pub(super) fn bind(address: SocketAddr) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        super::send_ring::probe_io_uring();
        let socket = std::net::UdpSocket::bind(address)?;
        // Set after the bind, so that the bind still fails if any other socket has the port.
        SockRef::from(&socket).set_reuse_port(true)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_RECEIVE_BYTES)?;
        state.set_send_buffer_size((&socket).into(), SOCKET_SEND_BYTES)?;
        Ok(Self(socket, state))
    }

    /// Takes a further descriptor of a bound socket.
    pub(super) fn from_descriptor(descriptor: std::os::fd::OwnedFd) -> io::Result<Self> {
        let socket = std::net::UdpSocket::from(descriptor);
        UdpSocketState::new((&socket).into()).map(|state| Self(socket, state))
    }

    pub(super) fn clone_descriptor(&self) -> io::Result<std::os::fd::OwnedFd> {
        self.0.try_clone().map(Into::into)
    }

    /// Registers the socket with the current runtime.
    pub(super) fn register(self, metrics: ServerMetrics) -> io::Result<DatagramSocket> {
        Ok(DatagramSocket {
            socket: UdpSocket::from_std(self.0)?,
            segment_limit: self.1.max_gso_segments(),
            state: self.1,
            unsent: Mutex::default(),
            local_subnets: LocalSubnets::new(),
            subnet_sockets: Default::default(),
            spare_sockets: Mutex::default(),
            metrics,
            offload_warning: Once::new(),
            has_small_mtu: AtomicBool::new(false),
        })
    }
}

impl DatagramSocket {
    fn get_local_address(&self, path: ReplyPath) -> io::Result<SocketAddr> {
        let mut address = self.socket.local_addr()?;
        match path.local_ip {
            Some(IpAddr::V4(ip)) if address.is_ipv6() => address.set_ip(ip.to_ipv6_mapped().into()),
            Some(ip) => address.set_ip(ip),
            None => {}
        }
        Ok(address)
    }

    /// Returns a socket on the same port, which from now on receives the datagrams of `path` in its own buffer.
    pub(super) fn open_connected_socket(&self, path: ReplyPath) -> io::Result<UdpSocket> {
        let address = self.get_local_address(path)?;
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_port(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.connect(&path.client.into())?;
        UdpSocket::from_std(socket.into())
    }

    pub(super) async fn wait_until_readable(&self) {
        self.socket.readable().await.expect("the runtime outlives its tasks");
    }

    pub(super) async fn wait_until_writable(&self) {
        self.socket.try_io(Interest::WRITABLE, || Err::<(), _>(io::ErrorKind::WouldBlock.into())).ok();
        self.socket.writable().await.ok();
    }

    /// Passes one batch of waiting datagrams to `handle_datagram`. Returns whether more may wait.
    pub(super) fn receive_batch(&self, mut handle_datagram: impl FnMut(&[u8], ReplyPath)) -> bool {
        RECEIVE_BUFFERS.with_borrow_mut(|bytes| {
            let mut buffers = bytes.chunks_mut(RECEIVE_BUFFER_BYTES);
            let mut slices: [_; BATCH_SIZE] =
                std::array::from_fn(|_| IoSliceMut::new(buffers.next().unwrap_or_default()));
            let (mut metadata, mut count) = ([RecvMeta::default(); BATCH_SIZE], 0);
            let result = self.socket.try_io(Interest::READABLE, || {
                count = self.state.recv((&self.socket).into(), &mut slices, &mut metadata)?;
                // A partial batch has emptied the socket, which saves the read that would find it empty.
                if count < BATCH_SIZE { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            for (slice, metadata) in slices.iter().zip(&metadata).take(count) {
                let path = ReplyPath::new(metadata.addr, metadata.dst_ip);
                match &slice[..metadata.len.min(slice.len())] {
                    [] => handle_datagram(&[], path),
                    bytes => bytes
                        .chunks(metadata.stride.max(1))
                        .for_each(|datagram| handle_datagram(datagram, path)),
                }
            }
            result.is_ok()
        })
    }

    /// Queues the concatenated `datagrams` for [`Self::flush_datagrams`]. All but the last have
    /// [`get_segment_size`] bytes. Returns the expected CPU time of sending them.
    pub(super) fn queue_datagrams(&self, datagrams: &[u8], path: ReplyPath) -> Duration {
        let mut unsent = self.unsent.lock();
        let replies = datagrams.chunks(self.segment_limit * get_segment_size(datagrams));
        unsent.replies.extend(replies.map(|contents| (contents.to_vec(), path)));
        unsent.new_datagram_count += count_datagrams(datagrams);
        unsent.unit_cost * compute_weight(datagrams)
    }

    /// Like [`Self::queue_datagrams`], for a client whose address can be forged.
    ///
    /// A reply to an unused address of a local subnet occupies the send buffer for the seconds that its resolution
    /// takes. So replies to unresolved addresses use another buffer. If that is full, each address gets only a few.
    pub(super) fn queue_unverified_datagrams(&self, datagrams: &[u8], path: ReplyPath) -> Duration {
        let is_unresolved = self.local_subnets.is_unresolved(path.client.ip());
        let Some(socket) = is_unresolved.then(|| self.get_or_open_subnet_socket(path)).flatten() else {
            return self.queue_datagrams(datagrams, path);
        };
        datagrams
            .chunks(MAXIMUM_DATAGRAM_SIZE)
            .try_for_each(|datagram| match self.send_contents(socket, datagram, path) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.send_spare_datagram(datagram, path)
                }
                result => result,
            })
            .unwrap_or_else(
                |error| tracing::debug!(address = %path.client, %error, "cannot send a datagram"),
            );
        self.unsent.lock().unit_cost * compute_weight(datagrams)
    }

    fn send_spare_datagram(&self, datagram: &[u8], path: ReplyPath) -> io::Result<()> {
        let mut spare_sockets = self.spare_sockets.lock();
        if !spare_sockets.take_permit(path.client.ip(), Instant::now()) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let slot = &mut spare_sockets.sockets[path.get_family_index()];
        match slot.as_ref().map(|socket| self.send_contents(socket, datagram, path)) {
            Some(Err(error)) if error.kind() == io::ErrorKind::WouldBlock => {}
            Some(result) => return result,
            None => {}
        }
        self.send_contents(slot.insert(self.open_subnet_socket(path)?), datagram, path)
    }

    /// The socket is connected to its own address, so that it receives no request. That restricts it to one address
    /// family, in which each datagram names its own source.
    fn open_subnet_socket(&self, mut path: ReplyPath) -> io::Result<UdpSocket> {
        // A link-local address would restrict the socket to one interface.
        if matches!(path.local_ip, Some(IpAddr::V6(ip)) if ip.is_unicast_link_local() || ip.is_multicast()) {
            path.local_ip = Some(Ipv6Addr::LOCALHOST.into());
        }
        let client = self.get_local_address(path)?;
        let socket = self.open_connected_socket(ReplyPath { client, ..path })?;
        UdpSocketState::new((&socket).into())?.set_send_buffer_size((&socket).into(), SOCKET_SEND_BYTES)?;
        Ok(socket)
    }

    fn get_or_open_subnet_socket(&self, path: ReplyPath) -> Option<&UdpSocket> {
        let slot = &self.subnet_sockets[path.get_family_index()];
        if slot.get().is_none() {
            match self.open_subnet_socket(path) {
                Ok(socket) => drop(slot.set(socket)),
                Err(error) => tracing::debug!(%error, "cannot open the socket for replies to local subnets"),
            }
        }
        slot.get()
    }

    /// Like [`Self::flush_datagrams`], but lets an incomplete batch wait.
    pub(super) fn flush_full_batch(&self) -> Poll<()> {
        let unsent = self.unsent.lock();
        let is_due = unsent.new_datagram_count >= SEND_BATCH_LENGTH || unsent.blocked_since.is_some();
        drop(unsent);
        if is_due { self.flush_datagrams() } else { Poll::Ready(()) }
    }

    /// Sends the queued replies. It is pending while the send buffer is full.
    pub(super) fn flush_datagrams(&self) -> Poll<()> {
        let mut replies = {
            let mut unsent = self.unsent.lock();
            unsent.new_datagram_count = 0;
            std::mem::take(&mut unsent.replies)
        };
        if replies.is_empty() {
            return Poll::Ready(());
        }
        let sum_weights =
            |replies: &[(Vec<u8>, _)]| replies.iter().map(|reply| compute_weight(&reply.0)).sum::<u32>();
        let (weight, start_time) = (sum_weights(&replies), ThreadTime::now());
        #[cfg(target_os = "linux")]
        if self.segment_limit > 1
            && let Err(error) = super::send_ring::send_replies(
                std::os::fd::AsFd::as_fd(&self.socket),
                &mut replies,
                Instant::now(),
            )
        {
            static WARNING: Once = Once::new();
            WARNING
                .call_once(|| tracing::warn!(%error, "while io_uring fails, the node serves fewer wallets"));
            self.metrics.record_events(Event::RingFailure, 1);
        }
        let sent_replies =
            replies.iter().take_while(|(contents, path)| self.send_segments(contents, *path).is_ready());
        replies.drain(..sent_replies.count());
        let (unit_cost, mut unsent) =
            (start_time.elapsed().checked_div(weight - sum_weights(&replies)), self.unsent.lock());
        if let Some(unit_cost) = unit_cost {
            (unsent.unit_cost, unsent.blocked_since) = ((7 * unsent.unit_cost + unit_cost) / 8, None);
        }
        if replies.is_empty()
            || unsent.blocked_since.get_or_insert_with(Instant::now).elapsed() >= CONGESTION_TIMEOUT
        {
            return Poll::Ready(());
        }
        unsent.replies.splice(..0, replies);
        Poll::Pending
    }

    fn send_contents(&self, socket: &UdpSocket, contents: &[u8], path: ReplyPath) -> io::Result<()> {
        let (destination, segment_size) = (path.client, Some(get_segment_size(contents)));
        let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: path.local_ip };
        self.state.try_send(socket.into(), &transmit)
    }

    pub(super) fn has_small_mtu(&self) -> bool {
        self.has_small_mtu.load(Ordering::Relaxed)
    }

    /// The socket ignores path MTUs, so only the node's own interface makes a datagram too large.
    fn record_send_error(&self, error: &io::Error) {
        if error.raw_os_error() == Some(nix::libc::EMSGSIZE)
            && !self.has_small_mtu.swap(true, Ordering::Relaxed)
        {
            tracing::info!(
                "an interface has an MTU below 1420, so replies now have at most {MAXIMUM_DATAGRAM_SIZE} bytes"
            );
        }
    }

    /// After any other error than a full buffer, `contents` are lost like any other datagram.
    fn send_segments(&self, contents: &[u8], path: ReplyPath) -> Poll<()> {
        let (segment_size, send_contents) =
            (get_segment_size(contents), |contents| self.send_contents(&self.socket, contents, path));
        let send_datagram =
            |datagram| send_contents(datagram).inspect_err(|error| self.record_send_error(error));
        match send_contents(contents) {
            Ok(()) => {}
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Poll::Pending,
            Err(error)
                if contents.len() > segment_size
                    && contents.chunks(segment_size).try_for_each(send_datagram).is_ok() =>
            {
                self.metrics.record_events(Event::UnsegmentedReply, 1);
                self.offload_warning.call_once(
                    || tracing::warn!(address = %path.client, %error, "a route refuses UDP segmentation offload"),
                );
            }
            Err(error) => tracing::debug!(address = %path.client, %error, "cannot send a datagram"),
        }
        Poll::Ready(())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn spare_datagrams_are_limited_for_each_address_and_interval() {
        let (mut sockets, now) = (SpareSockets::default(), Instant::now());
        for time in [now, now + 2 * SPARE_INTERVAL] {
            let addresses = (0..2000).flat_map(|index| [IpAddr::V6(Ipv6Addr::from_bits(index)); 10]);
            let permit_count = addresses.filter(|ip| sockets.take_permit(*ip, time)).count();
            assert_eq!(permit_count, SPARE_ADDRESS_COUNT * SPARE_DATAGRAM_COUNT as usize);
        }
    }

    #[tokio::test]
    async fn a_reply_that_cannot_be_sent_leaves_segmentation_offload_on() {
        let bind_socket = || BoundSocket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (sender, BoundSocket(receiver, state)) =
            (bind_socket().register(ServerMetrics::default()).unwrap(), bind_socket());
        let (client, reply) = (receiver.local_addr().unwrap(), [7; 3 * MAXIMUM_DATAGRAM_SIZE]);
        sender.queue_datagrams(&reply, ReplyPath::new(([127, 0, 0, 1], 0).into(), None));
        sender.queue_datagrams(&reply, ReplyPath::new(client, Some([255; 4].into())));
        sender.queue_datagrams(&reply, ReplyPath::new(client, None));
        assert!(sender.flush_datagrams().is_ready());
        // With receive offload, loopback delivers one segmented write as one read.
        let segment_count = state.max_gso_segments().min(state.gro_segments()).min(3);
        receiver.set_nonblocking(false).unwrap();
        assert_eq!(receiver.recv(&mut [0; 9000]).unwrap(), segment_count * MAXIMUM_DATAGRAM_SIZE);
    }
}
