//! Following the chain with watched payments.

use std::{sync::Arc, time::Duration};

use superblock_client::{Client, ProcessLocal, Watchlist};
use tokio::sync::Mutex;

use crate::{
    call::{Cancellation, convert_milliseconds, run_call},
    client::WalletClient,
    common_types::{BlockId, convert_all},
    error::{WalletError, parse_argument},
    payments::Payment,
    results::SyncResult,
};

/// Reports new tips and the changes of watched payments. It uses the network only during a wait.
#[derive(uniffi::Object)]
pub struct Follower {
    follower: ProcessLocal<SharedFollower>,
    watchlist: Watchlist,
    client: Arc<Client>,
    interval: Duration,
    timeout: Duration,
}

type SharedFollower = Arc<Mutex<superblock_client::Follower<'static>>>;

impl Follower {
    /// A child that was forked during a wait gets a new follower of the same payments.
    fn get_follower(&self) -> &SharedFollower {
        self.follower.get_or_inherit(|parent| match parent.try_lock() {
            Ok(_) => parent.clone(),
            Err(_) => {
                let follower = self.client.follow_shared(self.interval, self.timeout);
                Arc::new(follower.with_watchlist(self.watchlist.clone()).into())
            }
        })
    }
}

#[uniffi::export]
impl Follower {
    /// Returns a follower that checks the chain every `interval_ms`, each time within `timeout_ms`.
    #[uniffi::constructor(default(interval_ms = 5000, timeout_ms = 45000))]
    pub fn new(client: &WalletClient, interval_ms: u32, timeout_ms: u32) -> Self {
        let [interval, timeout] = [interval_ms, timeout_ms].map(convert_milliseconds);
        let follower = client.0.follow_shared(interval, timeout);
        let watchlist = follower.get_watchlist();
        Self {
            follower: ProcessLocal::new(Arc::new(follower.into())),
            watchlist,
            client: client.0.clone(),
            interval,
            timeout,
        }
    }

    /// Watches a payment, also during a wait. `last_block` is the block that the app stored for it.
    #[uniffi::method(default(last_block = None))]
    pub fn watch_payment(
        &self,
        transaction_id: String,
        last_block: Option<BlockId>,
    ) -> Result<(), WalletError> {
        let last_block = last_block.map(|block| block.parse("last_block")).transpose()?;
        self.watchlist.watch_payment(parse_argument("transaction_id", &transaction_id)?, last_block);
        Ok(())
    }

    /// Stops watching a payment.
    pub fn unwatch_payment(&self, transaction_id: String) -> Result<(), WalletError> {
        self.watchlist.unwatch_payment(&parse_argument("transaction_id", &transaction_id)?);
        Ok(())
    }

    /// Like `WalletClient.restore_result`. The next wait syncs at once, and its events begin with those of `update`.
    pub fn restore_update(&self, update: FollowUpdate) -> Result<(), WalletError> {
        update.restore(&self.client, &self.watchlist)
    }

    /// Blocks until there is a new tip, a changed payment or an undecided sync.
    #[uniffi::method(default(cancellation = None))]
    pub fn wait_for_update(
        &self,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<FollowUpdate, WalletError> {
        let (follower, watchlist) = (self.get_follower().clone(), self.watchlist.clone());
        let call = async move |_: &Client| follower.lock().await.wait_for_payments().await;
        let undo = move |client: &Client, update: FollowUpdate| _ = update.restore(client, &watchlist);
        run_call(&self.client, Duration::MAX, cancellation, call, undo)
    }
}

/// A change of a watched payment.
#[derive(uniffi::Record)]
pub struct PaymentEvent {
    /// The transaction id.
    id: String,
    /// `confirmed` or `reorged`. Ignore other kinds.
    kind: String,
    /// The block that contains the payment, or that was orphaned.
    block: BlockId,
}

/// What a follower reports.
#[derive(uniffi::Record)]
pub struct FollowUpdate {
    /// The tip, or why there is none.
    pub(crate) sync: SyncResult,
    /// Every watched payment.
    payments: Vec<Payment>,
    /// The changes since the last update. A payment that moved is reorged, then confirmed.
    events: Vec<PaymentEvent>,
}

impl FollowUpdate {
    fn restore(self, client: &Client, watchlist: &Watchlist) -> Result<(), WalletError> {
        let mut events = Vec::new();
        for PaymentEvent { id, kind, block } in self.events {
            let (id, block) = (parse_argument("events", &id)?, block.parse("events")?);
            events.extend(superblock_client::PaymentEvent::from_code(id, &kind, block));
        }
        watchlist.restore_update(events, self.sync.restore_notices(client)?);
        Ok(())
    }
}

impl From<superblock_client::FollowUpdate> for FollowUpdate {
    fn from(update: superblock_client::FollowUpdate) -> Self {
        let events = update.events.into_iter().map(|event| PaymentEvent {
            id: event.id.to_string(),
            kind: event.kind.get_code().to_owned(),
            block: event.block.into(),
        });
        Self { sync: update.sync.into(), payments: convert_all(update.payments), events: events.collect() }
    }
}
