//! Idle and slow-reading connections to a scenario's own nodes.

use std::time::Duration;

use superblock_chain::Hash;
use superblock_client::{Environment, io::dial_tcp};
use superblock_net::transport::{self, ByteCounter, TransportError};
use superblock_wire::{PeerAddress, Request, encode, message::MAXIMUM_MESSAGE_BYTES};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    runtime::Handle,
    task::JoinSet,
    time::sleep,
};

/// The time over which the connections are opened, and the pause before a closed one is reopened.
const RAMP_DURATION: Duration = Duration::from_secs(1);
/// The whole proofs that a slow reader requests at once, far more than the socket buffers hold.
const PIPELINED_REQUEST_COUNT: usize = 64;
/// The time that a slow reader takes per message.
const READ_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
enum Behaviour {
    /// Sends the first byte of a handshake and nothing more.
    IdleInHandshake,
    /// Requests the claim and nothing more.
    IdleAfterClaim,
    SlowReader,
}

/// Holds the connections open until the returned set is dropped.
pub(super) fn start_flood(
    targets: &[PeerAddress],
    genesis_hash: Hash,
    [idle_count, slow_count]: [u64; 2],
    runtime: &Handle,
) -> JoinSet<()> {
    let counts = [idle_count / 2, idle_count.div_ceil(2), slow_count];
    let mut tasks = JoinSet::new();
    for (behaviour, count) in
        [Behaviour::IdleInHandshake, Behaviour::IdleAfterClaim, Behaviour::SlowReader].into_iter().zip(counts)
    {
        for (index, target) in (0..count).zip(targets.iter().cloned().cycle()) {
            let keep_connected = async move {
                sleep(RAMP_DURATION.mul_f64(index as f64 / count as f64)).await;
                loop {
                    let _ = hold_connection(&target, &genesis_hash, behaviour).await;
                    sleep(RAMP_DURATION).await;
                }
            };
            tasks.spawn_on(keep_connected, runtime);
        }
    }
    tasks
}

/// Returns when the node closes the connection.
async fn hold_connection(
    target: &PeerAddress,
    genesis_hash: &Hash,
    behaviour: Behaviour,
) -> Result<(), TransportError> {
    let mut stream = dial_tcp(&Environment::default(), target).await?;
    if let Behaviour::IdleInHandshake = behaviour {
        stream.write_u8(0).await?;
        return Ok(stream.read_u8().await.map(drop)?);
    }
    let (claim_request, limit) = (encode(&Request::Claim), MAXIMUM_MESSAGE_BYTES);
    let (mut connection, _) =
        transport::connect(stream, genesis_hash, &target.key, &claim_request, limit, ByteCounter::default())
            .await?;
    if let Behaviour::SlowReader = behaviour {
        let request =
            encode(&Request::Proof { after_height: 0, before_height: u64::MAX, header_limit: u16::MAX });
        connection.writer.write_messages(&vec![request; PIPELINED_REQUEST_COUNT]).await?;
    }
    loop {
        connection.reader.read_message(limit).await?;
        sleep(READ_INTERVAL).await;
    }
}
