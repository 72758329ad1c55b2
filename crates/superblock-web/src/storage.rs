//! An asynchronous [`StateStorage`], such as IndexedDB, as the [`Storage`] of a wallet.
//!
//! A load returns a copy. The writes and the refreshes of that copy form one queue, so it never changes during a swap.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use futures_channel::oneshot;
use futures_lite::future::{Boxed, BoxedLocal, or};
use js_sys::{Promise, Uint8Array};
use send_wrapper::SendWrapper;
use superblock_client_core::wallet::{DeadlineCheck, Storage};
use wasm_bindgen::{JsCast, JsValue};
use wasm_bindgen_futures::{JsFuture, spawn_local};

use crate::host::{StateStorage, catch_traps, describe_error, sleep};

/// A frozen tab can hold a transaction open. The steps of the timeout exclude a pause of this tab.
const TIMEOUT_STEP: Duration = Duration::from_secs(1);
const TIMEOUT_STEP_COUNT: u32 = 10;

struct Contents {
    /// The result of the last load or swap.
    bytes: Result<Option<Vec<u8>>, String>,
    /// The send index. It exists only here if the host has none.
    index_bytes: Option<Vec<u8>>,
    /// The bytes that the next swap copies first.
    corrupt_bytes: Option<Vec<u8>>,
    /// Completes when the last queued task has ended.
    queue_end: Option<oneshot::Receiver<()>>,
}

pub(crate) struct WebStorage {
    name: PathBuf,
    host: SendWrapper<StateStorage>,
    contents: Mutex<Contents>,
}

/// After [`io::ErrorKind::TimedOut`], the operation can still take effect.
async fn await_operation(promise: Result<Promise, JsValue>) -> io::Result<JsValue> {
    let operation = async { JsFuture::from(Promise::resolve(&JsValue::from(promise?))).await };
    let expire = async {
        for _ in 0..TIMEOUT_STEP_COUNT {
            sleep(TIMEOUT_STEP).await;
        }
        let message = format!("the storage has not answered within {:?}", TIMEOUT_STEP * TIMEOUT_STEP_COUNT);
        Err(io::Error::new(io::ErrorKind::TimedOut, message))
    };
    or(async { operation.await.map_err(|error| io::Error::other(describe_error(error))) }, expire).await
}

async fn await_bytes(promise: Result<Promise, JsValue>) -> Result<Option<Vec<u8>>, String> {
    let value = await_operation(promise).await.map_err(|cause| cause.to_string())?;
    match value.dyn_ref::<Uint8Array>() {
        Some(bytes) => Ok(Some(bytes.to_vec())),
        None if value.is_null_or_undefined() => Ok(None),
        None => Err("the stored value is no Uint8Array".to_owned()),
    }
}

impl WebStorage {
    pub(crate) async fn open(host: StateStorage) -> Arc<Self> {
        let contents =
            Mutex::new(Contents { bytes: Ok(None), index_bytes: None, corrupt_bytes: None, queue_end: None });
        let storage = Arc::new(Self { name: host.name().into(), host: SendWrapper::new(host), contents });
        storage.read_bytes().await;
        storage
    }

    fn lock_contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("a panic aborts")
    }

    async fn read_bytes(&self) {
        let mut index_bytes = self.lock_contents().index_bytes.clone();
        let load = async {
            if let Some(index) = self.host.send_index() {
                index_bytes = await_bytes(index.load()).await?;
            }
            await_bytes(self.host.load()).await
        };
        let bytes = load.await;
        let mut contents = self.lock_contents();
        (contents.bytes, contents.index_bytes) = (bytes, index_bytes);
    }

    /// Starts `task` after the earlier ones, whether or not the result is awaited.
    fn queue_task<R: Send + 'static>(&self, task: impl Future<Output = R> + 'static) -> Boxed<R> {
        let (sender, result) = oneshot::channel();
        self.queue_boxed_task(Box::pin(async { _ = sender.send(task.await) }));
        Box::pin(async { result.await.expect("a spawned task runs to its end") })
    }

    fn queue_boxed_task(&self, task: BoxedLocal<()>) {
        let (end_sender, end) = oneshot::channel();
        let previous_end = self.lock_contents().queue_end.replace(end);
        spawn_local(catch_traps(Box::pin(async move {
            if let Some(previous_end) = previous_end {
                let _ = previous_end.await;
            }
            task.await;
            let _ = end_sender.send(());
        })));
    }
}

impl Storage for WebStorage {
    const IS_ASYNCHRONOUS: bool = true;

    fn get_path(&self) -> &Path {
        &self.name
    }

    fn load(&self) -> io::Result<Option<Vec<u8>>> {
        self.lock_contents().bytes.clone().map_err(io::Error::other)
    }

    fn refresh(self: Arc<Self>) -> Boxed<()> {
        self.clone().queue_task(async move { self.read_bytes().await })
    }

    async fn compare_and_swap(&self, expected: Option<&[u8]>, bytes: &[u8]) -> io::Result<bool> {
        let corrupt_bytes = self.lock_contents().corrupt_bytes.take();
        if let Some(corrupt_bytes) = corrupt_bytes {
            await_operation(self.host.back_up_corruption(corrupt_bytes[..].into())).await?;
        }
        let swap = await_operation(self.host.compare_and_swap(expected.map(Into::into), bytes.into()));
        let result = swap.await.map(|is_stored| is_stored == JsValue::TRUE);
        match result {
            Ok(true) => self.lock_contents().bytes = Ok(Some(bytes.to_vec())),
            _ => self.read_bytes().await,
        }
        result
    }

    fn load_index(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(self.lock_contents().index_bytes.clone())
    }

    async fn swap_index(&self, _: Option<&[u8]>, bytes: &[u8]) -> io::Result<bool> {
        if let Some(index) = self.host.send_index() {
            await_operation(index.store(bytes.into())).await?;
        }
        self.lock_contents().index_bytes = Some(bytes.to_vec());
        Ok(true)
    }

    fn back_up_corruption(&self, corrupt_bytes: &[u8]) -> io::Result<()> {
        self.lock_contents().corrupt_bytes = Some(corrupt_bytes.to_vec());
        Ok(())
    }

    fn run_write<R: Send + 'static>(
        self: Arc<Self>,
        _: DeadlineCheck,
        write: impl AsyncFnOnce() -> R + 'static,
    ) -> Boxed<io::Result<R>> {
        self.clone().queue_task(async move {
            self.read_bytes().await;
            Ok(write().await)
        })
    }

    fn run_write_now(
        self: Arc<Self>,
        check_deadline: DeadlineCheck,
        write: impl AsyncFnOnce() + Send + 'static,
    ) {
        drop(self.run_write(check_deadline, write));
    }
}
