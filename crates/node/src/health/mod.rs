//! Checks that a node makes of itself. A leader quarantines a node that reports a failed check.

pub(crate) mod callbacks;
mod descriptors;
mod native;
mod self_check;
pub(crate) mod wake_delay;

pub(crate) use self::{
    descriptors::DescriptorCheck,
    native::NativeCheck,
    self_check::{MemoryCheck, SelfCheck},
};
