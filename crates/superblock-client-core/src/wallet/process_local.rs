//! A value of which each forked child gets its own instance.

use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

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

impl<T: Default> Default for ProcessLocal<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

pub(super) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A shared value that a forked child inherits intact, even during an update. It has two copies, and an update locks
/// only one at a time.
#[derive(Default)]
pub(super) struct ForkSafeCell<T>(ProcessLocal<Replicas<T>>);

#[derive(Default)]
struct Replicas<T> {
    writer: Mutex<()>,
    copies: [Mutex<T>; 2],
}

impl<T: Clone + Default> Replicas<T> {
    fn clone_unlocked_copy(&self) -> Self {
        let value =
            self.copies.iter().find_map(|copy| Some(copy.try_lock().ok()?.clone())).unwrap_or_default();
        Self { writer: Mutex::new(()), copies: [value.clone(), value].map(Mutex::new) }
    }
}

impl<T: Clone + Default> ForkSafeCell<T> {
    /// Applies `update` to each copy, so it must be deterministic.
    pub(super) fn apply_update<R>(&self, update: impl Fn(&mut T) -> R) -> R {
        let Replicas { writer, copies } = self.0.get_or_inherit(Replicas::clone_unlocked_copy);
        let _writer = lock_mutex(writer);
        update(&mut lock_mutex(&copies[0]));
        update(&mut lock_mutex(&copies[1]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fork_during_an_update_inherits_the_value_before_or_after_it() {
        let (cell, inherited_values) = (ForkSafeCell::<u32>::default(), Mutex::new(Vec::new()));
        cell.apply_update(|value| *value = 5);
        cell.apply_update(|value| {
            *value += 1;
            let child = ForkSafeCell(ProcessLocal::new(cell.0.value.clone_unlocked_copy()));
            lock_mutex(&inherited_values).push(child.apply_update(|value| *value));
            *value += 1;
        });
        assert_eq!(*lock_mutex(&inherited_values), [5, 7], "W80");
    }
}
