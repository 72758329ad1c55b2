//! The I/O that nodes and wallets share: the authenticated [`transport`], [`dial`]ing, and files. WebAssembly has only
//! the transport.

#[cfg(not(target_family = "wasm"))]
mod atomic_file;
#[cfg(not(target_family = "wasm"))]
pub mod dial;
#[cfg(not(target_family = "wasm"))]
mod stored_file;
pub mod transport;
#[cfg(not(target_family = "wasm"))]
pub mod websocket;

#[cfg(not(target_family = "wasm"))]
pub use atomic_file::{
    FileAccess, copy_file_access, create_atomically, flush_directory, follow_links, is_refused_operation,
    write_atomically,
};
#[cfg(not(target_family = "wasm"))]
pub use stored_file::{
    MAXIMUM_TEXT_BYTES, StoredFile, decode_text_file, load_or_generate_key, read_bounded_file,
    read_opened_file, read_text_file,
};
