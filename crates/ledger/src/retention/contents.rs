//! Parts a finished job into what another run of the same work would repeat, and the rest.
//!
//! Its small blobs, and its tasks' keys, specs and outcomes, are its *contents*. They do not depend on
//! the job or on timing, so the store can keep them once for many runs. What is left is its *outline*.

use std::{collections::BTreeMap, mem, sync::Arc};

use bytes::Bytes;
use kiln_types::{Equivalent, Hint, Home, Object, Outcome, Payload, Spec, TaskId};
use serde::{Deserialize, Serialize};

use crate::{Job, TaskState};

/// A smaller blob takes less room in its place than it would by itself.
const MIN_BLOB_BYTES: usize = 128;

/// One item of a job's contents.
#[derive(Serialize, Deserialize)]
pub enum JobContent {
    /// The hash and the bytes of an inline blob. Wherever a task has it, its bytes are left empty.
    Blob([u8; 32], Bytes),
    /// One task.
    Task(TaskContent),
}

/// What a task would have in any job.
#[derive(Serialize, Deserialize)]
pub struct TaskContent {
    key: [u8; 16],
    spec: Arc<Spec>,
    state: TaskState,
    equivalent: Option<Box<Equivalent>>,
}

impl JobContent {
    /// A byte that looks random, and is the same for this item in every job.
    pub fn tag(&self) -> u8 {
        match self {
            Self::Blob(hash, _) => hash[15],
            Self::Task(task) => task.key[15],
        }
    }
}

impl TaskContent {
    /// Gives the hash and the bytes of each inline blob that is stored by itself.
    fn for_each_blob(&mut self, mut visit: impl FnMut([u8; 32], &mut Bytes)) {
        let is_apart = |it: &Object| {
            matches!(it.home, Home::Inline(_)) && it.handle.len_bytes >= MIN_BLOB_BYTES as u64
        };
        let has_any = self.spec.args.objects.iter().any(is_apart);
        let args = has_any.then(|| &mut Arc::make_mut(&mut self.spec).args);
        let result = match &mut self.state {
            TaskState::Ended(Outcome::Succeeded(it)) if it.objects.iter().any(is_apart) => {
                Some(Arc::make_mut(it))
            }
            _ => None,
        };
        for object in args.into_iter().chain(result).flat_map(|it| &mut it.objects) {
            if is_apart(object)
                && let Home::Inline(bytes) = &mut object.home
            {
                visit(object.handle.hash, bytes);
            }
        }
    }
}

impl Job {
    /// Its outline, and its contents in order of hash. The outline is of use only to
    /// [`Self::with_contents`], since it names each task by its place in that order. Hints are left
    /// out, since nothing of the job will be scheduled again.
    pub fn split_contents(&self) -> (Self, Vec<JobContent>) {
        let (mut outline, mut tasks) = (self.clone(), Vec::with_capacity(self.tasks.len()));
        let (mut blank, mut blobs) = (None, BTreeMap::new());
        outline.tasks.rebuild(|id, task| {
            let blank = blank.get_or_insert_with(|| Arc::new(emptied(&task.spec))).clone();
            let spec = mem::replace(&mut task.spec, blank);
            let state = mem::replace(&mut task.state, TaskState::Waiting);
            let equivalent = task.equivalent.take().filter(|it| it.key != spec.reuse_key());
            let mut content = TaskContent { key: id.key(), spec, state, equivalent };
            content.for_each_blob(|hash, bytes| {
                if blobs.entry(hash).or_insert_with(|| bytes.clone()) == bytes {
                    bytes.clear();
                }
            });
            tasks.push(content);
            task.hint = Hint::default();
            Some(id)
        });
        tasks.sort_unstable_by_key(|it| it.key);
        outline.rename_tasks(|key| {
            let place = tasks.binary_search_by_key(&key, |it| it.key).ok()?;
            Some((place as u128).to_be_bytes())
        });
        let blobs = blobs.into_iter().map(|(hash, bytes)| JobContent::Blob(hash, bytes));
        (outline, blobs.chain(tasks.into_iter().map(JobContent::Task)).collect())
    }

    /// Undoes [`Self::split_contents`]. Returns `None` if `contents` are not this outline's.
    pub fn with_contents(mut self, contents: Vec<JobContent>) -> Option<Self> {
        let (mut blobs, mut tasks) = (BTreeMap::new(), Vec::new());
        for content in contents {
            match content {
                JobContent::Blob(hash, bytes) => _ = blobs.insert(hash, bytes),
                JobContent::Task(task) => tasks.push(task),
            }
        }
        self.rename_tasks(|key| {
            Some(tasks.get(usize::try_from(u128::from_be_bytes(key)).ok()?)?.key)
        });
        let (root, is_complete) = (*self.tasks.first()?.0, tasks.len() == self.tasks.len());
        for mut content in tasks {
            content.for_each_blob(|hash, bytes| {
                if let Some(whole) = blobs.get(&hash).filter(|_| bytes.is_empty()) {
                    bytes.clone_from(whole);
                }
            });
            let task = self.tasks.get_mut(&root.with_key(content.key))?;
            (task.spec, task.state, task.equivalent) =
                (content.spec, content.state, content.equivalent);
        }
        is_complete.then_some(self)
    }

    /// Only these places have an id for every task, so the others keep theirs.
    fn rename_tasks(&mut self, new_key: impl Fn([u8; 16]) -> Option<[u8; 16]>) {
        let rename = |id: TaskId| new_key(id.key()).map_or(id, |key| id.with_key(key));
        self.tasks.rebuild(|id, task| {
            task.parent.iter_mut().chain(&mut task.children).for_each(|id| *id = rename(*id));
            Some(rename(id))
        });
    }
}

fn emptied(spec: &Spec) -> Spec {
    let module = Object { handle: spec.module.handle, home: Home::Unknown };
    Spec { module, args: Payload::default(), reads: Vec::new(), paths: Vec::new(), ..spec.clone() }
}
