//! Opens the sockets that ask machines, and closes the idle ones, so that their number follows the load and not the list.
//!
//! A machine's cookie and its link are bound to the local port, so a socket is reopened on its previous port.
//! See `journal/large-lists.md`.

use std::{
    collections::HashSet,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::{Arc, Once, Weak},
};

use parking_lot::Mutex;
use tokio::{
    net::UdpSocket,
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

use super::machine::Machine;

/// The ephemeral ports that one socket rejects because they are assigned to other machines.
const MAXIMUM_REJECTED_PORT_COUNT: usize = 8;

pub(super) struct SocketPool {
    source_ip: Option<IpAddr>,
    /// One for each member of `open_machines`.
    permits: Arc<Semaphore>,
    open_machines: Mutex<Vec<Weak<Machine>>>,
    /// The last port of each machine, whether or not its socket is open.
    assigned_ports: Mutex<HashSet<u16>>,
    failure_warning: Once,
}

impl SocketPool {
    pub(super) fn new(source_ip: Option<IpAddr>, socket_limit: usize) -> Self {
        Self {
            source_ip,
            permits: Arc::new(Semaphore::new(socket_limit)),
            open_machines: Mutex::default(),
            assigned_ports: Mutex::default(),
            failure_warning: Once::new(),
        }
    }

    pub(super) fn acquire_permit(&self) -> io::Result<OwnedSemaphorePermit> {
        let permit = self.permits.clone().try_acquire_owned();
        permit.map_err(|_| io::Error::other("the relay has reached its socket limit"))
    }

    /// Returns a socket that is connected to `target`. It has `preferred_port` if that is free.
    pub(super) fn connect_socket(
        &self,
        target: SocketAddr,
        preferred_port: Option<u16>,
    ) -> io::Result<UdpSocket> {
        let wildcard_ip =
            if target.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let local_ip = self.source_ip.filter(|ip| ip.is_ipv4() == target.is_ipv4()).unwrap_or(wildcard_ip);
        let socket = match preferred_port.map(|port| std::net::UdpSocket::bind((local_ip, port))) {
            Some(Ok(socket)) => socket,
            _ => self.bind_unassigned_port(local_ip)?,
        };
        socket.connect(target)?;
        socket.set_nonblocking(true)?;
        UdpSocket::from_std(socket)
    }

    fn bind_unassigned_port(&self, local_ip: IpAddr) -> io::Result<std::net::UdpSocket> {
        for _ in 0..MAXIMUM_REJECTED_PORT_COUNT {
            let socket = std::net::UdpSocket::bind((local_ip, 0))?;
            if !self.assigned_ports.lock().contains(&socket.local_addr()?.port()) {
                return Ok(socket);
            }
        }
        std::net::UdpSocket::bind((local_ip, 0))
    }

    pub(super) fn replace_assigned_port(&self, old_port: Option<u16>, new_port: Option<u16>) {
        let ports = &mut *self.assigned_ports.lock();
        old_port.map(|port| ports.remove(&port));
        ports.extend(new_port);
    }

    pub(super) fn record_open_machine(&self, machine: &Arc<Machine>) {
        self.open_machines.lock().push(Arc::downgrade(machine));
    }

    /// Only the first failure is a warning, because each request can cause one.
    pub(super) fn report_failure(&self, target: SocketAddr, error: &io::Error) {
        self.failure_warning
            .call_once(|| tracing::warn!(%target, %error, "cannot open a socket for relayed claims"));
        tracing::debug!(%target, %error, "a relay request is lost, because its socket cannot be opened");
    }

    pub(super) fn close_idle_sockets(&self, now: Instant) {
        // A machine locks its socket before `open_machines`.
        let mut machines = std::mem::take(&mut *self.open_machines.lock());
        machines.retain(|machine| machine.upgrade().is_some_and(|machine| !machine.close_idle_socket(now)));
        self.open_machines.lock().append(&mut machines);
    }
}
