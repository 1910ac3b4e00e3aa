//! A compile's `/dev/random` and `/dev/urandom`, which show whether its result may be shared.
//!
//! Compilers open one, read a seed and close it: GCC to name sections under `-flto`, and many builds
//! of LLVM to name temporary files. Any other use counts as a draw. That includes `stat`, which a
//! compiler calls on all that a source names. These files are not devices, so a compile that has drawn
//! runs again with the real ones.
//!
//! They have a FUSE connection of their own, since the kernel tells the views' of no `open`.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

use rustix::io::Errno;

use super::{
    TOP,
    wire::{self, Attributes, Operation},
};
use crate::SEED_BYTES;

#[derive(Default)]
pub(crate) struct Chance {
    /// How many times they were opened, less the seeds that were read.
    unread_count: AtomicI64,
    has_drawn: AtomicBool,
}

impl Chance {
    pub(crate) fn has_drawn(&self) -> bool {
        self.has_drawn.load(Relaxed)
    }

    /// To be asked once the command has ended.
    pub(crate) fn has_only_seeded(&self) -> bool {
        !self.has_drawn() && self.unread_count.load(Relaxed) == 0
    }

    pub(super) fn attributes() -> Attributes {
        Attributes { mode: libc::S_IFREG | 0o666, ..Attributes::of_folder(TOP) }
    }

    pub(super) fn answer(&self, operation: &Operation) -> Result<Vec<u8>, Errno> {
        match *operation {
            Operation::Open => {
                self.unread_count.fetch_add(1, Relaxed);
                Ok(wire::opened_without_cache())
            }
            Operation::Read { len, .. } => {
                let is_seed = len <= SEED_BYTES && self.unread_count.fetch_sub(1, Relaxed) > 0;
                self.has_drawn.fetch_or(!is_seed, Relaxed);
                Ok((0..len).map(|_| rand::random()).collect())
            }
            Operation::GetAttr => {
                self.has_drawn.store(true, Relaxed);
                Ok(wire::changing_attributes(&Self::attributes()))
            }
            _ => Err(Errno::NOSYS),
        }
    }
}
