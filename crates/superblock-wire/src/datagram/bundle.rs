//! Several requests to one machine in one packet, or two of its replies. Release 0.4.0 ignores a bundle.

use serde_bytes::Bytes;

use super::{
    BUNDLE, COOKIELESS_REQUESTS, DATA_REPLY, DATA_REQUEST, MAXIMUM_DATAGRAM_SIZE, RELAY_REQUEST,
    encode_datagram, get_segment_size, read_tag, split_header,
};

/// The most requests in a bundle, and so the most replies that a forged one can cause.
pub const MAXIMUM_BUNDLE_LENGTH: usize = 4;
/// The byte after the requests of a [joint](find_joint_tail_length) bundle. Release 0.5.0 ignores it.
const JOINT_MARKER: u8 = 1;

/// The limits for requests without a cookie count packets, so those travel alone.
fn can_bundle(requests: &[&[u8]]) -> bool {
    let needs_cookie = |kind: &u8| *kind != BUNDLE && !COOKIELESS_REQUESTS.contains(kind);
    (2..=MAXIMUM_BUNDLE_LENGTH).contains(&requests.len())
        && requests.iter().all(|request| request.first().is_some_and(needs_cookie))
}

/// Returns the requests of `packet` if it is a valid bundle, and otherwise `packet` itself.
pub fn split_bundle(packet: &[u8]) -> impl Iterator<Item = &[u8]> {
    let fields = split_header(packet).filter(|(kind, ..)| *kind == BUNDLE).map(|(.., fields)| fields);
    // The first byte is the count, which bounds the allocation.
    let fields = fields
        .filter(|fields| fields.first().is_some_and(|count| usize::from(*count) <= MAXIMUM_BUNDLE_LENGTH));
    let requests = fields.and_then(|fields| postcard::from_bytes::<Vec<&[u8]>>(fields).ok());
    let requests = requests.filter(|requests| can_bundle(requests));
    requests.is_none().then_some(packet).into_iter().chain(requests.into_iter().flatten())
}

/// Returns the bundle of the requests of `packet` and then `request`, unless they cannot share a packet.
pub fn extend_bundle(packet: &[u8], request: &[u8]) -> Option<Vec<u8>> {
    let requests = Vec::from_iter(split_bundle(packet).chain([request]));
    let tag = read_tag(packet).filter(|_| can_bundle(&requests))?;
    let bundle = encode_datagram(BUNDLE, tag, &Vec::from_iter(requests.into_iter().map(Bytes::new)));
    (bundle.len() <= MAXIMUM_DATAGRAM_SIZE).then_some(bundle)
}

/// Returns the bytes after the requests of `packet`, if it is a bundle of a data request and a relay request.
fn find_joint_padding(packet: &[u8]) -> Option<&[u8]> {
    let (BUNDLE, _, [2, fields @ ..]) = split_header(packet)? else { return None };
    match postcard::take_from_bytes::<(&[u8], &[u8])>(fields).ok()? {
        (([DATA_REQUEST, ..], [RELAY_REQUEST, ..]), padding) => Some(padding),
        _ => None,
    }
}

/// Makes `packet` a [joint](find_joint_tail_length) bundle, if it has the requests of one.
pub fn mark_joint_bundle(packet: &mut Vec<u8>, tail_length: u16) {
    if find_joint_padding(packet) == Some(&[]) {
        packet.push(JOINT_MARKER);
        packet.extend(tail_length.to_be_bytes());
    }
}

/// Returns the number of bytes at the end of the requested update that the client has, if `packet` is a *joint* bundle of a data request
/// and a relay request. A node may send that update with the claims, for the heaviest of their tips that it serves, and [pack](pack_reply) the replies.
pub fn find_joint_tail_length(packet: &[u8]) -> Option<u16> {
    let [JOINT_MARKER, high, low] = *find_joint_padding(packet)? else { return None };
    Some(u16::from_be_bytes([high, low]))
}

/// Appends the data reply `reply` to the last of the concatenated data `replies`, if both fit one packet. Returns whether they do.
pub fn pack_reply(replies: &mut Vec<u8>, reply: &[u8]) -> bool {
    let size = get_segment_size(replies);
    let fits = replies.first() == Some(&DATA_REPLY) && (replies.len() - 1) % size + 1 + reply.len() <= size;
    replies.extend_from_slice(if fits { reply } else { &[] });
    fits
}

/// Returns the two data replies of `packet` if it is [packed](pack_reply), and otherwise `packet` itself.
pub fn split_replies(packet: &[u8]) -> impl Iterator<Item = &[u8]> {
    let fields = split_header(packet).filter(|(kind, ..)| *kind == DATA_REPLY).map(|(.., fields)| fields);
    let second = fields.and_then(|fields| postcard::take_from_bytes::<([u8; 8], &[u8])>(fields).ok());
    let second = second.map(|(_, rest)| rest).filter(|rest| rest.first() == Some(&DATA_REPLY));
    [&packet[..packet.len() - second.map_or(0, <[u8]>::len)]].into_iter().chain(second)
}
