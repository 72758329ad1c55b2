//! Limits the header requests in flight to what the link delivers in about two seconds.
//!
//! Only the next batch can be validated, and so renew a seed's claim. It must not wait behind many later ones.

use std::time::Duration;

use superblock_chain::Hash;
use tokio::sync::watch;

use crate::peer::protocol::HeaderBatch;

const TARGET_DURATION: Duration = Duration::from_secs(2);
/// The bytes that may be in flight for up to [`MAXIMUM_DURATION`], because slow responses can also come from busy sources.
const MINIMUM_BYTE_COUNT: usize = 96 << 10;
const MAXIMUM_DURATION: Duration = Duration::from_secs(6);
/// The encoded size of a header without a payload root.
const EMPTY_HEADER_BYTES: usize = 7;

#[derive(Clone, Copy)]
struct WindowState {
    next_index: usize,
    response_count: usize,
    length: usize,
}

/// Starts with one request.
pub(super) struct HeaderWindow(watch::Sender<WindowState>);

impl HeaderWindow {
    pub fn new() -> Self {
        Self(watch::Sender::new(WindowState { next_index: 0, response_count: 0, length: 1 }))
    }

    /// Returns once the request with `index` may be sent, with the number of requests that are then in flight.
    pub async fn wait_for_slot(&self, index: usize) -> usize {
        let mut states = self.0.subscribe();
        let has_slot =
            |state: &WindowState| index == state.next_index && index < state.response_count + state.length;
        let response_count =
            states.wait_for(has_slot).await.expect("the window holds the sender").response_count;
        self.0.send_modify(|state| state.next_index += 1);
        (index + 1).saturating_sub(response_count).max(1)
    }

    /// Records that `batch` took `duration` with `request_count` requests in flight.
    pub fn record_response(&self, batch: &HeaderBatch, request_count: usize, duration: Duration) {
        let root_count = batch.headers.iter().filter(|header| header.payload_root != Hash::ZERO).count();
        let byte_count = batch.headers.len() * EMPTY_HEADER_BYTES + root_count * size_of::<Hash>();
        let count_requests = |limit: Duration| {
            request_count * limit.as_millis() as usize / (duration.as_millis() as usize).max(1)
        };
        let length = (MINIMUM_BYTE_COUNT / byte_count.max(1))
            .clamp(count_requests(TARGET_DURATION), count_requests(MAXIMUM_DURATION))
            .max(1);
        self.0.send_modify(|state| (state.response_count, state.length) = (state.response_count + 1, length));
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use superblock_chain::CompactHeader;

    use super::*;

    fn create_window(first_response_duration: Duration) -> HeaderWindow {
        let headers = vec![CompactHeader { timestamp: 0, nonce: 0, payload_root: Hash::ZERO }; 1024];
        let batch = HeaderBatch { parent_height: 0, parent_hash: Hash::ZERO, last_hash: Hash::ZERO, headers };
        let window = HeaderWindow::new();
        assert!(window.wait_for_slot(0).now_or_never().is_some());
        window.record_response(&batch, 1, first_response_duration);
        window
    }

    #[test]
    fn requests_get_their_slots_in_order() {
        let window = create_window(Duration::from_millis(1));
        assert_eq!(
            [2, 1, 2].map(|index| window.wait_for_slot(index).now_or_never()),
            [None, Some(1), Some(2)]
        );
    }

    #[test]
    fn slow_link_gets_the_requests_of_six_seconds() {
        let window = create_window(Duration::from_secs(3));
        assert_eq!((1..).map_while(|index| window.wait_for_slot(index).now_or_never()).count(), 2);
    }
}
