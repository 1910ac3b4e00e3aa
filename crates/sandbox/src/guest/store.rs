//! Frees a large guest's memory at the node's own priority.
//!
//! A cancelled guest keeps its slot until its memory is free, and the kernel takes a second of processor
//! time to free 4 GiB. On a busy machine, a guest's thread would not get that within promise 4's deadline.

use wasmtime::Store;

use super::Guest;
use crate::threads::at_normal_priority;

/// Less than this is freed in some tens of milliseconds.
const LARGE_BYTES: u64 = 128 << 20;

/// Owns a guest's Wasmtime store, and so its linear memory. That is free once this has been dropped.
pub(super) struct GuestStore(Option<Store<Guest>>);

impl GuestStore {
    pub(super) fn new(store: Store<Guest>) -> Self {
        Self(Some(store))
    }

    pub(super) fn get(&mut self) -> &mut Store<Guest> {
        self.0.as_mut().expect("the store is taken only as its owner ends")
    }

    /// Frees the linear memory, and keeps the rest.
    pub(super) fn into_guest(mut self) -> Guest {
        self.0.take().map(free).expect("the store is taken only as its owner ends")
    }
}

impl Drop for GuestStore {
    fn drop(&mut self) {
        self.0.take().map(free);
    }
}

fn free(store: Store<Guest>) -> Guest {
    match store.data().handles.memory.size_bytes() >= LARGE_BYTES {
        true => at_normal_priority(move || store.into_data()),
        false => store.into_data(),
    }
}
