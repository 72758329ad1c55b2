//! The wallet of `superblock-client-core` on a JavaScript host. `typescript/index.ts` wraps it in the package's API.
//!
//! Each call returns a promise of the JSON value of its result, or of `undefined` if its `cancellation` has settled first.

mod host;
mod session;
mod socket;
mod storage;

use std::{path::Path, rc::Rc, sync::Arc, time::Duration};

use futures_lite::future::{BoxedLocal, or};
use js_sys::{Function, Promise};
use send_wrapper::SendWrapper;
use serde::{Serialize, Serializer};
use superblock_chain::Hash;
use superblock_client_core::{
    serialize_fields,
    state::BlockId,
    sync::{SyncOptions, Transport, WebSocketUse},
    wallet::{
        self, ClientError, Phase, Progress, ProgressListener, SendOptions, Storage, StoredTip, Wallet,
        WalletOptions, Watchlist,
    },
};
use superblock_wire::{NetworkFile, TextFile};
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::{JsFuture, future_to_promise, spawn_local};

use crate::{
    host::{StateStorage, WebPlatform, catch_traps, create_error, sleep},
    storage::WebStorage,
};

fn convert_error(error: ClientError) -> JsValue {
    let code = match error {
        ClientError::NetworkFile(_) | ClientError::NoPeers | ClientError::NoPublisher => "network_file",
        ClientError::Transaction(_) | ClientError::PeerList(_) => "invalid_argument",
        _ => "state",
    };
    create_error(code, &error.to_string())
}

fn parse_hash(name: &str, text: &str) -> Result<Hash, JsValue> {
    text.parse().map_err(|cause| create_error("invalid_argument", &format!("invalid {name}: {cause}")))
}

fn parse_hashes(name: &str, texts: &[String]) -> Result<Vec<Hash>, JsValue> {
    texts.iter().map(|text| parse_hash(name, text)).collect()
}

fn convert_duration(milliseconds: u32) -> Duration {
    Duration::from_millis(milliseconds.into())
}

/// A claim can have any height, and the serializer would refuse one above 2^53 as a `number`.
fn convert_result(value: impl Serialize) -> JsValue {
    let serializer =
        serde_wasm_bindgen::Serializer::json_compatible().serialize_large_number_types_as_bigints(true);
    value.serialize(&serializer).expect("a result has only string keys")
}

/// Serializes a result that no command prints.
struct Fields<T>(T);

impl Serialize for Fields<Progress> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_fields!(serializer, {
            phase: match self.0.phase {
                Phase::Connecting => "connecting",
                Phase::Verifying => "verifying",
                Phase::Confirming => "confirming",
                Phase::Saving => "saving",
            },
            answered_peer_count: self.0.answered_peer_count,
            received_byte_count: self.0.received_byte_count,
            network_failure: self.0.network_failure.map(|failure| failure.get_code()),
            expected_wait_ms: self.0.expected_wait.map(|wait| wait.as_millis() as u64),
        })
    }
}

impl Serialize for Fields<StoredTip> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_fields!(serializer, {
            tip: self.0.tip,
            tip_timestamp: self.0.tip_timestamp,
            age_ms: self.0.age.as_millis() as u64,
        })
    }
}

fn create_progress_listener(on_progress: Function) -> ProgressListener {
    let on_progress = SendWrapper::new(on_progress);
    Arc::new(move |progress| _ = on_progress.call1(&JsValue::NULL, &convert_result(Fields(progress))))
}

/// See [`wallet::compute_transaction_id`].
#[wasm_bindgen(js_name = computeTransactionId)]
pub fn compute_transaction_id(bytes: &[u8]) -> String {
    wallet::compute_transaction_id(bytes).to_string()
}

/// A [`Wallet`] with its storage.
#[wasm_bindgen]
#[derive(Clone)]
pub struct Client {
    wallet: Arc<Wallet<WebPlatform>>,
    storage: Option<Arc<WebStorage>>,
}

async fn wait_for_cancellation(cancellation: Promise) {
    let _ = JsFuture::from(cancellation).await;
}

impl Client {
    /// Returns the promise of a call that gives `None` if it is cancelled.
    fn start_call(&self, call: BoxedLocal<Option<Result<JsValue, ClientError>>>) -> Promise {
        let wallet = self.wallet.clone();
        future_to_promise(async {
            let result = catch_traps(call).await;
            // A page never closes its client. The timer fires after the app's handlers of the result have run.
            spawn_local(catch_traps(Box::pin(async move {
                sleep(Duration::ZERO).await;
                wallet.save_notices(Duration::ZERO);
            })));
            result.unwrap_or(Ok(JsValue::UNDEFINED)).map_err(convert_error)
        })
    }

