//! Several requests to one machine in one packet. Release 0.4.0 ignores a bundle.

use serde_bytes::Bytes;

use super::{BUNDLE, COOKIELESS_REQUESTS, MAXIMUM_DATAGRAM_SIZE, encode_datagram, read_tag, split_header};

/// The most requests in a bundle, and so the most replies that a forged one can cause.
pub const MAXIMUM_BUNDLE_LENGTH: usize = 4;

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
