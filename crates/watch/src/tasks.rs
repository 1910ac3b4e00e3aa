//! A client's copy of a job's tasks.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use kiln_client::{Client, Error};
use kiln_protocol::watch::{
    Fate, JobView, LogStream, PEEK_ATTEMPTS, Select, TaskStatus, TaskView, TasksPage,
};
use kiln_types::{AttemptId, JobId, NodeId, TaskId};

use crate::{critical_path, is_failed_command, page, queries::peek};

/// The most calls to nodes that one explanation makes, and how many of those are under way at once.
const RECALL_CALLS: usize = 256;
const RECALL_CALLS_AT_ONCE: usize = 16;

/// Some or all of a job's tasks. A refresh transfers only the tasks that have changed.
pub struct Tasks {
    /// The job, as the last page had it.
    pub job: JobView,
    pub(crate) views: BTreeMap<u32, TaskView>,
    pub(crate) nodes: BTreeMap<NodeId, String>,
    pub(crate) select: Select,
    /// Every change up to this version is in `views`.
    pub(crate) version: u32,
    /// Whether the job had ended before the last pass over it began.
    pub(crate) is_final: bool,
}

impl Tasks {
    /// Copies the tasks of `job` that `select` names.
    pub async fn fetch(client: &Client, job: JobId, select: Select) -> Result<Self, Error> {
        let first = page(client, job, select, 0, 0).await?;
        let mut tasks = Self {
            job: first.job.clone(),
            views: BTreeMap::new(),
            nodes: BTreeMap::new(),
            select,
            version: 0,
            is_final: false,
        };
        tasks.merge_pages(client, first).await?;
        Ok(tasks)
    }

    /// Fetches the tasks that have changed since the last fetch.
    pub async fn refresh(&mut self, client: &Client) -> Result<(), Error> {
        let first = page(client, self.job.id, self.select, self.version, 0).await?;
        self.merge_pages(client, first).await
    }

    async fn merge_pages(&mut self, client: &Client, mut this: TasksPage) -> Result<(), Error> {
        // A task on an earlier page may change while later pages are read. So the copy is only
        // known to be complete up to the first page's version.
        let version = this.job.version;
        let is_final = this.job.status.has_ended();
        loop {
            self.job = this.job;
            self.nodes.extend(this.nodes);
            self.views.extend(this.tasks.into_iter().map(|task| (task.index, task)));
            let Some(from) = this.next else { break };
            this = page(client, self.job.id, self.select, self.version, from).await?;
        }
        let failed_commands =
            self.iter().filter(|it| it.index > 0 && is_failed_command(it)).count();
        self.job.failed += failed_commands as u64;
        (self.version, self.is_final) = (version, is_final);
        Ok(())
    }

    /// A cancelled attempt sends no report, so this asks the nodes where the time of those at or below
    /// `top` went. A node that has forgotten, does not answer or is not asked leaves it unknown. The nodes
    /// on the critical path are asked first.
    pub async fn recall_cancelled_phases(
        &mut self,
        client: &Client,
        top: TaskId,
    ) -> Result<(), Error> {
        let top = self.find(top)?;
        let on_path = critical_path(self, top).into_iter().rev().map(|step| step.task);
        let (mut task_indices, mut by_node) = (BTreeMap::new(), BTreeMap::new());
        for task in on_path.chain(self.subtree(top)) {
            let Some(record) = task.attempt().filter(|it| it.fate == Fate::Cancelled) else {
                continue;
            };
            let attempt = AttemptId { task: task.id, number: record.number };
            if task_indices.insert(attempt, task.index).is_none() {
                let order = by_node.len();
                let (_, attempts) = by_node.entry(record.node).or_insert((order, Vec::new()));
                attempts.push((attempt, LogStream::Log, u64::MAX));
            }
        }
        let mut calls = Vec::new();
        for (node, (order, attempts)) in by_node {
            let batches = attempts.chunks(PEEK_ATTEMPTS).enumerate();
            calls.extend(batches.map(|(round, batch)| ((round, order), node, batch.to_vec())));
        }
        calls.sort_by_key(|&(order, ..)| order);
        calls.truncate(RECALL_CALLS);

        let job = top.id.job;
        let ask = |(_, node, attempts)| peek(client, job, node, attempts);
        let answers: Vec<_> =
            stream::iter(calls).map(ask).buffer_unordered(RECALL_CALLS_AT_ONCE).collect().await;
        for glimpse in answers.into_iter().filter_map(|answer| answer.ok()?).flatten() {
            let task =
                task_indices.get(&glimpse.attempt).and_then(|index| self.views.get_mut(index));
            let record = task.and_then(|task| task.history.attempts.last_mut());
            if let Some((record, phases)) = record.zip(glimpse.phases) {
                record.phases = phases;
            }
        }
        Ok(())
    }

