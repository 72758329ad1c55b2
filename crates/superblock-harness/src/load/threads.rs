//! The threads on which clients run, one for each core if the descriptor limit allows that.
//!
//! A client stays on one thread, which also reads its socket. So no datagram wakes another thread, and little memory
//! is freed on another one. `journal/wallet-cpu.md` compares this with a work-stealing runtime.

use std::{cell::OnceCell, io, sync::Arc, thread};

use tokio::{runtime, sync::oneshot};

use super::sockets::SharedSocket;

thread_local! {
    static SOCKET: OnceCell<Arc<SharedSocket>> = const { OnceCell::new() };
}

/// Returns the socket of the [`ClientThread`] that calls it.
pub(super) fn get_thread_socket() -> Arc<SharedSocket> {
    SOCKET.with(|socket| socket.get().expect("clients run on a ClientThread").clone())
}

/// Dropping it cancels its tasks.
pub(super) struct ClientThread {
    pub runtime: runtime::Handle,
    _stop: oneshot::Sender<()>,
}

impl ClientThread {
    pub(super) fn start() -> io::Result<Self> {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let socket = {
            let _context = runtime.enter();
            Arc::new(SharedSocket::bind()?)
        };
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        thread::Builder::new().name("clients".to_owned()).spawn(move || {
            SOCKET.with(|slot| _ = slot.set(socket));
            _ = runtime.block_on(stopped);
        })?;
        Ok(Self { runtime: handle, _stop: stop })
    }
}
