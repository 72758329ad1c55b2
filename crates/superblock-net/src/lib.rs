//! The I/O that nodes and wallets share: the authenticated [`transport`], [`dial`]ing, and files.

mod atomic_file;
pub mod dial;
mod stored_file;
pub mod transport;

pub use atomic_file::{
    FileAccess, copy_file_access, flush_directory, follow_links, is_refused_operation, write_atomically,
};
pub use stored_file::{StoredFile, load_or_generate_key, read_bounded_file, read_text_file};
