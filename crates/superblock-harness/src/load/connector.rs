//! Opens the clients' connections, in worker processes once this one has used half of its descriptors.
//!
//! All connections of one worker share a Unix socket, so they cost the load generator one descriptor.

use std::{
    future::pending,
    io,
    net::{Ipv4Addr, SocketAddr},
    os::{
        fd::{AsFd, AsRawFd, OwnedFd},
        unix::{net::UnixStream, process::CommandExt},
    },
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::{Arc, Once},
};

use futures_util::StreamExt;
use parking_lot::Mutex;
use superblock_client::{
    Dialer, Environment, Stream,
    io::{configure_socket, dial_tcp, is_unreachable},
};
use superblock_wire::{PeerAddress, PublicKey, decode, encode};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, duplex, split},
    net::{TcpSocket, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
};
use tokio_yamux::{Config, Control, Session, StreamHandle, session::SessionType};

use super::MAXIMUM_DURATION;

/// The subcommand that calls [`serve_connections`].
const WORKER_COMMAND: &str = "connection-worker";
/// The unread bytes of one connection beyond which it delays the others of its worker.
const BUFFER_BYTES: usize = 1 << 20;

// A worker's reply to a connect.
const CONNECTED: u8 = 0;
const UNREACHABLE: u8 = 1;

struct Worker {
    control: Control,
    /// One permit per connection.
    permits: Arc<Semaphore>,
}

impl Worker {
    /// The process exits when this one closes its socket.
    fn start(executable: &Path, connection_limit: usize) -> io::Result<Self> {
        let (socket, worker_socket) = UnixStream::pair()?;
        let mut session = create_session(socket, SessionType::Client)?;
        let mut command = Command::new(executable);
        command.arg(WORKER_COMMAND).stdin(OwnedFd::from(worker_socket)).stdout(Stdio::null());
        // An interrupted load waits for its clients, so the terminal's signal must not reach the worker.
        let mut process = command.process_group(0).spawn()?;
        std::thread::spawn(move || process.wait());
        tracing::info!("started a worker process for {connection_limit} more connections");
        let control = session.control();
        tokio::spawn(async move { while let Some(Ok(_)) = session.next().await {} });
        Ok(Self { control, permits: Arc::new(Semaphore::new(connection_limit)) })
    }
}

/// Opens any number of connections.
pub(super) struct Connector {
    executable: PathBuf,
    /// Half of the descriptor limit of a process.
    pub(super) connection_limit: usize,
    workers: Mutex<Vec<Worker>>,
    failure_report: Once,
}

impl Connector {
    pub(super) fn new(executable: PathBuf) -> io::Result<Self> {
        let connection_limit = rlimit::increase_nofile_limit(u64::MAX)?.min(1 << 20) as usize / 2;
        Ok(Self { executable, connection_limit, workers: Mutex::default(), failure_report: Once::new() })
    }

    /// Returns a dialer whose connections have the local address `source`.
    pub(super) fn create_dialer(self: Arc<Self>, source: Option<Ipv4Addr>) -> Dialer {
        Arc::new(move |peer| {
            let (connector, address) = (self.clone(), peer.to_socket_address());
            Box::pin(async move { connector.connect(source, address.ok_or(io::ErrorKind::NotFound)?).await })
        })
    }

