//! A client's copy of a job's tasks.

use std::collections::BTreeMap;

use kiln_client::{Client, Error};
use kiln_protocol::watch::{JobView, Select, Status, TaskView, TasksPage};
use kiln_types::{JobId, NodeId, TaskId};

use crate::page;

/// Some or all of a job's tasks. Bringing it up to date moves only those that have changed.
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
        let (views, nodes, version, is_final) = Default::default();
        let mut tasks = Self { job: first.job.clone(), views, nodes, select, version, is_final };
        tasks.take_in(client, first).await.map(|()| tasks)
    }

    /// Takes in what has changed.
    pub async fn refresh(&mut self, client: &Client) -> Result<(), Error> {
        let first = page(client, self.job.id, self.select, self.version, 0).await?;
        self.take_in(client, first).await
    }

    async fn take_in(&mut self, client: &Client, mut this: TasksPage) -> Result<(), Error> {
        // What changes during the pass may be behind it, so only the first page's version is sure.
        let (version, is_final) = (this.job.version, this.job.status.has_ended());
        loop {
            self.job = this.job;
            self.nodes.extend(this.nodes);
            self.views.extend(this.tasks.into_iter().map(|task| (task.index, task)));
            let Some(from) = this.next else { break };
            this = page(client, self.job.id, self.select, self.version, from).await?;
        }
        (self.version, self.is_final) = (version, is_final);
        Ok(())
    }

    /// Whether nothing here will ever change.
    pub fn is_final(&self) -> bool {
        self.is_final
    }

    /// All, in the order of spawning.
    pub fn iter(&self) -> impl Iterator<Item = &TaskView> {
        self.views.values()
    }

    /// The task with this id.
    pub fn find(&self, id: TaskId) -> Result<&TaskView, Error> {
        self.iter().find(|task| task.id == id).ok_or(Error::UnknownTask(id))
    }

    /// The task at this place.
    pub fn at(&self, index: u32) -> Option<&TaskView> {
        self.views.get(&index)
    }

    /// The names of the nodes that the tasks mention.
    pub fn nodes(&self) -> &BTreeMap<NodeId, String> {
        &self.nodes
    }

    /// The name of one of them.
    pub fn node_name(&self, node: NodeId) -> &str {
        self.nodes.get(&node).map_or("?", String::as_str)
    }

    /// `top` and all below it.
    pub fn subtree<'a>(&'a self, top: &TaskView) -> Vec<&'a TaskView> {
        let mut inside = BTreeMap::new();
        for (&index, task) in self.views.range(top.index..) {
            if index == top.index || task.parent.is_some_and(|it| inside.contains_key(&it)) {
                inside.insert(index, task);
            }
        }
        inside.into_values().collect()
    }

    /// From the root down to `task`.
    pub fn path_to<'a>(&'a self, task: &'a TaskView) -> Vec<&'a TaskView> {
        let parent = |task: &&TaskView| self.at(task.parent.filter(|&it| it < task.index)?);
        let mut path: Vec<_> = std::iter::successors(Some(task), parent).collect();
        path.reverse();
        path
    }

    /// For each task that has any: its children, and the tasks whose handles it was given.
    pub(crate) fn awaited(&self) -> BTreeMap<u32, Vec<&TaskView>> {
        let mut awaited = BTreeMap::<_, Vec<_>>::new();
        for task in self.iter() {
            task.parent.inspect(|&parent| awaited.entry(parent).or_default().push(task));
            for given in task.given.iter().filter_map(|&given| self.at(given)) {
                awaited.entry(task.index).or_default().push(given);
            }
        }
        awaited
    }

    /// `top`, the oldest task that it waits for, the oldest that that one waits for, and so on. Each
    /// comes with how many it waits for.
    pub fn waiting_path<'a>(&'a self, top: &'a TaskView) -> Vec<(&'a TaskView, usize)> {
        let (mut awaited, mut path, mut next) = (self.awaited(), Vec::new(), Some(top));
        while let Some(task) = next {
            let mut open = awaited.remove(&task.index).unwrap_or_default();
            open.retain(|it| {
                task.history.status != Status::Queued && !it.history.status.has_ended()
            });
            path.push((task, open.len()));
            next = open.into_iter().min_by_key(|it| it.index);
        }
        path
    }
}
