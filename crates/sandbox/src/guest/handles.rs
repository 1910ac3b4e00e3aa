//! Enforces that a guest can use only the objects and tasks that it has been granted.
//!
//! A guest names objects and tasks only by their indices in its attempt's tables. Something enters
//! a table only when the guest is given it, makes it, joins it or finds it in a tree that it holds.
//! Any other id is refused.

use std::collections::HashMap;

use kiln_observation::{ObjectId, Recorder};
use kiln_types::{Failure, Home, Object, ObjectKind, Payload, TaskId};

use super::{failure::misuse, memory::MemoryLimiter, wit};

/// Roughly what an entry costs the node, its share of the index included.
const TASK_BYTES: usize = 64;
/// A blob of this size takes no more in its handle than saying where it is stored would.
const TINY_BYTES: usize = 128;

pub(super) struct Handles {
    pub(super) objects: Recorder,
    /// How much of `objects` has been charged to `memory`.
    charged_bytes: usize,
    tasks: Vec<HeldTask>,
    /// The tasks whose end the host has yet to report.
    awaited: HashMap<TaskId, u32>,
    live_children: u32,
    pub(super) memory: MemoryLimiter,
}

struct HeldTask {
    id: TaskId,
    relation: TaskRelation,
    /// Set while the guest may ask for its outcome again.
    recallable: Option<OutcomeDigest>,
}

pub(super) type OutcomeDigest = [u8; 16];

#[derive(Clone, Copy, PartialEq, Eq)]
enum TaskRelation {
    Child,
    Given,
    Watched,
}

impl Handles {
    pub(super) fn new(objects: Recorder, memory: MemoryLimiter) -> Self {
        Self {
            objects,
            charged_bytes: 0,
            tasks: Vec::new(),
            awaited: HashMap::new(),
            live_children: 0,
            memory,
        }
    }

    /// Grants an object that the attempt has made, or found in a result.
    pub(super) fn hold(&mut self, object: Object) -> Result<ObjectId, Failure> {
        let is_new = !self.objects.holds(object.handle);
        if let Some(len_bytes) = spillable_bytes(&object).filter(|_| is_new)
            && self.memory.add_inline(len_bytes)
        {
            self.charged_bytes += len_bytes;
        }
        let id = self.objects.hold(object);
        self.charge()?;
        Ok(id)
    }

    /// Whether this is a small blob that should not be held with its bytes in its handle.
    pub(super) fn should_spill(&self, object: &Object) -> bool {
        spillable_bytes(object).is_some_and(|len_bytes| !self.memory.may_inline(len_bytes))
            && !self.objects.holds(object.handle)
    }

    /// Looks an object up without recording an observation. The caller must record whatever it
    /// reveals to the guest.
    pub(super) fn granted(&self, id: ObjectId) -> Result<&Object, Failure> {
        self.objects.granted(id).ok_or_else(|| forged("object", id))
    }

    /// Like [`Self::granted`], but the object must be of this kind.
    pub(super) fn granted_of(&self, kind: ObjectKind, id: ObjectId) -> Result<&Object, Failure> {
        let object = self.granted(id)?;
        if object.handle.kind == kind {
            Ok(object)
        } else {
            Err(misuse(format!("the task used {} as a {kind:?}", object.handle)))
        }
    }

    /// Looks an object up, and records that the task's result depends on all of it.
    pub(super) fn observe_whole(&mut self, id: ObjectId) -> Result<Object, Failure> {
        let object = self.granted(id)?.clone();
        self.objects.observe_whole(id);
        Ok(object)
    }

    /// Like [`Self::observe_whole`], but the object must be of this kind.
    pub(super) fn observe_whole_of(
        &mut self,
        kind: ObjectKind,
        id: ObjectId,
    ) -> Result<Object, Failure> {
        self.granted_of(kind, id)?;
        self.observe_whole(id)
    }

    /// Charges the growth of the object table to the guest's memory, and returns `reply` if that is
    /// within its limit.
    pub(super) fn charged<T>(&mut self, reply: T) -> wasmtime::Result<T> {
        self.charge()?;
        Ok(reply)
    }

    fn charge(&mut self) -> Result<(), Failure> {
        let before = std::mem::replace(&mut self.charged_bytes, self.objects.size_bytes());
        self.memory.grow(self.charged_bytes - before)
    }

