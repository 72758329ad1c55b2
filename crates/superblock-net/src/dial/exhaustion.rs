//! Errors that a lack of local descriptors, buffers, memory, ports or threads causes.

use std::io::{self, ErrorKind};

/// Returns whether `error` shows an exhausted resource of this device, and so nothing about a peer.
pub fn is_resource_exhaustion(error: &io::Error) -> bool {
    use ErrorKind::*;
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOBUFS))
        || matches!(error.kind(), OutOfMemory | QuotaExceeded | AddrInUse)
}

/// Returns the kind for an error that wraps `error`, so that [`is_resource_exhaustion`] has the same result for both.
pub fn get_error_kind(error: &io::Error) -> ErrorKind {
    if is_resource_exhaustion(error) { ErrorKind::QuotaExceeded } else { error.kind() }
}