    /// Runs `call` until `cancellation` settles. A write that has started then continues in the storage's queue.
    fn run_call<T: Serialize>(
        &self,
        cancellation: Promise,
        call: impl AsyncFnOnce(&Wallet<WebPlatform>) -> Result<T, ClientError> + 'static,
    ) -> Promise {
        let wallet = self.wallet.clone();
        let cancel = async {
            wait_for_cancellation(cancellation).await;
            None
        };
        self.start_call(Box::pin(or(async move { Some(call(&wallet).await.map(convert_result)) }, cancel)))
    }

    /// Like [`Self::run_call`], for a call without a timeout, which does not read the storage itself.
    fn run_offline_call<T: Serialize>(
        &self,
        cancellation: Promise,
        call: impl AsyncFnOnce(&Wallet<WebPlatform>) -> Result<T, ClientError> + 'static,
    ) -> Promise {
        let storage = self.storage.clone();
        self.run_call(cancellation, async move |wallet| {
            if let Some(storage) = storage {
                storage.refresh().await;
            }
            call(wallet).await
        })
    }
}

#[wasm_bindgen]
impl Client {
    /// `create_storage` takes the genesis hash, and returns a `StateStorage`, or nothing for a state in memory.
    pub async fn open(
        network_text: String,
        create_storage: Function,
        on_progress: Option<Function>,
    ) -> Result<Client, JsValue> {
        let network = NetworkFile::parse(&TextFile::new(Path::new("networkText"), network_text))
            .map_err(|error| convert_error(error.into()))?;
        if network.roles.entries.iter().all(|entry| entry.websocket.is_none()) {
            let message = "networkText lists no entry with a ws:// or wss:// address, and this package can reach no other node";
            return Err(create_error("network_file", message));
        }
        let storage =
            match create_storage.call1(&JsValue::NULL, &network.genesis_hash().to_string().into())? {
                host if host.is_undefined() => None,
                host => Some(WebStorage::open(host.unchecked_into::<StateStorage>()).await),
            };
        let sync = SyncOptions {
            transport: Transport::Streams,
            websocket_use: WebSocketUse::Exclusive,
            // A hidden tab runs its timers once a second.
            timer_resolution: Duration::from_secs(1),
            ..SyncOptions::default()
        };
        let options = WalletOptions {
            sync,
            on_progress: on_progress.map(create_progress_listener),
            ..WalletOptions::default()
        };
        let wallet = Wallet::new(WebPlatform, network, storage.clone(), options).map_err(convert_error)?;
        Ok(Self { wallet: Arc::new(wallet), storage })
    }

    /// See [`Wallet::sync`].
    pub fn sync(&self, timeout_ms: u32, cancellation: Promise) -> Promise {
        self.run_call(cancellation, async move |wallet| wallet.sync(convert_duration(timeout_ms)).await)
    }

    /// See [`Wallet::send_until_cancelled`].
    pub fn send(
        &self,
        bytes: Vec<u8>,
        is_first_attempt: bool,
        timeout_ms: u32,
        cancellation: Promise,
    ) -> Promise {
        let (timeout, options) = (convert_duration(timeout_ms), SendOptions { is_first_attempt });
        let (wallet, cancellation) = (self.wallet.clone(), wait_for_cancellation(cancellation));
        self.start_call(Box::pin(async move {
            let result = wallet.send_until_cancelled(&bytes, timeout, options, cancellation).await;
            result.map(|report| report.map(convert_result)).transpose()
        }))
    }

    /// See [`Wallet::confirm`].
    pub fn confirm(&self, id: &str, timeout_ms: u32, cancellation: Promise) -> Result<Promise, JsValue> {
        let (id, timeout) = (parse_hash("transactionId", id)?, convert_duration(timeout_ms));
        Ok(self.run_call(cancellation, async move |wallet| wallet.confirm(id, timeout).await))
    }

    /// See [`Wallet::confirm_many`].
    #[wasm_bindgen(js_name = confirmMany)]
    pub fn confirm_many(
        &self,
        ids: Vec<String>,
        timeout_ms: u32,
        cancellation: Promise,
    ) -> Result<Promise, JsValue> {
        let (ids, timeout) = (parse_hashes("transactionIds", &ids)?, convert_duration(timeout_ms));
        Ok(self.run_call(cancellation, async move |wallet| wallet.confirm_many(&ids, timeout).await))
    }

