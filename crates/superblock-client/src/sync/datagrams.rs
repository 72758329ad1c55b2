//! Matches each datagram with its request.

use std::time::Duration;

use rand::Rng;
use superblock_wire::datagram::{
    ByteRange, CHUNK_LENGTH, DatagramReply, DatagramRequest, MAXIMUM_UPDATE_LENGTH, Tag,
};

use super::{Action, Endpoint, SyncMachine};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// A claim, perhaps with a stripe. A probe has the number of answers that it still needs.
    Claim { is_first: bool, probe_count: u32 },
    /// A claim whose delay shows whether the link is busy.
    LinkCheck,
    /// Data of the download with this index.
    Download(usize),
}

/// A request that can still be answered.
#[derive(Clone, Copy, Debug)]
pub(super) struct SentDatagram {
    tag: Tag,
    pub(super) endpoint: Endpoint,
    pub(super) purpose: Purpose,
    pub(super) range: Option<ByteRange>,
    /// The run time at which it was sent.
    pub(super) run_time: Duration,
    /// The number of round trips that its reply completes.
    round_trip_count: usize,
    /// The chunks and the bytes that it may still deliver, so that a flood of replies cannot fill the memory.
    remaining_chunk_count: u32,
    remaining_length: usize,
}

impl SyncMachine {
    pub(super) fn send_datagram(
        &mut self,
        endpoint: Endpoint,
        purpose: Purpose,
        range: Option<ByteRange>,
        build_request: impl FnOnce(Tag) -> DatagramRequest,
    ) {
        // An overloaded node answers some sessions and not others, so each probe draws its own.
        let is_probe = matches!(purpose, Purpose::Claim { probe_count: 1.., .. });
        let session = if is_probe { self.generator.random() } else { self.session };
        let tag = Tag { session, request: self.generator.random() };
        self.actions.push_back(Action::SendDatagram { endpoint, datagram: build_request(tag).encode() });
        self.sent_datagrams.push(SentDatagram {
            tag,
            endpoint,
            purpose,
            range,
            run_time: self.clock.get_run_time(),
            round_trip_count: self.round_trip_count + 1,
            remaining_chunk_count: range.map_or(0, |range| range.length.div_ceil(CHUNK_LENGTH)).max(1),
            remaining_length: range.map_or(0, |range| range.length as usize),
        });
    }

    /// A datagram that answers no request blames nobody. It occupies the link like any other, so a flood
    /// does not run down an honest peer's timeouts.
    pub(super) fn receive_datagram(&mut self, datagram: &[u8]) {
        let busy_duration = self.record_read(datagram.len());
        if self.accept_datagram(datagram).is_none() {
            self.unrequested_byte_count += datagram.len();
            self.link_check.wasted_duration += busy_duration;
        }
    }

    fn accept_datagram(&mut self, datagram: &[u8]) -> Option<()> {
        let reply = DatagramReply::decode(datagram)?;
        let (DatagramReply::Claim { tag, .. }
        | DatagramReply::Data { tag, .. }
        | DatagramReply::Unavailable { tag }) = reply;
        let index = self.sent_datagrams.iter().position(|sent| sent.tag == tag)?;
        let sent = self.sent_datagrams[index];
        let round_trip_count = self.round_trip_count.max(sent.round_trip_count);
        let (chunk, is_final) = match (reply, sent.purpose) {
            (DatagramReply::Claim { signed, cookie, stripe, .. }, _)
                if self.accept_signed_claim(&sent, &signed, cookie) =>
            {
                (stripe, true)
            }
            (DatagramReply::Data { chunk, .. }, Purpose::Download(_)) => {
                let is_final = chunk.bytes.len() >= sent.remaining_length || sent.remaining_chunk_count == 1;
                (Some(chunk), is_final)
            }
            (DatagramReply::Unavailable { .. }, Purpose::Download(download)) => {
                self.downloads[download].expire_request();
                (None, true)
            }
            _ => return None,
        };
        self.round_trip_count = round_trip_count;

        if let Some(chunk) = chunk.filter(|chunk| {
            sent.range.is_some()
                && chunk.body_length <= MAXIMUM_UPDATE_LENGTH
                && chunk.bytes.len() <= sent.remaining_length
        }) {
            self.sent_datagrams[index].remaining_length -= chunk.bytes.len();
            self.accept_chunk(&sent, chunk);
        }
        self.sent_datagrams[index].remaining_chunk_count -= 1;
        if is_final {
            self.sent_datagrams.swap_remove(index);
        }
        Some(())
    }
}
