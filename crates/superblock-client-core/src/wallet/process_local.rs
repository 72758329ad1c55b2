//! A value of which each forked child gets its own instance.

use std::sync::OnceLock;

fn get_process_id() -> u32 {
    if cfg!(target_family = "wasm") { 0 } else { std::process::id() }
}

/// A fork copies only the calling thread, so a lock that another thread holds is never released in the child.
#[derive(Debug)]
pub struct ProcessLocal<T> {
    process_id: u32,
    value: T,
    child: OnceLock<Box<Self>>,
}

impl<T> ProcessLocal<T> {
    /// Makes `value` the instance of this process.
    pub fn new(value: T) -> Self {
        Self { process_id: get_process_id(), value, child: OnceLock::new() }
    }

    /// Returns the instance of this process. A child's is the result of `inherit` for its parent's, which must
    /// not wait for a lock.
    pub fn get_or_inherit(&self, inherit: impl Fn(&T) -> T) -> &T {
        let mut local = self;
        while local.process_id != get_process_id() {
            local = local.child.get_or_init(|| Box::new(Self::new(inherit(&local.value))));
        }
        &local.value
    }
}
