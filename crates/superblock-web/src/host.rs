//! The functions of `typescript/host.ts`, and the [`Platform`] on top of them.

use std::{future::poll_fn, task::Poll, time::Duration};

use futures_lite::future::BoxedLocal;
use gloo_timers::future::TimeoutFuture;
use js_sys::{Promise, Uint8Array};
use superblock_chain::Consensus;
use superblock_client_core::{TrafficBudget, sync::Transport, wallet::Platform};
use superblock_wire::{PeerAddress, Roles};
use wasm_bindgen::prelude::*;

use crate::{session::WebSession, storage::WebStorage};

#[wasm_bindgen(raw_module = "./host.js")]
extern "C" {
    #[wasm_bindgen(js_name = getElapsedMs)]
    fn get_elapsed_ms() -> f64;
    #[wasm_bindgen(js_name = isOffline)]
    pub(crate) fn is_offline() -> bool;
    #[wasm_bindgen(js_name = runGuarded)]
    fn run_guarded(task: &mut dyn FnMut());
    #[wasm_bindgen(js_name = describeError)]
    pub(crate) fn describe_error(error: JsValue) -> String;
    #[wasm_bindgen(js_name = createError)]
    pub(crate) fn create_error(code: &str, message: &str) -> JsValue;

    pub(crate) type Socket;
    /// `on_event` gets no bytes when the socket opens, the bytes of each message, and at last the cause of its end.
    #[wasm_bindgen(constructor, catch)]
    pub(crate) fn new(url: &str, on_event: &SocketListener) -> Result<Socket, JsValue>;
    #[wasm_bindgen(method)]
    pub(crate) fn send(this: &Socket, bytes: &[u8]);
    /// No event follows.
    #[wasm_bindgen(method)]
    pub(crate) fn close(this: &Socket);
}

#[wasm_bindgen]
extern "C" {
    /// Implements `StateStorage` of `typescript/storage.ts`.
    pub type StateStorage;
    #[wasm_bindgen(method, getter)]
    pub(crate) fn name(this: &StateStorage) -> String;
    #[wasm_bindgen(method, catch)]
    pub(crate) fn load(this: &StateStorage) -> Result<Promise, JsValue>;
    #[wasm_bindgen(method, catch, js_name = compareAndSwap)]
    pub(crate) fn compare_and_swap(
        this: &StateStorage,
        expected: Option<Uint8Array>,
        bytes: Uint8Array,
    ) -> Result<Promise, JsValue>;
    #[wasm_bindgen(method, catch, js_name = backUpCorruption)]
    pub(crate) fn back_up_corruption(this: &StateStorage, bytes: Uint8Array) -> Result<Promise, JsValue>;
    #[wasm_bindgen(method, getter, js_name = sendIndex)]
    pub(crate) fn send_index(this: &StateStorage) -> Option<SendIndexStorage>;

    /// Implements `SendIndexStorage` of `typescript/storage.ts`.
    pub type SendIndexStorage;
    #[wasm_bindgen(method, catch)]
    pub(crate) fn load(this: &SendIndexStorage) -> Result<Promise, JsValue>;
    #[wasm_bindgen(method, catch)]
    pub(crate) fn store(this: &SendIndexStorage, bytes: Uint8Array) -> Result<Promise, JsValue>;
}

pub(crate) type SocketListener = Closure<dyn Fn(Vec<u8>, Option<String>)>;

/// A panic is a trap without a message. The host catches it, and rejects the running calls.
pub(crate) fn catch_traps<T>(mut future: BoxedLocal<T>) -> impl Future<Output = T> {
    poll_fn(move |context| {
        let mut poll = Poll::Pending;
        run_guarded(&mut || poll = future.as_mut().poll(context));
        poll
    })
}

pub(crate) fn get_time() -> Duration {
    Duration::from_secs_f64(get_elapsed_ms() / 1000.0)
}

pub(crate) fn get_unix_time() -> u64 {
    (js_sys::Date::now() / 1000.0) as u64
}

/// Even a zero `duration` lets the event loop deliver the messages that are waiting.
pub(crate) fn sleep(duration: Duration) -> TimeoutFuture {
    TimeoutFuture::new(duration.as_micros().div_ceil(1000).min(i32::MAX as u128) as u32)
}

pub(crate) struct WebPlatform;

impl Platform for WebPlatform {
    type Session = WebSession;
    type Storage = WebStorage;

    fn get_time(&self) -> Duration {
        get_time()
    }

    fn get_unix_time(&self) -> u64 {
        get_unix_time()
    }

    async fn sleep(&self, duration: Duration) {
        sleep(duration).await
    }

    fn select_transport(&self, _: Transport) -> Transport {
        Transport::Streams
    }

    fn create_session(
        &self,
        consensus: &Consensus,
        peers: &[PeerAddress],
        roles: &Roles,
        budget: TrafficBudget,
    ) -> WebSession {
        WebSession::new(consensus, peers, roles, budget)
    }
}
