//! Sends many replies with one system call, through `io_uring`.
//!
//! `sendmmsg` yields the CPU between its messages. Whatever forwards the packets, such as a tunnel, then wakes for each
//! of them, which costs ten times as much as the write. `journal/relay-capacity.md` compares both.

use std::{
    cell::RefCell,
    io::IoSlice,
    net::IpAddr,
    os::fd::{AsRawFd, BorrowedFd},
};

use io_uring::{IoUring, opcode::SendMsg, types::Fd};
use nix::libc::{self, cmsghdr, msghdr};
use socket2::SockAddr;
use superblock_wire::datagram::MAXIMUM_DATAGRAM_SIZE;

use super::datagram_socket::ReplyPath;

const RING_LENGTH: usize = 256;

thread_local! {
    /// `None` if the kernel lacks or forbids `io_uring`, as the default profile of most containers does.
    static RING: RefCell<Option<IoUring>> = RefCell::new(
        IoUring::new(RING_LENGTH as u32)
            .inspect_err(|error| tracing::debug!(%error, "without io_uring, each reply is a system call"))
            .ok(),
    );
}

/// Makes each system call that [`send_replies`] needs. A seccomp filter that kills on one of them then ends a node at
/// its start, and not at its first reply.
pub(super) fn probe_io_uring() {
    IoUring::new(1).and_then(|ring| ring.submit()).ok();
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

fn build_control_messages(local_ip: Option<IpAddr>) -> ControlMessages {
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
    let segment_size = (MAXIMUM_DATAGRAM_SIZE as u16).to_ne_bytes();
    ControlMessages(ControlMessage::new(libc::SOL_UDP, libc::UDP_SEGMENT, &segment_size), source)
}

/// Sends each of `replies` as one segmented write, and removes those that the kernel has accepted.
pub(super) fn send_replies(socket: BorrowedFd, replies: &mut Vec<(Vec<u8>, ReplyPath)>) {
    let mut results = vec![false; replies.len()];
    RING.with_borrow_mut(|ring| {
        for (replies, results) in replies.chunks(RING_LENGTH).zip(results.chunks_mut(RING_LENGTH)) {
            *ring = ring.take().and_then(|ring| submit_replies(ring, socket, replies, results));
        }
    });
    let mut results = results.into_iter();
    replies.retain(|_| results.next() == Some(false));
}

/// Returns `ring` unless a submission has failed.
#[expect(unsafe_code, reason = "io_uring has no safe interface for borrowed buffers")]
fn submit_replies(
    mut ring: IoUring,
    socket: BorrowedFd,
    replies: &[(Vec<u8>, ReplyPath)],
    results: &mut [bool],
) -> Option<IoUring> {
    let parts = Vec::from_iter(replies.iter().map(|(contents, path)| {
        (IoSlice::new(contents), SockAddr::from(path.client), build_control_messages(path.local_ip))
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
        unsafe { ring.submission().push(&entry.user_data(index as u64)) }.ok()?;
    }
    ring.submit().ok()?;
    let completions =
        ring.completion().inspect(|entry| results[entry.user_data() as usize] = entry.result() >= 0);
    (completions.count() == replies.len()).then_some(ring)
}
