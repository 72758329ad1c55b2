//! Events that one future sets and others await, on any runtime.

use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use event_listener::Event;
use futures_lite::future::or;

use super::ProcessLocal;

/// An event that can repeat.
#[derive(Debug, Default)]
pub(super) struct Signal {
    count: AtomicU64,
    /// It has a lock of its own.
    event: ProcessLocal<Event>,
}

impl Signal {
    fn get_event(&self) -> &Event {
        self.event.get_or_inherit(|_| Event::new())
    }

    pub(super) fn notify_all(&self) {
        self.count.fetch_add(1, Ordering::SeqCst);
        self.get_event().notify(usize::MAX);
    }

    /// Waits for a notification after this call, not after the first poll.
    pub(super) fn wait_for_next(&self) -> impl Future<Output = ()> {
        self.wait_for_count(self.count.load(Ordering::SeqCst) + 1)
    }

    async fn wait_for_count(&self, count: u64) {
        loop {
            let listener = self.get_event().listen();
            if self.count.load(Ordering::SeqCst) >= count {
                return;
            }
            listener.await;
        }
    }
}

/// An event that occurs at most once. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Flag(Arc<Signal>);

impl Flag {
    pub(super) fn set(&self) {
        self.0.notify_all();
    }

    pub(super) fn is_set(&self) -> bool {
        self.0.count.load(Ordering::SeqCst) > 0
    }

    /// Returns at once if it is set.
    pub async fn wait_until_set(&self) {
        self.0.wait_for_count(1).await
    }

    /// Runs `future`, and sets the flag once `event` completes. The machines that take the flag as their interruption then
    /// read the claims that wait in the sockets, which a cancellation would lose.
    pub(super) async fn set_on_event<T>(
        &self,
        event: impl Future<Output = ()>,
        future: impl Future<Output = T>,
    ) -> T {
        let set_flag = async {
            event.await;
            self.set();
            pending().await
        };
        or(set_flag, future).await
    }
}
