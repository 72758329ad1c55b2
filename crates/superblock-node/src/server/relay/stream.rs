//! Answers the requests of another relay on a Noise connection, outside the scheduler.

use std::sync::Arc;

use superblock_wire::{
    datagram::{DatagramReply, MAXIMUM_DATAGRAM_SIZE, PeerRequest},
    transport::Connection,
};

use super::batch::sign_claim;
use crate::server::Server;

/// Returns `None` unless `message` is an authentic request of a listed peer.
pub(in crate::server) async fn answer_message(server: &Arc<Server>, message: &[u8]) -> Option<Vec<u8>> {
    let request = PeerRequest::decode(message)?;
    let peer = server.relay.directory.load().find_peer(&request.sender).cloned();
    peer.filter(|peer| peer.authenticator.verify_request(&request))?.inbound_limit.wait_for_token().await;
    server.metrics.relay().served_count.inc();
    let signed = sign_claim(server, request.nonce)?;
    Some(DatagramReply::Claim { tag: request.tag, signed, cookie: request.cookie, stripe: None }.encode())
}

pub(in crate::server) async fn serve_connection(server: Arc<Server>, mut connection: Connection) {
    while let Ok(message) = connection.reader.read_message(MAXIMUM_DATAGRAM_SIZE).await
        && let Some(reply) = answer_message(&server, &message).await
        && connection.writer.write_message(&reply).await.is_ok()
    {}
}
