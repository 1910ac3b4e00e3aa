//! A *recheck* is a run of a step that Ninja would not run. It must cost the user nothing.
//!
//! Kiln rechecks a step that it has not observed, or one of whose undeclared inputs or outputs has
//! changed. The build file does not expect that, so the step may unpack over the user's edits, or
//! apply a patch again. `journal/ninja-rechecks.md` has the other designs.
//!
//! | Module | Its job |
//! |---|---|
//! | `last_run` | Tells what has changed since a step last ran, under either tool. |
//! | `sift` | Chooses the parts of a result from the cluster that may be written. |
//! | `local` | Decides whether a step runs on this machine, where nothing can be sifted. |
//! | `copies` | Saves an edited output before it is replaced. |

mod copies;
mod last_run;
mod local;
mod sift;

use std::collections::BTreeSet;

use ahash::{AHashMap, AHashSet};
use kiln_ninja::EdgeId;
pub use last_run::Grounds;
pub use sift::{Outcome, Rerun, Ruling, Spared};

use crate::{Event, build::Build, memory::FactId, project::Step};

/// What one build has learned from its rechecks.
#[derive(Default)]
pub struct Rechecks {
    trials: AHashMap<EdgeId, Trial>,
    /// The recheck that has changed each place.
    rewritten: AHashMap<String, EdgeId>,
    /// What the steps that came back from the cluster would have done there.
    previews: AHashMap<EdgeId, local::Preview>,
    /// The states in which steps had left their files when this build began to recheck.
    left: std::sync::OnceLock<AHashSet<FactId>>,
}

/// Finds out whether a step's changes add up, as a patch's do, by running its command twice over.
enum Trial {
    /// One run had this outcome.
    Wanted(Outcome),
    /// Two runs left these places otherwise than one did.
    Done(BTreeSet<String>),
}

impl Rechecks {
    pub fn remakes_a_product(&self, id: EdgeId) -> bool {
        self.previews.get(&id).is_some_and(|it| it.has_product)
    }

    pub fn has_side_effects(&self, id: EdgeId) -> bool {
        self.previews.get(&id).is_some_and(|it| it.has_side_effects)
    }

    /// The line to send for a step, given its own.
    pub fn line(&self, id: EdgeId, line: String) -> String {
        match self.trials.get(&id) {
            Some(Trial::Wanted(_)) => format!("({line}\n) && ({line}\n)"),
            _ => line,
        }
    }
}

impl Build<'_> {
    /// Says why a step's work was not all done again, and how to have it done.
    fn tell_of_doubt(&self, step: Step, why: &str) {
        let name = step.name;
        (self.tell)(Event::Warning(format!(
            "{name} may be stale, but Ninja would not run its step, and {why}; \
             to run it all the same, remove {name}"
        )));
    }
}
