//! Performs a [`Session`]'s actions on a TCP connection, or forwards the connection to the backend.

use std::{net::Ipv4Addr, sync::Arc, time::Duration};

use superblock_net::transport::{self, ByteCounter, Connection};
use superblock_wire::{KeyPair, decode, message::MAXIMUM_REQUEST_BYTES};
use tokio::{
    io::copy_bidirectional,
    net::TcpStream,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{context::NodeContext, schedule::Audience};
use crate::adversary::session::find_attest_request;
use crate::adversary::{Action, Session};

/// Ends floods and silences that a client never closes. It exceeds a client's deadline.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) async fn serve_connection(stream: TcpStream, node: Arc<NodeContext>, seed: u64) {
    if let Ok(Err(error)) = timeout(CONNECTION_TIMEOUT, route_connection(stream, &node, seed)).await {
        tracing::debug!("a connection ended: {error:#}");
    }
}

async fn route_connection(mut stream: TcpStream, node: &NodeContext, seed: u64) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    let is_hostile = match node.get_audience() {
        Audience::Nobody => false,
        Audience::Clients => stream.peer_addr()?.ip() != Ipv4Addr::LOCALHOST,
        Audience::Everyone => true,
    };
    let Some(address) = node.backend_address.filter(|_| !is_hostile) else {
        return run_session(stream, node, seed).await;
    };
    let mut backend = TcpStream::connect(address).await?;
    backend.set_nodelay(true)?;
    Ok(copy_bidirectional(&mut stream, &mut backend).await.map(drop)?)
}

async fn build_script(
    node: &NodeContext,
    session: &mut Session,
    request: &[u8],
) -> anyhow::Result<Vec<Action>> {
    let request = decode(request)?;
    Ok(match find_attest_request(&request) {
        Some(attest) => session.relay_attestations(&request, node.relay_attestations(&attest).await),
        None => session.respond(&request),
    })
}

async fn run_session(stream: TcpStream, node: &NodeContext, seed: u64) -> anyhow::Result<()> {
    let genesis_hash = node.network.genesis_hash();
    let (incoming, request) = transport::accept(
        stream,
        &genesis_hash,
        &node.key_pair,
        MAXIMUM_REQUEST_BYTES,
        ByteCounter::default(),
    )
    .await?;
    let mut session = Session::from_source(node.create_source(), KeyPair::clone(&node.key_pair), seed);
    let mut actions = build_script(node, &mut session, &request).await?;
    // The first message is the handshake's payload, so it is encrypted before the connection exists.
    let first_message = actions.iter().find_map(Action::get_message);
    let (connection, first_frame) = incoming.encrypt_responses(first_message.as_slice())?;
    let mut sender = ActionSender { connection, first_frame: Some(first_frame) };
    while sender.perform_actions(actions).await? {
        let request = sender.connection.reader.read_message(MAXIMUM_REQUEST_BYTES).await?;
        actions = build_script(node, &mut session, &request).await?;
    }
    Ok(())
}

struct ActionSender {
    connection: Connection,
    /// The handshake frame, which holds the first message, until it is sent.
    first_frame: Option<Vec<u8>>,
}

impl ActionSender {
    fn encrypt_message(&mut self, message: &[u8]) -> anyhow::Result<Vec<u8>> {
        Ok(self.first_frame.take().map_or_else(|| self.connection.writer.encrypt_messages(&[message]), Ok)?)
    }

    async fn send_message(&mut self, message: &[u8]) -> anyhow::Result<()> {
        let frame = self.encrypt_message(message)?;
        Ok(self.connection.writer.write_frames(&frame).await?)
    }

    /// Performs the script of one request. Returns false to close the connection.
    async fn perform_actions(&mut self, actions: Vec<Action>) -> anyhow::Result<bool> {
        for action in actions {
            match action {
                Action::Send(message) => self.send_message(&message).await?,
                Action::Delay(duration) => sleep(duration).await,
                Action::Drip { message, chunk_length, interval } => {
                    let start = Instant::now();
                    for (chunk, ordinal) in self.encrypt_message(&message)?.chunks(chunk_length).zip(1..) {
                        sleep_until(start + interval * ordinal).await;
                        self.connection.writer.write_frames(chunk).await?;
                    }
                }
                Action::SendRaw(bytes) => self.connection.writer.write_frames(&bytes).await?,
                Action::Flood(message) => loop {
                    self.send_message(&message).await?;
                },
                // The session has no script for later requests.
                Action::StaySilent => {}
                Action::Close => return Ok(false),
            }
        }
        Ok(true)
    }
}