    /// Whether nothing here will ever change.
    pub fn is_final(&self) -> bool {
        self.is_final
    }

    /// All the tasks, in the order of spawning.
    pub fn iter(&self) -> impl Iterator<Item = &TaskView> {
        self.views.values()
    }

    /// The task with this id.
    pub fn find(&self, id: TaskId) -> Result<&TaskView, Error> {
        self.iter().find(|task| task.id == id).ok_or(Error::UnknownTask(id))
    }

    /// The task with this index in its job.
    pub fn at(&self, index: u32) -> Option<&TaskView> {
        self.views.get(&index)
    }

    /// The names of the nodes that the tasks mention.
    pub fn nodes(&self) -> &BTreeMap<NodeId, String> {
        &self.nodes
    }

    /// The name of a node that the tasks mention.
    pub fn node_name(&self, node: NodeId) -> &str {
        self.nodes.get(&node).map_or("?", String::as_str)
    }

    /// `top` and all its descendants.
    pub fn subtree<'a>(&'a self, top: &TaskView) -> Vec<&'a TaskView> {
        let mut inside = BTreeMap::new();
        for (&index, task) in self.views.range(top.index..) {
            if index == top.index || task.parent.is_some_and(|it| inside.contains_key(&it)) {
                inside.insert(index, task);
            }
        }
        inside.into_values().collect()
    }

    /// The path from the root down to `task`.
    pub fn path_to<'a>(&'a self, task: &'a TaskView) -> Vec<&'a TaskView> {
        let parent = |task: &&TaskView| self.at(task.parent.filter(|&it| it < task.index)?);
        let mut path: Vec<_> = std::iter::successors(Some(task), parent).collect();
        path.reverse();
        path
    }

    /// The tasks that each task may wait for: its children, and the tasks whose handles it was
    /// given.
    pub(crate) fn awaited(&self) -> BTreeMap<u32, Vec<&TaskView>> {
        let mut awaited = BTreeMap::<_, Vec<_>>::new();
        for task in self.iter() {
            if let Some(parent) = task.parent {
                awaited.entry(parent).or_default().push(task);
            }
            for given in task.given.iter().filter_map(|&given| self.at(given)) {
                awaited.entry(task.index).or_default().push(given);
            }
        }
        awaited
    }

    /// The chain that starts at `top` and continues to the oldest unfinished task that each waits
    /// for. Each task comes with the number of tasks that it is waiting for.
    pub fn waiting_path<'a>(&'a self, top: &'a TaskView) -> Vec<(&'a TaskView, usize)> {
        let mut awaited = self.awaited();
        let mut path = Vec::new();
        let mut next = Some(top);
        while let Some(task) = next {
            let mut open = awaited.remove(&task.index).unwrap_or_default();
            open.retain(|it| {
                task.history.status != TaskStatus::Queued && !it.history.status.has_ended()
            });
            path.push((task, open.len()));
            next = open.into_iter().min_by_key(|it| it.index);
        }
        path
    }
}
