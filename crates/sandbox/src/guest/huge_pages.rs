//! Backs most of a large guest's memory with huge pages, so that it is freed quickly.
//!
//! A cancelled guest keeps its slot until its memory is free. Freeing 4 GiB takes a second of
//! processor time in small pages, which is half of promise 4's deadline, and 30 ms in huge ones.
//! `journal/same-verdict.md` has the cases in which this does not help.

use std::{
    mem::MaybeUninit,
    ptr,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use rustix::mm::{Advice, madvise};
use wasmtime::{
    Result,
    component::{
        __internal::{CanonicalAbiInfo, InstanceType, InterfaceType, LowerContext},
        ComponentType, Lower,
    },
};

use crate::MAX_MEMORY_BYTES;

/// Memory below this address stays in small pages, so most guests are not affected at all.
const SMALL_PAGES_BYTES: usize = 256 << 20;

/// Asks for huge pages once one guest's memory is both large and at a known address.
#[derive(Default)]
pub(super) struct HugePages {
    start: OnceLock<usize>,
    is_large: AtomicBool,
}

impl HugePages {
    /// `memory` is the whole of the guest's linear memory, which never moves.
    pub(super) fn note_memory(&self, memory: &[u8]) {
        if self.start.set(memory.as_ptr().addr()).is_ok() {
            self.advise_if_ready();
        }
    }

    pub(super) fn note_growth(&self, to_bytes: usize) {
        if to_bytes > SMALL_PAGES_BYTES && !self.is_large.swap(true, Relaxed) {
            self.advise_if_ready();
        }
    }

    #[allow(unsafe_code)]
    fn advise_if_ready(&self) {
        let Some(start) = self.start.get().filter(|_| self.is_large.load(Relaxed)) else { return };
        let from = ptr::without_provenance_mut(start + SMALL_PAGES_BYTES);
        let len_bytes = MAX_MEMORY_BYTES as usize - SMALL_PAGES_BYTES;
        // SAFETY: this advice changes no byte and no permission, and the engine's pool reserves the
        // whole range for this memory. If the kernel refuses, the pages stay small.
        _ = unsafe { madvise(from, len_bytes, Advice::LinuxHugepage) };
    }
}

/// A string argument that also tells [`HugePages`] where the memory that it is passed into lies.
/// A component cannot export its memory, and Wasmtime shows it only to the values that it lowers.
pub(super) struct LocatingStr<'a>(pub &'a str, pub &'a HugePages);

// SAFETY: every item is that of `str`.
#[allow(unsafe_code)]
unsafe impl ComponentType for LocatingStr<'_> {
    type Lower = <str as ComponentType>::Lower;
    const ABI: CanonicalAbiInfo = <str as ComponentType>::ABI;

    fn typecheck(ty: &InterfaceType, types: &InstanceType<'_>) -> Result<()> {
        <str as ComponentType>::typecheck(ty, types)
    }
}

// SAFETY: it is lowered exactly as `str` is, which also needs the memory.
#[allow(unsafe_code)]
unsafe impl Lower for LocatingStr<'_> {
    fn linear_lower_to_flat<T>(
        &self,
        context: &mut LowerContext<'_, T>,
        ty: InterfaceType,
        to: &mut MaybeUninit<Self::Lower>,
    ) -> Result<()> {
        self.1.note_memory(context.as_slice_mut());
        self.0.linear_lower_to_flat(context, ty, to)
    }

    fn linear_lower_to_memory<T>(
        &self,
        context: &mut LowerContext<'_, T>,
        ty: InterfaceType,
        offset: usize,
    ) -> Result<()> {
        self.1.note_memory(context.as_slice_mut());
        self.0.linear_lower_to_memory(context, ty, offset)
    }
}
