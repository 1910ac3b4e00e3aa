//! Seeded fuzzing of the wire decoder, for the tests of each crate that defines messages.
//!
//! `messages` makes sound messages of any type, and damages bytes. `wire` plays a peer that sends
//! those to a real router, or answers a real caller with them. Nothing may panic or hang, and what
//! was not damaged must arrive as it was sent. `KILN_FUZZ_ROUNDS` makes for a longer run.

mod messages;
mod wire;

pub use messages::wild;
pub use wire::{call, stream};
