//! Sends many replies with one system call, through `io_uring`.
//!
//! `sendmmsg` yields the CPU between its messages. Whatever forwards the packets, such as a tunnel, then wakes for each
//! of them, which costs ten times as much as the write. `journal/relay-capacity.md` compares both.

use std::{
    cell::RefCell,
    io::{self, IoSlice},
    net::IpAddr,
    os::fd::{AsRawFd, BorrowedFd},
    sync::LazyLock,
    time::{Duration, Instant},
};

use io_uring::{IoUring, opcode::SendMsg, types::Fd};
use nix::libc::{self, cmsghdr, msghdr};
use socket2::SockAddr;
use superblock_wire::datagram::get_segment_size;

use super::datagram_socket::ReplyPath;

const RING_LENGTH: usize = 256;
/// The time for which a thread sends each reply with a system call of its own after its ring has failed.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct SendRing {
    ring: Option<IoUring>,
    retry_time: Option<Instant>,
    /// Until it is set, a refused write counts as a failure of the ring. Kernels before about 5.14 refuse each control message.
    has_sent_reply: bool,
}

thread_local! {
    static RING: RefCell<SendRing> = RefCell::default();
}

/// Whether a seccomp filter kills on a system call that [`send_replies`] needs. A child process tries them.
#[expect(unsafe_code, reason = "fork and prctl have no safe wrappers")]
static IS_FATAL: LazyLock<bool> = LazyLock::new(|| {
    let mut status = 0;
    // SAFETY: the child only makes system calls and exits. `status` outlives the call that writes it.
    unsafe {
        if libc::prctl(libc::PR_GET_SECCOMP) != libc::SECCOMP_MODE_FILTER as i32 {
            return false;
        }
        let pid = libc::fork();
        if pid == 0 {
            // A core dump would have the node's key.
            libc::prctl(libc::PR_SET_DUMPABLE, 0usize);
            IoUring::new(1).and_then(|ring| ring.submit()).ok();
            libc::_exit(0);
        }
        pid < 0 || libc::waitpid(pid, &raw mut status, 0) != pid || status != 0
    }
});

/// Runs the child process of [`IS_FATAL`], so that no reply waits for it.
pub(super) fn probe_io_uring() {
    LazyLock::force(&IS_FATAL);
}

#[repr(C)]
struct ControlMessage<const LENGTH: usize>(cmsghdr, [u8; LENGTH]);

/// The segment size, and an `in_pktinfo` or `in6_pktinfo`.
#[repr(C)]
struct ControlMessages(ControlMessage<2>, ControlMessage<20>);

impl<const LENGTH: usize> ControlMessage<LENGTH> {
    #[expect(unsafe_code, reason = "some targets give the header private padding")]
    fn new(level: i32, kind: i32, value: &[u8]) -> Self {
        // SAFETY: a `cmsghdr` consists of integers.
        let mut message = Self(unsafe { std::mem::zeroed() }, [0; LENGTH]);
        (message.0.cmsg_level, message.0.cmsg_type) = (level, kind);
        message.0.cmsg_len = (size_of::<cmsghdr>() + value.len()) as _;
        message.1[..value.len()].copy_from_slice(value);
        message
    }
}

fn build_control_messages(local_ip: Option<IpAddr>, segment_size: usize) -> ControlMessages {
    let source = match local_ip.unwrap_or(IpAddr::from([0; 4])) {
        IpAddr::V4(ip) => {
            ControlMessage::new(libc::SOL_IP, libc::IP_PKTINFO, [[0; 4], ip.octets(), [0; 4]].as_flattened())
        }
        IpAddr::V6(ip) => ControlMessage::new(
            libc::SOL_IPV6,
            libc::IPV6_PKTINFO,
            &[ip.octets(), [0; 16]].as_flattened()[..20],
        ),
    };
    let segment_size = (segment_size as u16).to_ne_bytes();
    ControlMessages(ControlMessage::new(libc::SOL_UDP, libc::UDP_SEGMENT, &segment_size), source)
}

