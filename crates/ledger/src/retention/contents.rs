//! Parts a finished job into what another run of the same work would repeat, and the rest.
//!
//! A task's key, spec and outcome are its *contents*. They do not depend on its job or on timing,
//! so the store can keep them once for many runs. What is left is the job's *outline*.

use std::{mem, sync::Arc};

use kiln_types::{Home, Object, Payload, Spec, TaskId};
use serde::{Deserialize, Serialize};

use crate::{Job, TaskState};

/// One task's contents.
#[derive(Serialize, Deserialize)]
pub struct TaskContents {
    /// Its [`TaskId::key`], which is a hash.
    pub key: [u8; 16],
    spec: Arc<Spec>,
    state: TaskState,
}

impl Job {
    /// Its outline, and its tasks' contents in order of key. The outline is of use only to
    /// [`Self::with_contents`], since it names each task by its place in that order.
    pub fn split_contents(&self) -> (Self, Vec<TaskContents>) {
        let (mut outline, mut contents) = (self.clone(), Vec::with_capacity(self.tasks.len()));
        let mut blank = None;
        for (id, task) in &mut outline.tasks {
            let blank = blank.get_or_insert_with(|| Arc::new(emptied(&task.spec))).clone();
            let spec = mem::replace(&mut task.spec, blank);
            let state = mem::replace(&mut task.state, TaskState::Waiting);
            contents.push(TaskContents { key: id.key(), spec, state });
        }
        contents.sort_unstable_by_key(|it| it.key);
        outline.rename_tasks(|key| {
            let place = contents.binary_search_by_key(&key, |it| it.key).ok()?;
            Some((place as u128).to_be_bytes())
        });
        (outline, contents)
    }

    /// Undoes [`Self::split_contents`]. Returns `None` if `contents` are not this outline's.
    pub fn with_contents(mut self, contents: Vec<TaskContents>) -> Option<Self> {
        self.rename_tasks(|key| {
            Some(contents.get(usize::try_from(u128::from_be_bytes(key)).ok()?)?.key)
        });
        let is_complete = contents.len() == self.tasks.len();
        let root = *self.tasks.first()?.0;
        for TaskContents { key, spec, state } in contents {
            let task = self.tasks.get_mut(&root.with_key(key))?;
            (task.spec, task.state) = (spec, state);
        }
        is_complete.then_some(self)
    }

    /// Only these places have an id for every task, so the others keep theirs.
    fn rename_tasks(&mut self, new_key: impl Fn([u8; 16]) -> Option<[u8; 16]>) {
        let rename = |id: TaskId| new_key(id.key()).map_or(id, |key| id.with_key(key));
        for task in self.tasks.values_mut() {
            task.parent.iter_mut().chain(&mut task.children).for_each(|id| *id = rename(*id));
        }
        let tasks = mem::take(&mut self.tasks);
        self.tasks = tasks.into_iter().map(|(id, task)| (rename(id), task)).collect();
    }
}

fn emptied(spec: &Spec) -> Spec {
    let module = Object { handle: spec.module.handle, home: Home::Unknown };
    Spec { module, args: Payload::default(), reads: Vec::new(), paths: Vec::new(), ..spec.clone() }
}
