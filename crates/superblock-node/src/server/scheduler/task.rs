//! Runs a connection's future as jobs. The runtime only reports that its socket or timer is ready.

use std::{
    net::IpAddr,
    panic::AssertUnwindSafe,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures_util::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{Class, Scheduler};

/// Whether a connection's jobs are of [`Class::Admitted`]. Until then they are of [`Class::Handshake`].
#[derive(Clone, Default)]
pub(crate) struct Promotion(Arc<AtomicBool>);

impl Promotion {
    /// Continues as a job of [`Class::Admitted`].
    pub(crate) async fn promote_connection(&self) {
        self.0.store(true, SeqCst);
        end_job().await;
    }
}

/// Continues as a new job, after those of other clients.
pub(crate) async fn end_job() {
    let mut has_yielded = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

/// Returns the output of `future` in a new job, even if it is ready at once.
pub(crate) async fn start_job_after<T>(future: impl Future<Output = T>) -> T {
    let mut future = std::pin::pin!(future);
    match futures_util::future::poll_immediate(&mut future).await {
        Some(output) => end_job().map(|()| output).await,
        None => future.await,
    }
}

/// Executor libraries drop a cancelled future at its next turn. This drops it at once, because an
/// evicted connection must not keep its descriptor while it waits behind its own source's flood.
pub(super) struct ConnectionTask {
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    scheduler: Weak<Scheduler>,
    source: IpAddr,
    promotion: Promotion,
    is_queued: AtomicBool,
    is_cancelled: AtomicBool,
    is_overloaded: AtomicBool,
    end: Notify,
}

impl Wake for ConnectionTask {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, SeqCst)
            && let Some(scheduler) = self.scheduler.upgrade()
        {
            let class = if self.promotion.0.load(SeqCst) { Class::Admitted } else { Class::Handshake };
            scheduler.queue_connection(class, self.source, self);
        }
    }
}

impl ConnectionTask {
    pub(super) fn poll_future(self: Arc<Self>) {
        let (waker, mut guard) = (Waker::from(self.clone()), self.future.lock());
        self.is_queued.store(false, SeqCst);
        let mut context = Context::from_waker(&waker);
        if guard.take_if(|future| future.poll_unpin(&mut context).is_ready()).is_some() {
            self.end.notify_one();
        }
        drop(guard);
        self.drop_cancelled_future();
    }

    pub(super) fn report_overload(&self) {
        self.is_overloaded.store(true, SeqCst);
        self.end.notify_one();
    }

    /// If a thread is polling the future, that thread drops it afterwards.
    fn drop_cancelled_future(&self) {
        if self.is_cancelled.load(SeqCst)
            && let Some(mut future) = self.future.try_lock()
        {
            *future = None;
        }
    }
}

struct CancelOnDrop(Arc<ConnectionTask>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.is_cancelled.store(true, SeqCst);
        self.0.drop_cancelled_future();
    }
}

impl Scheduler {
    /// Runs the future that `serve` returns as jobs of `source`, until it ends or the result is dropped.
    /// The result is false if the scheduler dropped one of those jobs. A panic ends only this connection.
    pub(crate) fn run_connection<F: Future<Output = ()> + Send + 'static, S: FnOnce(Promotion) -> F>(
        self: &Arc<Self>,
        source: IpAddr,
        serve: S,
    ) -> impl Future<Output = bool> + use<F, S> {
        let promotion = Promotion::default();
        let future = AssertUnwindSafe(serve(promotion.clone())).catch_unwind().map(drop).boxed();
        let task = CancelOnDrop(Arc::new(ConnectionTask {
            future: Mutex::new(Some(future)),
            scheduler: Arc::downgrade(self),
            source,
            promotion,
            is_queued: AtomicBool::new(false),
            is_cancelled: AtomicBool::new(false),
            is_overloaded: AtomicBool::new(false),
            end: Notify::new(),
        }));
        task.0.wake_by_ref();
        async move {
            task.0.end.notified().await;
            !task.0.is_overloaded.load(SeqCst)
        }
    }
}
