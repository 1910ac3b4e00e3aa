//! A *recheck* is a run of a step that Ninja would not run. The build file does not expect one, so
//! the step may unpack over the user's edits, or apply a patch again.
//!
//! **A recheck brings the step's own files up to date, and neither undoes an edit nor repeats a
//! patch. If the step cannot be brought up to date without that, the build fails, and goes on
//! failing until the user has chosen.** `journal/ninja-rechecks.md` has the other designs.
//!
//! | Module | Its job |
//! |---|---|
//! | `last_run` | Tells what has changed since a step last ran, under either tool, and who changed it. |
//! | `rule` | Applies the rule to each place that a run on the cluster has changed. |
//! | `sift` | Rules on the whole of such a run. |
//! | `local` | Decides whether a step runs on this machine, where nothing can be held back. |
//! | `guard` | Keeps the user's edits through such a run. |
//! | `blame` | Tells whether such a run or the user has replaced an edit. |
//! | `kept` | Puts back what the guard has kept, after a kill too. |
//! | `repositories` | Keeps a repository that is inside unpacked sources. |
//! | `renewals` | Sees to it that what follows a recheck is only rechecked, in later builds too. |
//! | `copies` | Finds the files that the user may have edited, and saves them. |

mod blame;
mod copies;
mod guard;
mod kept;
mod last_run;
mod local;
mod renewals;
mod repositories;
mod rule;
mod sift;

use std::sync::OnceLock;

use ahash::{AHashMap, AHashSet};
use kiln_ninja::EdgeId;
pub use last_run::Grounds;
pub use renewals::Renewals;
pub use rule::{Outcome, Rerun, Spared};
pub use sift::Ruling;

use crate::{
    build::{Build, Fate},
    disk::State,
    memory::FactId,
};

/// What one build has learned from its rechecks.
#[derive(Default)]
pub struct Rechecks {
    pub renewals: Renewals,
    /// When each rechecked step last ended a run that Ninja would have made too.
    pub due_ns: AHashMap<EdgeId, i64>,
    /// What one run did, for the steps whose commands are now to be run twice over.
    on_trial: AHashMap<EdgeId, rule::Trial>,
    trials: AHashMap<EdgeId, rule::Trial>,
    /// The recheck that has changed each place.
    rewritten: AHashMap<String, EdgeId>,
    /// What the steps that came back from the cluster would have done there.
    previews: AHashMap<EdgeId, local::Preview>,
    /// The rechecks on this machine during which files changed that no step declares.
    busy: AHashSet<EdgeId>,
    /// What the steps of other build folders have left, once that is needed.
    left_by_others: OnceLock<AHashSet<(String, State)>>,
    /// The steps that had left each state when this build began to recheck.
    left: OnceLock<AHashMap<FactId, Vec<EdgeId>>>,
}

impl Rechecks {
    pub fn was_busy(&self, id: EdgeId) -> bool {
        self.busy.contains(&id)
    }

    pub fn has_side_effects(&self, id: EdgeId) -> bool {
        self.previews.get(&id).is_some_and(|it| it.has_side_effects)
    }

    /// The line to send for a step, given its own.
    pub fn line(&self, id: EdgeId, line: String) -> String {
        if self.on_trial.contains_key(&id) { format!("({line}\n) && ({line}\n)") } else { line }
    }
}

fn would_replace(place: &str) -> String {
    format!("it would replace {place}, which has been changed since the step last ran")
}

impl Build<'_> {
    /// Fails a step that could not be brought up to date, and says what the user can do.
    pub(crate) fn refuse(&mut self, id: EdgeId, messages: &[u8], mut failure: Vec<String>) {
        let Some(step) = self.project.step(id) else { return };
        if !self.is_compile(step) {
            let name = step.name;
            failure.push(format!(
                "{name} is stale, although Ninja would not run its step; \
                 remove {name} to run the step in full, or touch it to keep things as they are"
            ));
            self.memory.refused.insert(name.into(), self.project.modified_ns(name));
        }
        self.report(id, Fate::Failed, messages, &failure);
    }
}
