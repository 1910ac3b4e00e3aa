//! A run of tasks that were spawned one after another.

use std::sync::Arc;

use kiln_types::TaskId;

use crate::Task;

pub(super) const PAGE_TASKS: usize = if cfg!(test) { 4 } else { 32 };

#[derive(Clone, Default)]
pub(super) struct Page {
    ids: Arc<Vec<TaskId>>,
    tasks: Arc<Vec<Task>>,
}

impl Page {
    pub(super) fn ids(&self) -> &[TaskId] {
        &self.ids
    }

    pub(super) fn tasks(&self) -> &[Task] {
        &self.tasks
    }

    pub(super) fn tasks_mut(&mut self) -> &mut Vec<Task> {
        Arc::make_mut(&mut self.tasks)
    }

    pub(super) fn push(&mut self, id: TaskId, task: Task) {
        Arc::make_mut(&mut self.ids).push(id);
        self.tasks_mut().push(task);
    }

    pub(super) fn into_tasks(mut self) -> impl Iterator<Item = (TaskId, Task)> {
        let tasks = std::mem::take(self.tasks_mut());
        Arc::unwrap_or_clone(self.ids).into_iter().zip(tasks)
    }
}