    async fn connect(&self, source: Option<Ipv4Addr>, address: SocketAddr) -> io::Result<Box<dyn Stream>> {
        // A new descriptor gets the lowest free number.
        let descriptor = io::stderr().as_fd().try_clone_to_owned();
        if descriptor.is_ok_and(|descriptor| (descriptor.as_raw_fd() as usize) < self.connection_limit) {
            return Ok(Box::new(dial_from(source, address).await?));
        }
        let (mut control, permit) = self.reserve_connection().inspect_err(|error| {
            self.failure_report
                .call_once(|| tracing::error!("connects fail, because no worker starts: {error}"));
        })?;
        let mut stream = control.open_stream().await.map_err(io::Error::other)?;
        let request = encode(&(source, address));
        stream.write_all(&[&[request.len() as u8], &request[..]].concat()).await?;
        if stream.read_u8().await? == UNREACHABLE {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        let (client_end, worker_end) = duplex(BUFFER_BYTES);
        tokio::spawn(async move {
            forward_until_closed(worker_end, stream).await;
            drop(permit);
        });
        Ok(Box::new(client_end))
    }

    fn reserve_connection(&self) -> io::Result<(Control, OwnedSemaphorePermit)> {
        let mut workers = self.workers.lock();
        let reserve_permit = |worker: &Worker| {
            worker.permits.clone().try_acquire_owned().ok().map(|permit| (worker.control.clone(), permit))
        };
        loop {
            if let Some(reservation) = workers.iter().rev().find_map(reserve_permit) {
                return Ok(reservation);
            }
            workers.push(Worker::start(&self.executable, self.connection_limit)?);
        }
    }
}

/// Opens and forwards the connections that a load generator requests on standard input, until it exits.
pub async fn serve_connections() -> io::Result<()> {
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    socket.local_addr()?;
    let mut session = create_session(socket, SessionType::Server)?;
    while let Some(Ok(stream)) = session.next().await {
        tokio::spawn(serve_connection(stream));
    }
    Ok(())
}

async fn serve_connection(mut client: StreamHandle) -> io::Result<()> {
    let mut request = vec![0; client.read_u8().await?.into()];
    client.read_exact(&mut request).await?;
    let (source, address) = decode(&request).map_err(io::Error::other)?;
    let result = tokio::select! {
        result = dial_from(source, address) => result,
        // Before the reply, the client can only close the stream.
        _ = client.read_u8() => return Ok(()),
    };
    if result.as_ref().is_err_and(is_unreachable) {
        return client.write_u8(UNREACHABLE).await;
    }
    let server = result?;
    client.write_u8(CONNECTED).await?;
    forward_until_closed(client, server).await;
    Ok(())
}

fn create_session(socket: UnixStream, role: SessionType) -> io::Result<Session<tokio::net::UnixStream>> {
    socket.set_nonblocking(true)?;
    let config = Config {
        accept_backlog: usize::MAX,
        max_stream_count: usize::MAX,
        enable_keepalive: false,
        connection_write_timeout: MAXIMUM_DURATION,
        ..Config::default()
    };
    Ok(Session::new(tokio::net::UnixStream::from_std(socket)?, config, role))
}

/// Copies in both directions until `client` closes, which does not wait for a `server` that is down.
async fn forward_until_closed(client: impl Stream, server: impl Stream) {
    let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
        (split(client), split(server));
    let forward_responses = async {
        let _ = copy(&mut server_reader, &mut client_writer).await;
        let _ = client_writer.shutdown().await;
        pending().await
    };
    tokio::select! {
        _ = copy(&mut client_reader, &mut server_writer) => {}
        () = forward_responses => {}
    }
}

async fn dial_from(source: Option<Ipv4Addr>, address: SocketAddr) -> io::Result<TcpStream> {
    let Some(source) = source.filter(|_| address.is_ipv4()) else {
        return dial_tcp(&Environment::default(), &PeerAddress::new(PublicKey([0; 32]), address)).await;
    };
    let socket = TcpSocket::new_v4()?;
    socket.set_nodelay(true)?;
    configure_socket(&socket)?;
    socket.bind((source, 0).into())?;
    socket.connect(address).await
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// The kernel repeats a FIN and unacknowledged data after the close, which no wallet's connection does.
    #[tokio::test]
    async fn a_connection_from_a_chosen_address_ends_with_a_reset() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let mut client = dial_from(Some(Ipv4Addr::LOCALHOST), listener.local_addr().unwrap()).await.unwrap();
        client.write_u8(1).await.unwrap();
        let (mut server, _) = listener.accept().await.unwrap();
        server.read_u8().await.unwrap();
        drop(client);
        assert_eq!(server.read_u8().await.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }
}
