//! Publishes what only the server's threads can observe, and shows the watchdog that they run.

use std::{
    os::fd::OwnedFd,
    sync::Arc,
    time::{Duration, Instant},
};

use super::{Server, metrics::Event};

const MONITOR_INTERVAL: Duration = Duration::from_millis(500);
/// A timer can be this late on a machine with idle cores.
const TIMER_TOLERANCE: Duration = Duration::from_millis(10);

/// Returns the wrapping count of packets that the full buffer, the full backlog or the filter of `socket` dropped.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "SO_MEMINFO has no safe wrapper")]
fn read_drop_count(socket: &OwnedFd) -> Option<u32> {
    use std::os::fd::AsRawFd;

    use nix::libc::{SK_MEMINFO_DROPS, SO_MEMINFO, SOL_SOCKET, getsockopt, socklen_t};
    let mut values = [0_u32; SK_MEMINFO_DROPS as usize + 1];
    let mut length = size_of_val(&values) as socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `values`, and any bytes are a valid `u32`.
    let status = unsafe {
        getsockopt(socket.as_raw_fd(), SOL_SOCKET, SO_MEMINFO, values.as_mut_ptr().cast(), &mut length)
    };
    (status == 0).then_some(values[SK_MEMINFO_DROPS as usize])
}

/// Only Linux counts drops per socket.
#[cfg(not(target_os = "linux"))]
fn read_drop_count(_: &OwnedFd) -> Option<u32> {
    None
}

struct DropCounter {
    socket: OwnedFd,
    total_count: u32,
}

impl DropCounter {
    /// Returns the drops since the last call.
    fn take_count(&mut self) -> usize {
        let total_count = read_drop_count(&self.socket).unwrap_or(self.total_count);
        total_count.wrapping_sub(std::mem::replace(&mut self.total_count, total_count)) as usize
    }
}

/// Runs on the server's threads.
pub(super) async fn monitor_server(server: Arc<Server>, datagram_socket: OwnedFd, listener: OwnedFd) {
    let operation = server.node.progress().proof_server.begin_operation();
    let [mut datagram_drops, mut listener_drops] =
        [datagram_socket, listener].map(|socket| DropCounter { socket, total_count: 0 });
    loop {
        let start_time = Instant::now();
        let deadline = crate::clock::compute_aligned_deadline(MONITOR_INTERVAL);
        tokio::time::sleep_until(deadline).await;
        if server.starvation.is_starved(start_time) {
            server.node.report_starvation();
        }
        let delay = deadline.elapsed().saturating_sub(TIMER_TOLERANCE);
        server.metrics.record_events(Event::TimerDelay, delay.as_millis() as usize);
        operation.record_progress();
        server.admission.update_if_idle();
        server.metrics.record_events(Event::DroppedDatagram, datagram_drops.take_count());
        // A listener also counts stray resets, which every wallet sends.
        let is_limited = server.socket_load.take_listener_limit();
        server
            .metrics
            .record_events(Event::DroppedSyn, listener_drops.take_count() * usize::from(is_limited));
        server.metrics.clients().remove_expired(Instant::now());
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_connection_attempt_beyond_the_backlog_is_counted_once() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        socket2::SockRef::from(&listener).listen(1).unwrap();
        let (address, mut drops) =
            (listener.local_addr().unwrap(), DropCounter { socket: listener.into(), total_count: 0 });
        assert!((0..10).any(|_| TcpStream::connect_timeout(&address, Duration::from_millis(200)).is_err()));
        assert!(drops.take_count() > 0);
        assert_eq!(drops.take_count(), 0);
    }
}