    /// See [`Wallet::check_blocks`]. `hashes` and `heights` have the same order.
    #[wasm_bindgen(js_name = checkBlocks)]
    pub fn check_blocks(
        &self,
        hashes: Vec<String>,
        heights: Vec<f64>,
        timeout_ms: u32,
        cancellation: Promise,
    ) -> Result<Promise, JsValue> {
        let blocks = parse_hashes("blocks", &hashes)?.into_iter().zip(heights);
        let blocks = Vec::from_iter(blocks.map(|(hash, height)| BlockId { height: height as u64, hash }));
        let timeout = convert_duration(timeout_ms);
        Ok(self.run_call(cancellation, async move |wallet| wallet.check_blocks(&blocks, timeout).await))
    }

    /// See [`Wallet::get_stored_tip`].
    #[wasm_bindgen(js_name = getStoredTip)]
    pub fn get_stored_tip(&self, cancellation: Promise) -> Promise {
        self.run_offline_call(cancellation, async |wallet| Ok(wallet.get_stored_tip()?.map(Fields)))
    }

    /// See [`Wallet::list_sends`].
    #[wasm_bindgen(js_name = listSends)]
    pub fn list_sends(&self, cancellation: Promise) -> Promise {
        self.run_offline_call(cancellation, async |wallet| wallet.list_sends())
    }

    /// See [`Wallet::withdraw_send`].
    #[wasm_bindgen(js_name = withdrawSend)]
    pub fn withdraw_send(&self, id: &str, cancellation: Promise) -> Result<Promise, JsValue> {
        let id = parse_hash("transactionId", id)?;
        Ok(self.run_offline_call(cancellation, async move |wallet| wallet.withdraw_send(id).await))
    }

    /// See [`Wallet::resume_send`].
    #[wasm_bindgen(js_name = resumeSend)]
    pub fn resume_send(&self, bytes: Vec<u8>, cancellation: Promise) -> Promise {
        self.run_offline_call(cancellation, async move |wallet| wallet.resume_send(&bytes).await)
    }

    /// See [`Wallet::import_peer_list`].
    #[wasm_bindgen(js_name = importPeerList)]
    pub fn import_peer_list(&self, bytes: Vec<u8>, cancellation: Promise) -> Promise {
        self.run_offline_call(cancellation, async move |wallet| wallet.import_peer_list(&bytes).await)
    }

    /// See [`Wallet::notify_network_change`].
    #[wasm_bindgen(js_name = notifyNetworkChange)]
    pub fn notify_network_change(&self) {
        self.wallet.notify_network_change();
    }

    /// See [`wallet::Follower::new`].
    pub fn follow(&self, interval_ms: u32, timeout_ms: u32) -> Follower {
        let follower = wallet::Follower::new(
            self.wallet.clone(),
            convert_duration(interval_ms),
            convert_duration(timeout_ms),
        );
        Follower {
            client: self.clone(),
            watchlist: follower.get_watchlist(),
            follower: Rc::new(follower.into()),
        }
    }
}

/// A [`wallet::Follower`].
#[wasm_bindgen]
pub struct Follower {
    client: Client,
    watchlist: Watchlist,
    follower: Rc<async_lock::Mutex<wallet::Follower<WebPlatform>>>,
}

#[wasm_bindgen]
impl Follower {
    /// See [`wallet::Follower::wait_for_payments`].
    #[wasm_bindgen(js_name = waitForUpdate)]
    pub fn wait_for_update(&self, cancellation: Promise) -> Promise {
        let follower = self.follower.clone();
        self.client.run_call(cancellation, async move |_| follower.lock().await.wait_for_payments().await)
    }

    /// See [`Watchlist::watch_payment`]. `height` counts only with a `block_hash`.
    #[wasm_bindgen(js_name = watchPayment)]
    pub fn watch_payment(&self, id: &str, block_hash: Option<String>, height: f64) -> Result<(), JsValue> {
        let hash = block_hash.map(|hash| parse_hash("lastBlock.hash", &hash)).transpose()?;
        self.watchlist.watch_payment(
            parse_hash("transactionId", id)?,
            hash.map(|hash| BlockId { height: height as u64, hash }),
        );
        Ok(())
    }

    /// See [`Watchlist::unwatch_payment`].
    #[wasm_bindgen(js_name = unwatchPayment)]
    pub fn unwatch_payment(&self, id: &str) -> Result<(), JsValue> {
        self.watchlist.unwatch_payment(&parse_hash("transactionId", id)?);
        Ok(())
    }
}
