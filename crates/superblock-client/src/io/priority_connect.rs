//! Marks the SYNs to a machine that the wallet can hear only by TCP. An overloaded node drops other SYNs first.

use std::io;

use futures_util::future::BoxFuture;
use superblock_client_core::sync::Endpoint;
use superblock_net::dial::connect_first;
use tokio::net::TcpSocket;

use super::{Session, dial::configure_socket};
use crate::Stream;

fn configure_priority_socket(socket: &TcpSocket) -> io::Result<()> {
    configure_socket(socket)?;
    #[cfg(unix)]
    let _ = socket2::SockRef::from(socket).set_tcp_mss(superblock_net::dial::PRIORITY_SEGMENT_BYTES);
    Ok(())
}

impl Session {
    /// Returns a marked connect, unless UDP may reach `endpoint`, or a proxy or a dialer opens the streams.
    pub(super) fn open_priority_stream(
        &self,
        endpoint: Endpoint,
    ) -> Option<BoxFuture<'static, io::Result<Box<dyn Stream>>>> {
        let is_udp_blocked = !self.has_received_datagram
            && (self.has_answer() || !self.datagram_endpoints.contains(&endpoint));
        let lacks_udp = is_udp_blocked || self.get_address(endpoint).signing_key.is_none();
        let address = self.directory.find_resolved_address(endpoint).filter(|_| lacks_udp)?;
        Some(Box::pin(async move {
            Ok(Box::new(connect_first(&[address], configure_priority_socket).await?) as Box<dyn Stream>)
        }))
    }
}
