//! A run of tasks that were spawned one after another. Neighbours are much alike, so a page that is
//! *packed*, which is encoded and compressed, takes a fraction of the memory.

use crate::ledger::Task;
use crate::types::{Home, Options, Outcome, Span, TaskId};
use std::sync::{Arc, OnceLock};
pub(super) const PAGE_TASKS: usize = 32;

/// A page with more than this, as with a very wide parent, would take too long to pack and unpack.
const MAX_PACKED_BYTES: u64 = 256 << 10;

#[derive(Clone)]
pub(super) struct Page {
    ids: Arc<Vec<TaskId>>,
    /// At least one of these two is set.
    tasks: OnceLock<Arc<Vec<Task>>>,
    packed: Option<Arc<(PageSummary, Box<[u8]>)>>,
}

/// What questions about a whole job need to know of a page, so that they need not unpack it.
#[derive(Clone, Default)]
pub(crate) struct PageSummary {
    /// Those of its unfinished tasks, each once.
    pub(crate) open_options: Vec<Options>,
    pub(crate) last_end: Span,
    /// The size of its results that are in the store.
    pub(crate) stored_bytes: u64,
}

impl PageSummary {
    fn of(tasks: &[Task]) -> Self {
        let mut summary = Self::default();
        for task in tasks {
            if task.outcome().is_none() && !summary.open_options.contains(&task.spec.options) {
                summary.open_options.reserve_exact(1);
                summary.open_options.push(task.spec.options.clone());
            }
            summary.last_end = summary.last_end.max(task.history.ended);
            let objects = task.outcome().map_or(&[][..], Outcome::objects).iter();
            let stored = objects.filter(|it| !matches!(it.home, Home::Inline(_)));
            summary.stored_bytes = stored
                .map(|it| it.handle.len_bytes)
                .fold(summary.stored_bytes, u64::saturating_add);
        }
        summary
    }
}

impl Page {
    pub(super) fn new() -> Self {
        Self { ids: Arc::default(), tasks: Arc::new(Vec::new()).into(), packed: None }
    }

    pub(super) fn ids(&self) -> &[TaskId] {
        &self.ids
    }

    /// If it has to be unpacked, it calls `on_unpack`, and stays so until it is packed again.
    pub(super) fn tasks(&self, on_unpack: impl FnOnce()) -> &[Task] {
        self.tasks.get_or_init(|| {
            on_unpack();
            self.unpack()
        })
    }

    pub(super) fn tasks_mut(&mut self, on_unpack: impl FnOnce()) -> &mut Vec<Task> {
        self.tasks(on_unpack);
        self.packed = None;
        Arc::make_mut(self.tasks.get_mut().expect("it has just been unpacked"))
    }

    /// Its tasks, which it does not keep if it is packed.
    pub(super) fn peek(&self) -> Arc<Vec<Task>> {
        self.tasks.get().cloned().unwrap_or_else(|| self.unpack())
    }

    pub(super) fn summary(&self) -> PageSummary {
        self.packed.as_ref().map_or_else(|| PageSummary::of(&self.peek()), |it| it.0.clone())
    }

    /// A page that has room is never packed.
    pub(super) fn push(&mut self, id: TaskId, task: Task) {
        Arc::make_mut(&mut self.ids).push(id);
        let tasks = self.tasks_mut(|| ());
        tasks.reserve_exact(usize::from(tasks.is_empty()));
        tasks.push(task);
    }

    pub(super) fn pack(&mut self) {
        if let (None, Some(tasks)) = (&self.packed, self.tasks.get()) {
            let size_bytes = |it: &Task| it.weight.size_bytes + size_of_val(it.children()) as u64;
            if tasks.iter().map(size_bytes).sum::<u64>() > MAX_PACKED_BYTES {
                return;
            }
            let plain = postcard::to_stdvec(&tasks[..]).expect("plain data always encodes");
            let bytes = lz4_flex::compress_prepend_size(&plain)[..].into();
            self.packed = Some(Arc::new((PageSummary::of(tasks), bytes)));
        }
        self.tasks.take();
    }

    fn unpack(&self) -> Arc<Vec<Task>> {
        let plain =
            self.packed.as_ref().and_then(|it| lz4_flex::decompress_size_prepended(&it.1).ok());
        let tasks = plain.and_then(|plain| postcard::from_bytes(&plain).ok());
        Arc::new(tasks.expect("this process packed the page"))
    }
}
