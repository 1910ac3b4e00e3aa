//! Frees a large guest's memory at the node's own priority.
//!
//! The kernel takes a second of processor time to free 4 GiB, which a busy machine may not give within
//! promise 4's deadline. So a guest that is stopped, or crashes, gives up its slot without waiting for
//! that. The next guest cannot overtake it, since memory is slower to touch than to free, and guests
//! have the lower priority.

use tokio::runtime;
use wasmtime::Store;

use super::Guest;
use crate::threads::{at_normal_priority, in_background};

/// Less than this is freed in some tens of milliseconds.
const LARGE_BYTES: u64 = 128 << 20;

/// Owns a guest's Wasmtime store, and so its linear memory.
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
        if let Some(store) = self.0.take().filter(is_large) {
            // What the guest holds of its node may need the runtime as it is dropped.
            let runtime = runtime::Handle::try_current().ok();
            in_background(move || {
                let _entered = runtime.as_ref().map(runtime::Handle::enter);
                drop(store);
            });
        }
    }
}

fn is_large(store: &Store<Guest>) -> bool {
    store.data().handles.memory.size_bytes() >= LARGE_BYTES
}

fn free(store: Store<Guest>) -> Guest {
    match is_large(&store) {
        true => at_normal_priority(move || store.into_data()),
        false => store.into_data(),
    }
}
