//! The datagrams that come closest to a stream's script.

use std::time::Duration;

use superblock_responder::split_body;
use superblock_wire::{
    datagram::{DatagramReply, MAXIMUM_BODY_LENGTH, Tag},
    encode,
};

use super::Action;

/// Returns the replies that carry `script` for a query of `length` bytes from `offset`, each with its delay.
///
/// A chunk leaves when the script has produced its last byte. A script that falls silent omits the last chunk,
/// a flood fills the largest body, and "unknown tip" or a close without a message becomes "unavailable".
pub fn convert_script(
    script: &[Action],
    tag: Tag,
    offset: u32,
    length: u32,
) -> Vec<(Duration, DatagramReply)> {
    let is_truncated = matches!(script.iter().find(|action| action.is_final()), Some(Action::StaySilent));
    let script = &script[..script.iter().position(Action::is_final).map_or(script.len(), |index| index + 1)];
    let mut body = encode(&script.iter().filter_map(Action::get_message).count());
    let mut time = Duration::ZERO;
    // The length of `body` at each time at which it grows.
    let mut progress = Vec::new();
    for action in script {
        match action {
            _ if action.is_unknown_tip() => return vec![(time, DatagramReply::Unavailable { tag })],
            Action::Close if progress.is_empty() => return vec![(time, DatagramReply::Unavailable { tag })],
            Action::Close | Action::StaySilent => {}
            Action::Delay(delay) => time += *delay,
            Action::Send(bytes) | Action::SendRaw(bytes) | Action::Flood(bytes) => {
                body.extend(bytes);
                if action.is_final() {
                    body.resize(MAXIMUM_BODY_LENGTH as usize, 0);
                }
                progress.push((body.len(), time));
            }
            Action::Drip { message, chunk_length, interval } => {
                for part in message.chunks(1.max(*chunk_length)) {
                    body.extend(part);
                    time += *interval;
                    progress.push((body.len(), time));
                }
            }
        }
    }
    if body.len() > MAXIMUM_BODY_LENGTH as usize {
        return vec![(time, DatagramReply::Unavailable { tag })];
    }
    body.extend(is_truncated.then_some(0));
    let schedule_reply = |reply| {
        let DatagramReply::Data { chunk, .. } = &reply else { return None };
        let end = chunk.offset as usize + chunk.bytes.len();
        progress.iter().find(|(body_length, _)| *body_length >= end).map(|(_, time)| (*time, reply))
    };
    split_body(tag, &body, offset, length).filter_map(schedule_reply).collect()
}
