//! A listed peer that answers claim requests on both carriers, and serves nothing else.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use superblock_chain::MemoryChain;
use superblock_net::transport::{ByteCounter, EncryptedRequest};
use superblock_node::server::bind_listener;
use superblock_proof::Prover;
use superblock_responder::{DatagramResponder, StreamResponder};
use superblock_wire::{
    KeyPair, PeerAddress, Request,
    datagram::{MAXIMUM_DATAGRAM_SIZE, PeerRequest},
    decode,
    message::MAXIMUM_REQUEST_BYTES,
    relay::KeyPrefix,
};
use tokio::{
    net::{TcpListener, TcpStream, UdpSocket},
    task::JoinSet,
};

#[derive(Clone)]
pub struct Behavior {
    pub prover: Arc<Prover>,
    pub answers_tcp: bool,
    /// If set, the only node whose datagrams it answers.
    pub only_sender: Option<KeyPrefix>,
}

pub struct MockPeer {
    pub key_pair: KeyPair,
    pub address: PeerAddress,
    pub behavior: Arc<Mutex<Behavior>>,
    _tasks: JoinSet<()>,
}

pub fn build_prover(chain: &MemoryChain) -> Arc<Prover> {
    superblock_testkit::chains::build_prover(chain.clone())
}

async fn answer_datagrams(socket: UdpSocket, key_pair: KeyPair, behavior: Arc<Mutex<Behavior>>) {
    let genesis_hash = behavior.lock().prover.view().consensus().genesis().hash;
    let (responder, mut buffer) =
        (DatagramResponder::new(genesis_hash, key_pair, [0; 16]), [0; MAXIMUM_DATAGRAM_SIZE]);
    while let Ok((length, address)) = socket.recv_from(&mut buffer).await {
        let Behavior { prover, only_sender, .. } = behavior.lock().clone();
        if only_sender.is_none()
            || only_sender == PeerRequest::decode(&buffer[..length]).map(|request| request.sender)
        {
            for reply in responder.respond_to_datagram(&prover, Duration::ZERO, address, &buffer[..length]) {
                socket.send_to(&reply, address).await.unwrap();
            }
        }
    }
}

async fn answer_connection(stream: TcpStream, key_pair: KeyPair, behavior: Behavior) -> Option<()> {
    let encrypted =
        EncryptedRequest::receive(stream, MAXIMUM_REQUEST_BYTES, ByteCounter::default()).await.ok()?;
    let genesis_hash = behavior.prover.view().consensus().genesis().hash;
    let (incoming, message) = encrypted.decrypt(&genesis_hash, &key_pair).await.ok()?;
    if behavior.answers_tcp && matches!(decode(&message), Ok(Request::Batch { tip: None, .. })) {
        incoming
            .respond(&StreamResponder::new(key_pair).respond(&behavior.prover, &message).unwrap())
            .await
            .ok()?;
    }
    Some(())
}

async fn accept_connections(listener: TcpListener, key_pair: KeyPair, behavior: Arc<Mutex<Behavior>>) {
    while let Ok((stream, _)) = listener.accept().await {
        tokio::spawn(answer_connection(stream, key_pair.clone(), behavior.lock().clone()));
    }
}

impl MockPeer {
    pub async fn start(chain: &MemoryChain) -> Self {
        let (listener, socket) = loop {
            let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
            if let Ok(socket) = UdpSocket::bind(listener.local_addr().unwrap()).await {
                break (listener, socket);
            }
        };
        let (key_pair, mut tasks) = (KeyPair::generate(), JoinSet::new());
        let address = PeerAddress::from_key_pair(&key_pair, socket.local_addr().unwrap());
        let behavior = Arc::new(Mutex::new(Behavior {
            prover: build_prover(chain),
            answers_tcp: true,
            only_sender: None,
        }));
        tasks.spawn(answer_datagrams(socket, key_pair.clone(), behavior.clone()));
        tasks.spawn(accept_connections(listener, key_pair.clone(), behavior.clone()));
        Self { key_pair, address, behavior, _tasks: tasks }
    }
}
