//! Handles are authority, and this is where that is enforced.
//!
//! A guest names objects and tasks only by their places in its attempt's tables. Something enters
//! a table only when the guest is given it, makes it, joins it or finds it in a tree that it holds,
//! so every id is either one of those or out of range.

use std::collections::HashMap;

use indexmap::IndexMap;
use kiln_types::{Failure, Handle, Home, Kind, Object, Payload, TaskId};

use super::{failure::misuse, memory::Memory, wit};

/// Roughly what an entry costs the node, its share of the index included.
const OBJECT_BYTES: usize = 256;
const TASK_BYTES: usize = 64;

pub(super) struct Handles {
    objects: IndexMap<Handle, Home>,
    tasks: Vec<HeldTask>,
    /// The tasks whose end the host has yet to report.
    awaited: HashMap<TaskId, u32>,
    live_children: u32,
    pub(super) memory: Memory,
}

struct HeldTask {
    id: TaskId,
    tie: Tie,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Tie {
    Child,
    Given,
    Watched,
}

impl Handles {
    pub(super) fn new(memory: Memory) -> Self {
        let (objects, tasks, awaited) = Default::default();
        Self { objects, tasks, awaited, live_children: 0, memory }
    }

    pub(super) fn grant(&mut self, object: Object) -> Result<wit::Object, Failure> {
        let Object { handle, home } = object;
        let entry = self.objects.entry(handle);
        let id = entry.index() as u32;
        if let indexmap::map::Entry::Vacant(_) = entry {
            let inline_bytes = if let Home::Inline(bytes) = &home { bytes.len() } else { 0 };
            self.memory.grow(OBJECT_BYTES + inline_bytes)?;
        }
        entry.or_insert(home);
        let kind = if handle.kind == Kind::Blob { wit::Kind::Blob } else { wit::Kind::Tree };
        Ok(wit::Object { id, kind, len_bytes: handle.len_bytes })
    }

    pub(super) fn object(&self, id: u32) -> Result<Object, Failure> {
        let (&handle, home) =
            self.objects.get_index(id as usize).ok_or_else(|| forged("object", id))?;
        Ok(Object { handle, home: home.clone() })
    }

    pub(super) fn object_of(&self, kind: Kind, id: u32) -> Result<Object, Failure> {
        let object = self.object(id)?;
        match object.handle.kind == kind {
            true => Ok(object),
            false => Err(misuse(format!("the task used {} as a {kind:?}", object.handle))),
        }
    }

    /// Grants all that the attempt's arguments mention.
    pub(super) fn receive_args(&mut self, args: &Payload) -> Result<wit::Received, Failure> {
        let mut ids = HashMap::new();
        let mut tasks = Vec::new();
        for &task in &args.tasks {
            let id = match ids.get(&task) {
                Some(&id) => id,
                None => self.hold(task, Tie::Given)?,
            };
            ids.insert(task, id);
            tasks.push(id);
        }
        Ok(wit::Received { tasks, ..self.receive_result(args)? })
    }

    /// Grants the objects that a joined result mentions.
    pub(super) fn receive_result(&mut self, result: &Payload) -> Result<wit::Received, Failure> {
        let objects = result.objects.iter().map(|object| self.grant(object.clone()));
        let objects = objects.collect::<Result<_, _>>()?;
        Ok(wit::Received { value: result.value.to_vec(), objects, tasks: Vec::new() })
    }

    /// The caller has checked the payload's size.
    pub(super) fn send(&self, sent: wit::Sent) -> Result<Payload, Failure> {
        let objects = sent.objects.iter().map(|&id| self.object(id)).collect::<Result<_, _>>()?;
        let tasks = sent.tasks.iter().map(|&id| self.task(id).map(|task| task.id));
        Ok(Payload { value: sent.value.into(), objects, tasks: tasks.collect::<Result<_, _>>()? })
    }

    fn hold(&mut self, id: TaskId, tie: Tie) -> Result<u32, Failure> {
        self.memory.grow(TASK_BYTES)?;
        self.tasks.push(HeldTask { id, tie });
        Ok(self.tasks.len() as u32 - 1)
    }

    fn task(&self, id: u32) -> Result<&HeldTask, Failure> {
        self.tasks.get(id as usize).ok_or_else(|| forged("task", id))
    }

    pub(super) fn add_child(&mut self, child: TaskId) -> Result<u32, Failure> {
        let id = self.hold(child, Tie::Child)?;
        self.awaited.insert(child, id);
        self.live_children += 1;
        Ok(id)
    }

    /// Only a task's parent may cancel it.
    pub(super) fn child(&self, id: u32) -> Result<TaskId, Failure> {
        match self.task(id)? {
            HeldTask { id, tie: Tie::Child } => Ok(*id),
            _ => Err(misuse("the task cancelled a task that is not its own child")),
        }
    }

    /// Gives the task if the host must now be asked to watch it.
    pub(super) fn watch(&mut self, id: u32) -> Result<Option<TaskId>, Failure> {
        let &HeldTask { id: task, tie: Tie::Given } = self.task(id)? else { return Ok(None) };
        self.tasks[id as usize].tie = Tie::Watched;
        self.awaited.insert(task, id);
        Ok(Some(task))
    }

    /// Gives the task's id, the first time that an awaited task is reported.
    pub(super) fn end(&mut self, task: TaskId) -> Option<u32> {
        let id = self.awaited.remove(&task)?;
        self.live_children -= u32::from(self.tasks[id as usize].tie == Tie::Child);
        Some(id)
    }

    pub(super) fn live_children(&self) -> u32 {
        self.live_children
    }

    pub(super) fn awaits_any(&self) -> bool {
        !self.awaited.is_empty()
    }
}

pub(super) fn forged(what: &str, id: u32) -> Failure {
    misuse(format!("the task used {what} {id}, which it does not hold"))
}
