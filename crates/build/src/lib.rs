//! Runs the commands that Ninja would, some of them on a farm.
//!
//! Only Ninja's rules make a step stale, by Ninja's two logs. A result from the
//! farm is either taken in as if the step had run here, or thrown away, and then the step does run here.
//!
//! | Module | Its job |
//! |---|---|
//! | `build` | Brings the build file up to date, and then the targets. |
//! | `project`, `top` | What the build file says, and where the sources are. |
//! | `globs` | The patterns of options. |
//! | `logs` | `.ninja_log` and `.ninja_deps`. |
//! | `plan` | The state of each edge, and which steps are stale. |
//! | `run` | The loop that starts ready steps, here or on the farm, and records how they end. |
//! | `farm` | Sends steps to the farm, and says whether each result may be used. |
//! | [`tools`] | Those of Ninja's `-t` tools that generators call. |

mod build;
mod error;
mod event;
mod farm;
mod globs;
mod logs;
mod options;
mod plan;
mod project;
mod run;
pub mod tools;
mod top;

pub use build::{Build, Interrupt, PROGRAM_NAME};
pub use error::Error;
pub use event::{Counts, Event, StepReport};
pub use farm::{Connect, is_sought};
pub use options::{Options, Strategy};
