//! A job's tasks, in the order in which they were spawned, and by id.
//!
//! They are kept in pages, which copies of the table share. So a change to a huge job while a snapshot is
//! being written copies only the page that it touches. All but the latest to be used are packed, so that
//! every replica can hold millions of tasks. `journal/million-tasks.md` has the figures.

mod page;
mod positions;
use self::{
    page::{PAGE_TASKS, Page, PageSummary},
    positions::Positions,
};
use crate::ledger::Task;
use crate::types::TaskId;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{MapAccess, Visitor},
    ser::SerializeMap,
};
use std::{
    collections::VecDeque,
    fmt,
    ops::{Deref, Index, IndexMut, Range},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};
/// How many full pages are left unpacked. They have room for the tasks that a large farm runs at once.
const UNPACKED_PAGES: usize = 2_048;

/// A change packs no more than this many, so that it stays quick after a read has unpacked thousands.
const PACKED_PER_CHANGE: usize = 2;

/// A job's tasks. A task's *position* is how many come before it.
#[derive(Clone, Default)]
pub struct TaskTable {
    pages: Vec<Page>,
    /// It is empty while there is only one page, which is simply searched.
    positions: Positions,
    len: usize,
    unpacked: UnpackedPages,
}

/// The numbers of the full pages that are to be packed, oldest first. A read may add one.
#[derive(Default)]
struct UnpackedPages(Mutex<VecDeque<usize>>);

impl UnpackedPages {
    fn lock(&self) -> MutexGuard<'_, VecDeque<usize>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn pop_excess(&mut self) -> Option<usize> {
        self.0.get_mut().ok().filter(|it| it.len() > UNPACKED_PAGES)?.pop_front()
    }
}

impl Clone for UnpackedPages {
    fn clone(&self) -> Self {
        Self(self.lock().clone().into())
    }
}

/// A task that [`TaskTable::scan`] has come to.
pub struct ScannedTask {
    /// Its id.
    pub id: TaskId,
    /// How many tasks come before it.
    pub position: usize,
    page: Arc<Vec<Task>>,
}

impl Deref for ScannedTask {
    type Target = Task;

    fn deref(&self) -> &Task {
        &self.page[self.position % PAGE_TASKS]
    }
}

fn id_at(pages: &[Page], position: usize) -> &TaskId {
    &pages[position / PAGE_TASKS].ids()[position % PAGE_TASKS]
}

impl TaskTable {
    /// The position of a task.
    pub fn get_index_of(&self, id: &TaskId) -> Option<usize> {
        match &self.pages[..] {
            [only] => only.ids().iter().position(|it| it == id),
            pages => self.positions.find(id, |position| id_at(pages, position)),
        }
    }

    /// Whether there is such a task.
    pub fn contains_key(&self, id: &TaskId) -> bool {
        self.get_index_of(id).is_some()
    }

    /// The task that has this id.
    pub fn get(&self, id: &TaskId) -> Option<&Task> {
        Some(&self[self.get_index_of(id)?])
    }

    /// The task at this position.
    pub fn get_index(&self, position: usize) -> Option<(&TaskId, &Task)> {
        (position < self.len).then(|| (id_at(&self.pages, position), &self[position]))
    }

    /// The root.
    pub fn first(&self) -> Option<(&TaskId, &Task)> {
        self.get_index(0)
    }

    /// The tasks at these positions.
    pub fn range(
        &self,
        positions: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = (&TaskId, &Task)> {
        positions.filter_map(|position| self.get_index(position))
    }

    /// All the tasks, with their ids.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&TaskId, &Task)> {
        self.range(0..self.len)
    }

    /// The tasks from this position on. Use this to go through a whole job, since it leaves pages packed.
    pub fn scan(&self, from: usize) -> impl Iterator<Item = ScannedTask> {
        let numbers = from / PAGE_TASKS..self.pages.len();
        numbers.flat_map(|number| self.scan_page(number)).skip(from % PAGE_TASKS)
    }

    /// Like [`Self::scan`], for only the pages that are wanted. The last page comes first.
    pub(crate) fn scan_where(
        &self,
        is_wanted: impl Fn(&PageSummary) -> bool,
    ) -> impl Iterator<Item = ScannedTask> {
        let wanted = self.summaries().enumerate().rev().filter(move |(_, it)| is_wanted(it));
        wanted.flat_map(|(number, _)| self.scan_page(number))
    }

