//! Decides who may reuse a task's result.
//!
//! A result is *private* if it may hold random bytes, such as a key. Only its job's user may then reuse it. A
//! task learns nothing but its spec and the outcomes that it joins, so its result is private if it has drawn
//! such bytes itself, or if it could have joined a private task.

use kiln_types::{Cap, Rules, TaskId};

use crate::{Job, Task};

impl Job {
    /// Call this as a task ends, however it came by its outcome. Its children have ended already.
    pub(crate) fn settle_privacy(&mut self, id: TaskId) {
        let task = &self.tasks[&id];
        // A recomputation joins its original's children, and puts its original's bytes back.
        let original = task.recomputes.as_ref().map(|it| &it.task);
        let mut others = task.spec.args.tasks.iter().chain(original);
        let is_private = |other| self.tasks.get(other).is_some_and(|it: &Task| it.is_private);
        if task.is_private || others.any(is_private) {
            for id in [Some(id), task.parent].into_iter().flatten() {
                self.tasks[&id].is_private = true;
            }
        }
    }

    /// Whether [`Task::is_private`] can be trusted, so that the task's result may be stored for reuse.
    pub fn knows_privacy_of(&self, task: &Task) -> bool {
        // Up to format 13, a parent could be given a result that had lost its owner.
        let may_join = task.spec.caps.allows(Cap::Join);
        self.rules >= if may_join { Rules::Format14 } else { Rules::Format11 }
    }
}