    /// Grants the objects and tasks in the attempt's arguments.
    pub(super) fn receive_args(&mut self, args: &Payload) -> Result<wit::Received, Failure> {
        let mut ids = HashMap::new();
        let mut tasks = Vec::new();
        for &task in &args.tasks {
            let id = match ids.get(&task) {
                Some(&id) => id,
                None => self.add_task(task, TaskRelation::Given)?,
            };
            ids.insert(task, id);
            tasks.push(id);
        }
        let objects =
            args.objects.iter().zip(0..).map(|(object, id)| to_wit_object(object, id)).collect();
        self.charge()?;
        Ok(wit::Received { value: args.value.to_vec(), objects, tasks })
    }

    /// Turns the guest's ids back into a payload. The caller has checked the payload's size, and
    /// records how its objects are used.
    pub(super) fn send(&self, sent: wit::Sent) -> Result<Payload, Failure> {
        let objects = sent.objects.iter().map(|&id| self.granted(id).cloned());
        let objects = objects.collect::<Result<_, _>>()?;
        let tasks = sent.tasks.iter().map(|&id| self.task(id).map(|task| task.id));
        Ok(Payload { value: sent.value.into(), objects, tasks: tasks.collect::<Result<_, _>>()? })
    }

    fn add_task(&mut self, id: TaskId, relation: TaskRelation) -> Result<u32, Failure> {
        self.memory.grow(TASK_BYTES)?;
        self.tasks.push(HeldTask { id, relation, recallable: None });
        Ok(self.tasks.len() as u32 - 1)
    }

    fn task(&self, id: u32) -> Result<&HeldTask, Failure> {
        self.tasks.get(id as usize).ok_or_else(|| forged("task", id))
    }

    pub(super) fn add_child(&mut self, child: TaskId) -> Result<u32, Failure> {
        let id = self.add_task(child, TaskRelation::Child)?;
        self.awaited.insert(child, id);
        self.live_children += 1;
        Ok(id)
    }

    /// Looks up a task that must be this task's own child, since only a parent may cancel a task.
    pub(super) fn child(&self, id: u32) -> Result<TaskId, Failure> {
        match self.task(id)? {
            HeldTask { id, relation: TaskRelation::Child, .. } => Ok(*id),
            _ => Err(misuse("the task cancelled a task that is not its own child")),
        }
    }

    /// Marks a task from the arguments as watched. The first time, it returns the task, which the
    /// host must then be asked to watch.
    pub(super) fn watch(&mut self, id: u32) -> Result<Option<TaskId>, Failure> {
        let &HeldTask { id: task, relation: TaskRelation::Given, .. } = self.task(id)? else {
            return Ok(None);
        };
        self.tasks[id as usize].relation = TaskRelation::Watched;
        self.awaited.insert(task, id);
        Ok(Some(task))
    }

    /// Marks an awaited task as ended, and returns its id in the table. Returns `None` if it was
    /// already reported.
    pub(super) fn end(&mut self, task: TaskId) -> Option<u32> {
        let id = self.awaited.remove(&task)?;
        self.live_children -= u32::from(self.tasks[id as usize].relation == TaskRelation::Child);
        Some(id)
    }

    pub(super) fn allow_recall(&mut self, id: u32, digest: Option<OutcomeDigest>) {
        self.tasks[id as usize].recallable = digest;
    }

    /// Each recall is a call to the leader, so a guest gets one for each task.
    pub(super) fn take_recallable(&mut self, id: u32) -> Result<(TaskId, OutcomeDigest), Failure> {
        let task = self.task(id)?.id;
        let digest = self.tasks[id as usize].recallable.take();
        Ok((task, digest.ok_or_else(|| misuse("the task recalled a result that it may not"))?))
    }

    pub(super) fn live_children(&self) -> u32 {
        self.live_children
    }

    pub(super) fn awaits_any(&self) -> bool {
        !self.awaited.is_empty()
    }
}

/// The length of a blob that is kept in its handle, if it would take less memory elsewhere.
fn spillable_bytes(object: &Object) -> Option<usize> {
    match &object.home {
        Home::Inline(bytes) if bytes.len() > TINY_BYTES => Some(bytes.len()),
        _ => None,
    }
}

pub(super) fn to_wit_object(object: &Object, id: ObjectId) -> wit::Object {
    let kind =
        if object.handle.kind == ObjectKind::Blob { wit::Kind::Blob } else { wit::Kind::Tree };
    wit::Object { id, kind }
}

pub(super) fn forged(what: &str, id: u32) -> Failure {
    misuse(format!("the task used {what} {id}, which it does not hold"))
}