    fn scan_page(&self, number: usize) -> impl DoubleEndedIterator<Item = ScannedTask> {
        let (page, ids) = (self.pages[number].peek(), self.pages[number].ids().iter());
        ids.zip(number * PAGE_TASKS..self.len).map(move |(&id, position)| ScannedTask {
            id,
            position,
            page: page.clone(),
        })
    }

    pub(crate) fn summaries(
        &self,
    ) -> impl DoubleEndedIterator<Item = PageSummary> + ExactSizeIterator {
        self.pages.iter().map(Page::summary)
    }

    fn pack_excess(&mut self, max_count: usize) {
        for number in std::iter::from_fn(|| self.unpacked.pop_excess()).take(max_count) {
            self.pages[number].pack();
        }
    }

    pub(crate) fn get_key_value(&self, id: &TaskId) -> Option<(&TaskId, &Task)> {
        self.get_index(self.get_index_of(id)?)
    }

    pub(crate) fn get_mut(&mut self, id: &TaskId) -> Option<&mut Task> {
        self.find_mut(id).map(|(_, task)| task)
    }

    /// A task, and its position.
    pub(crate) fn find_mut(&mut self, id: &TaskId) -> Option<(usize, &mut Task)> {
        let position = self.get_index_of(id)?;
        Some((position, &mut self[position]))
    }

    /// Adds a task at the end, or replaces the one that has this id.
    pub(crate) fn insert(&mut self, id: TaskId, task: Task) {
        if let Some(known) = self.get_mut(&id) {
            return *known = task;
        }
        let number = self.len / PAGE_TASKS;
        if number == self.pages.len() {
            // Most jobs never have a second page.
            self.pages.reserve_exact(usize::from(number == 0));
            self.pages.push(Page::new());
        }
        self.pages[number].push(id, task);
        self.len += 1;
        if self.len.is_multiple_of(PAGE_TASKS) {
            self.unpacked.lock().push_back(number);
            self.pack_excess(PACKED_PER_CHANGE);
        }
        if number > 0 {
            self.positions.extend_to(self.len, |position| id_at(&self.pages, position));
        }
    }
}

impl FromIterator<(TaskId, Task)> for TaskTable {
    fn from_iter<I: IntoIterator<Item = (TaskId, Task)>>(tasks: I) -> Self {
        let mut table = Self::default();
        tasks.into_iter().for_each(|(id, task)| table.insert(id, task));
        table
    }
}

impl Index<usize> for TaskTable {
    type Output = Task;

    fn index(&self, position: usize) -> &Task {
        let number = position / PAGE_TASKS;
        &self.pages[number].tasks(|| self.unpacked.lock().push_back(number))[position % PAGE_TASKS]
    }
}

impl IndexMut<usize> for TaskTable {
    fn index_mut(&mut self, position: usize) -> &mut Task {
        self.pack_excess(PACKED_PER_CHANGE);
        let number = position / PAGE_TASKS;
        &mut self.pages[number].tasks_mut(|| self.unpacked.lock().push_back(number))
            [position % PAGE_TASKS]
    }
}

impl Index<&TaskId> for TaskTable {
    type Output = Task;

    fn index(&self, id: &TaskId) -> &Task {
        self.get(id).expect("the job has no such task")
    }
}

impl IndexMut<&TaskId> for TaskTable {
    fn index_mut(&mut self, id: &TaskId) -> &mut Task {
        self.get_mut(id).expect("the job has no such task")
    }
}

impl fmt::Debug for TaskTable {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

/// It is stored as a map, in order.
impl Serialize for TaskTable {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut map = to.serialize_map(Some(self.len))?;
        self.scan(0).try_for_each(|task| map.serialize_entry(&task.id, &*task))?;
        map.end()
    }
}

impl<'de> Deserialize<'de> for TaskTable {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(TableVisitor)
    }
}

struct TableVisitor;

impl<'de> Visitor<'de> for TableVisitor {
    type Value = TaskTable;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a job's tasks")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<TaskTable, A::Error> {
        let mut table = TaskTable::default();
        while let Some((id, task)) = entries.next_entry()? {
            table.insert(id, task);
        }
        Ok(table)
    }
}
