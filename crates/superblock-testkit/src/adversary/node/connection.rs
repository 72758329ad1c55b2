//! Performs a [`Session`]'s actions on a TCP connection.

use std::{sync::Arc, time::Duration};

use anyhow::Context;
use superblock_wire::{
    KeyPair, decode,
    message::MAXIMUM_REQUEST_BYTES,
    transport::{self, ByteCounter, MessageReader, MessageWriter},
};
use tokio::{
    net::TcpStream,
    sync::mpsc,
    time::{Instant, sleep_until, timeout},
};

use crate::adversary::{Action, Session};

/// Ends floods and silences that a client never closes. It exceeds a client's deadline.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(120);
const REQUEST_QUEUE_LENGTH: usize = 256;

/// An encoded request with its arrival time.
type TimedRequest = (Instant, Vec<u8>);

pub(super) async fn serve_connection(stream: TcpStream, key_pair: Arc<KeyPair>, session: Session) {
    if let Ok(Err(error)) = timeout(CONNECTION_TIMEOUT, run_session(stream, &key_pair, session)).await {
        tracing::debug!("a connection ended: {error:#}");
    }
}

async fn run_session(stream: TcpStream, key_pair: &KeyPair, mut session: Session) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    let genesis_hash = session.adversary().honest_chain().consensus().genesis().hash;
    let (incoming, request) =
        transport::accept(stream, &genesis_hash, key_pair, MAXIMUM_REQUEST_BYTES, ByteCounter::default())
            .await?;
    let arrival_time = Instant::now();
    let actions = session.respond(&decode(&request)?);
    // The first message is the handshake's payload, so it is encrypted before the halves exist.
    let first_message = actions.iter().find_map(Action::get_message);
    let (connection, first_frame) = incoming.encrypt_responses(first_message.as_slice())?;
    let mut sender = ActionSender { writer: connection.writer, first_frame: Some(first_frame) };
    let (request_sender, mut requests) = mpsc::channel(REQUEST_QUEUE_LENGTH);
    let answer_requests = async {
        let mut script = (arrival_time, actions);
        while sender.perform_actions(script.0, script.1).await? {
            let (arrival_time, request): TimedRequest = requests.recv().await.context("the reader ended")?;
            script = (arrival_time, session.respond(&decode(&request)?));
        }
        Ok(())
    };
    tokio::select! {
        result = answer_requests => result,
        result = read_requests(connection.reader, request_sender) => result,
    }
}

async fn read_requests(
    mut reader: MessageReader,
    requests: mpsc::Sender<TimedRequest>,
) -> anyhow::Result<()> {
    loop {
        let request = reader.read_message(MAXIMUM_REQUEST_BYTES).await?;
        requests.send((Instant::now(), request)).await?;
    }
}

struct ActionSender {
    writer: MessageWriter,
    /// The handshake frame, which holds the first message, until it is sent.
    first_frame: Option<Vec<u8>>,
}

impl ActionSender {
    fn encrypt_message(&mut self, message: &[u8]) -> anyhow::Result<Vec<u8>> {
        Ok(self.first_frame.take().map_or_else(|| self.writer.encrypt_messages(&[message]), Ok)?)
    }

    async fn send_message(&mut self, message: &[u8]) -> anyhow::Result<()> {
        let frame = self.encrypt_message(message)?;
        Ok(self.writer.write_frames(&frame).await?)
    }

    /// Performs the script of a request that arrived at `time`. Returns false to close the connection.
    async fn perform_actions(&mut self, mut time: Instant, actions: Vec<Action>) -> anyhow::Result<bool> {
        for action in actions {
            match action {
                Action::Send(message) => self.send_message(&message).await?,
                Action::Delay(duration) => {
                    time += duration;
                    sleep_until(time).await;
                }
                Action::Drip { message, chunk_length, interval } => {
                    for chunk in self.encrypt_message(&message)?.chunks(chunk_length) {
                        time += interval;
                        sleep_until(time).await;
                        self.writer.write_frames(chunk).await?;
                    }
                }
                Action::SendRaw(bytes) => self.writer.write_frames(&bytes).await?,
                Action::Flood(message) => loop {
                    self.send_message(&message).await?;
                },
                Action::StaySilent => std::future::pending().await,
                Action::Close => return Ok(false),
            }
        }
        Ok(true)
    }
}
