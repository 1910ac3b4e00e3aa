//! Lists and maps that share a fixed amount of memory, however long they are.

mod fixed;
mod list;
mod map;
mod memory;
mod values;

pub(crate) use fixed::{Fixed, fixed_struct};
pub(crate) use list::List;
pub(crate) use map::MultiMap;
pub use memory::{Memory, PAGE_BYTES, Swap, SwapFile};
pub(crate) use values::Values;
