//! Limits the header requests in flight to what the link delivers in about two seconds.

use std::time::Duration;

use superblock_chain::Hash;
use tokio::sync::watch;

use crate::peer::protocol::HeaderBatch;

const TARGET_DURATION: Duration = Duration::from_secs(2);
/// The bytes that may be in flight in any case, because slow responses can also come from busy sources.
const MINIMUM_BYTE_COUNT: usize = 96 << 10;
/// The encoded size of a header without a payload root.
const EMPTY_HEADER_BYTES: usize = 7;

#[derive(Clone, Copy)]
struct WindowState {
    response_count: usize,
    length: usize,
}

/// Starts with one request.
pub(super) struct HeaderWindow(watch::Sender<WindowState>);

impl HeaderWindow {
    pub fn new() -> Self {
        Self(watch::Sender::new(WindowState { response_count: 0, length: 1 }))
    }

    /// Returns once the request with `index` may be sent, with the number of requests that are then in flight.
    pub async fn wait_for_slot(&self, index: usize) -> usize {
        let mut states = self.0.subscribe();
        let state = states.wait_for(|state| index < state.response_count + state.length).await;
        (index + 1).saturating_sub(state.expect("the window holds the sender").response_count).max(1)
    }

    /// Records that `batch` took `duration` with `request_count` requests in flight.
    pub fn record_response(&self, batch: &HeaderBatch, request_count: usize, duration: Duration) {
        let root_count = batch.headers.iter().filter(|header| header.payload_root != Hash::ZERO).count();
        let byte_count = batch.headers.len() * EMPTY_HEADER_BYTES + root_count * size_of::<Hash>();
        let timed_length =
            request_count * TARGET_DURATION.as_millis() as usize / (duration.as_millis() as usize).max(1);
        let length = timed_length.max(MINIMUM_BYTE_COUNT / byte_count.max(1)).max(1);
        self.0.send_modify(|state| *state = WindowState { response_count: state.response_count + 1, length });
    }
}