/// Sends each of `replies` as one segmented write, and removes those that the kernel has accepted. After an error, the
/// thread's calls send nothing for [`RETRY_INTERVAL`]. The default profile of most containers forbids `io_uring`.
pub(super) fn send_replies(
    socket: BorrowedFd,
    replies: &mut Vec<(Vec<u8>, ReplyPath)>,
    now: Instant,
) -> io::Result<()> {
    let mut results = vec![false; replies.len()];
    let result = RING.with_borrow_mut(|state| {
        if *IS_FATAL || state.retry_time.is_some_and(|time| now < time) {
            return Ok(());
        }
        let ring = state.ring.take().map_or_else(|| IoUring::new(RING_LENGTH as u32), Ok);
        let mut batches = replies.chunks(RING_LENGTH).zip(results.chunks_mut(RING_LENGTH));
        let result = ring.and_then(|ring| {
            batches.try_fold(ring, |ring, (replies, results)| submit_replies(ring, socket, replies, results))
        });
        state.has_sent_reply |= results.contains(&true);
        let result = result.and_then(|ring| match state.has_sent_reply || replies.is_empty() {
            true => Ok(ring),
            false => Err(io::Error::other(format!("the kernel refused all {} writes", replies.len()))),
        });
        state.retry_time = result.is_err().then(|| now + RETRY_INTERVAL);
        result.map(|ring| state.ring = Some(ring))
    });
    let mut results = results.into_iter();
    replies.retain(|_| results.next() == Some(false));
    result
}

/// Returns `ring` unless a submission has failed.
#[expect(unsafe_code, reason = "io_uring has no safe interface for borrowed buffers")]
fn submit_replies(
    mut ring: IoUring,
    socket: BorrowedFd,
    replies: &[(Vec<u8>, ReplyPath)],
    results: &mut [bool],
) -> io::Result<IoUring> {
    let parts = Vec::from_iter(replies.iter().map(|(contents, path)| {
        (
            IoSlice::new(contents),
            SockAddr::from(path.client),
            build_control_messages(path.local_ip, get_segment_size(contents)),
        )
    }));
    let headers = Vec::from_iter(parts.iter().map(|(contents, address, control)| {
        // SAFETY: a `msghdr` consists of integers and raw pointers.
        let mut header: msghdr = unsafe { std::mem::zeroed() };
        (header.msg_name, header.msg_namelen) = (address.as_ptr() as _, address.len());
        (header.msg_iov, header.msg_iovlen) = (&raw const *contents as _, 1);
        (header.msg_control, header.msg_controllen) = (&raw const *control as _, size_of_val(control) as _);
        header
    }));
    for (index, header) in headers.iter().enumerate() {
        let entry = SendMsg::new(Fd(socket.as_raw_fd()), header).flags(libc::MSG_DONTWAIT as u32).build();
        // SAFETY: with `MSG_DONTWAIT`, the kernel reads `header` and its buffers only during `submit`. A ring with an
        // entry that is not complete after that is dropped.
        unsafe { ring.submission().push(&entry.user_data(index as u64)) }.map_err(io::Error::other)?;
    }
    ring.submit()?;
    let completions =
        ring.completion().inspect(|entry| results[entry.user_data() as usize] = entry.result() >= 0);
    match completions.count() {
        count if count == replies.len() => Ok(ring),
        count => Err(io::Error::other(format!("{count} of {} writes were complete", replies.len()))),
    }
}

#[cfg(test)]
mod tests {
    use std::{net::UdpSocket, os::fd::AsFd};

    use super::*;

    /// The kernel refuses port 0 as an old one refuses every reply.
    #[test]
    fn refused_writes_are_a_failure_only_until_the_ring_has_sent_a_reply() {
        let (socket, start_time) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Instant::now());
        let send_reply = |port, interval_count| {
            let mut replies = vec![(vec![1], ReplyPath::new(([127, 0, 0, 1], port).into(), None))];
            send_replies(socket.as_fd(), &mut replies, start_time + RETRY_INTERVAL * interval_count).is_ok()
        };
        assert!(!send_reply(0, 0));
        let has_io_uring = send_reply(socket.local_addr().unwrap().port(), 1);
        assert_eq!(send_reply(0, 2), has_io_uring);
    }

    #[test]
    #[expect(unsafe_code, reason = "io_uring has no safe interface")]
    fn a_failed_ring_is_reported_and_replaced() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let (path, start_time) = (ReplyPath::new(socket.local_addr().unwrap(), None), Instant::now());
        let send_reply = |delay| {
            let mut replies = vec![(vec![1], path)];
            send_replies(socket.as_fd(), &mut replies, start_time + delay).ok().map(|()| replies.is_empty())
        };
        if IoUring::new(1).and_then(|ring| ring.submit()).is_err() {
            return assert_eq!(send_reply(Duration::ZERO), None, "the system forbids io_uring");
        }
        assert_eq!(send_reply(Duration::ZERO), Some(true));
        RING.with_borrow_mut(|state| {
            let mut queue = state.ring.as_mut().unwrap().submission();
            // SAFETY: the operation has no buffer.
            while unsafe { queue.push(&io_uring::opcode::Nop::new().build()) }.is_ok() {}
        });
        let delays = [Duration::ZERO, RETRY_INTERVAL / 2, RETRY_INTERVAL];
        assert_eq!(delays.map(send_reply), [None, Some(false), Some(true)]);
    }
}
