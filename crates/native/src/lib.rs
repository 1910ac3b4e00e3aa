//! Runs a native Linux command over stored trees, with the kernel as its sandbox.
//!
//! ```text
//!  the owner (a node)           the helper process          one command's cgroup and namespaces
//! ┌────────────────────┐ start  ┌──────────────┐   forks    ┌────────────────────────────────┐
//! │ runner, run        │───────▶│ watchdog     │───────────▶│ process 1 ──▶ the command      │
//! │                    │ leases └──────────────┘ and kills  │                   │            │
//! │ view ──▶ Source    │◀───────────────── FUSE ────────────│ overlay ◀─────────┘            │
//! │ changes            │───────────────── reads ───────────▶│ its upper layer, in memory     │
//! └────────────────────┘                                    └────────────────────────────────┘
//! ```
//!
//! - [`Runner`] starts the helper, and runs [`Command`]s. `run` supervises one of them.
//! - `view` serves each command's inputs, and notes in a `Recorder` all that it looks for.
//! - `helper` is all that runs in the other processes. `protocol` is what they say to the owner.
//! - `cgroup` bounds, freezes and kills a command's processes. `cells` keeps cgroups for the next command.
//! - `changes` reads what a command wrote.
//! - `spoiled` finds the inputs for which the overlay has not behaved as Linux does. The command then
//!   runs again, with those `copied_up`.
//! - `sys` has the system calls that `rustix` lacks, and all of the `unsafe` code.
//!
//! Files are observed exactly. [`Runner::platform`] stands for what else differs between machines. The
//! clock, randomness and scheduling are not observed, so a command may give other bytes each time.
//! Only a compile's random bytes are watched, by `view/chance.rs`.

mod cells;
mod cgroup;
mod changes;
mod command;
mod control;
mod copied_up;
mod error;
mod helper;
mod platform;
mod protocol;
mod run;
mod runner;
mod scratch;
mod spoiled;
mod sys;
mod view;

pub use changes::{Change, ChangeKind, Changes};
pub use command::{Command, Ending, Limit, Limits, Mount, Output, Source, SourceError, Usage};
pub use control::Control;
pub use error::{Error, Missing, Shortage, Unsupported};
pub use helper::helper_main;
pub use runner::{HelperCommand, Runner};
pub use view::{Reached, ReachedFile};

/// The user and the group that every command sees itself as. Outside, it is the owner's user.
const GUEST_ID: u32 = 1000;
/// Compilers and C libraries draw up to this many random bytes at a time, for names and hash tables.
const SEED_BYTES: u32 = 8;
/// The longest path that Linux accepts.
const MAX_PATH_BYTES: usize = 4095;
