//! Measures a guest's native stack, so that the node can count it.
//!
//! The depth at a host call would not do, since the pages of a deeper, earlier recursion are still
//! in memory. So this asks the kernel. Wasmtime gives a stack's pages back when its guest ends.

use std::sync::OnceLock;

use wasmtime::{Func, Result, Store};

use crate::engine::NATIVE_STACK_BYTES;

/// Pages are never smaller than this.
const LEAST_PAGE_BYTES: usize = 4096;
/// The frames above a host function that is called directly take less than this.
const ENTRY_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(super) struct NativeStack {
    /// An address near its start. It grows down from there.
    top: OnceLock<usize>,
}

impl NativeStack {
    /// Wasmtime does not say where a store's stack is, but runs all of that store's calls on the
    /// same one. So this makes a call that only looks.
    pub(super) async fn locate<T: Send>(&self, store: &mut Store<T>) -> Result<()> {
        let here = Func::wrap(&mut *store, || {
            let local = 0_u8;
            std::ptr::from_ref(std::hint::black_box(&local)).addr() as u64
        });
        let address = here.typed::<(), u64>(&*store)?.call_async(store, ()).await?;
        self.top.get_or_init(|| address as usize);
        Ok(())
    }

    /// How much of it is in memory.
    #[allow(unsafe_code)]
    pub(super) fn resident_bytes(&self) -> Option<u64> {
        let page_bytes = rustix::param::page_size();
        let len_bytes = NATIVE_STACK_BYTES - ENTRY_BYTES;
        let start = self.top.get()?.checked_sub(len_bytes)? / page_bytes * page_bytes;
        let mut pages = [0_u8; NATIVE_STACK_BYTES / LEAST_PAGE_BYTES];
        // SAFETY: this touches none of the range, and writes one byte for each of its pages to
        // `pages`, which has room for more.
        let status = unsafe {
            libc::mincore(std::ptr::without_provenance_mut(start), len_bytes, pages.as_mut_ptr())
        };
        (status == 0).then(|| (pages.iter().filter(|&it| it & 1 == 1).count() * page_bytes) as u64)
    }
}
