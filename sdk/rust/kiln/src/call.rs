//! A task that has been described, but not yet spawned.

use std::{marker::PhantomData, ops::RangeBounds, time::Duration};

use serde::Serialize;

use crate::{Blob, Object, Result, payload, sys};

/// An entrypoint with its arguments. Give it to [`spawn`](crate::spawn), or await it to spawn and
/// join in one step. Its methods override what the entrypoint declares.
#[must_use = "a call does nothing until it is spawned or awaited"]
pub struct Call<T> {
    pub(crate) child: Result<sys::Child>,
    /// The crate of the task whose generated function made this call, and whether that is the
    /// caller's own module.
    pub(crate) home: Option<(&'static str, bool)>,
    /// What errors call it, if its entrypoint is a whole declaration.
    pub(crate) shown_name: Option<String>,
    returns: PhantomData<fn() -> T>,
}

impl<T> Call<T> {
    /// Calls an entrypoint by name. `args` is a tuple, such as `(source,)`, or `[(); 0]` for none.
    /// A task of another crate is named like `textures::cook`.
    pub fn named<A: Serialize>(entrypoint: &str, args: &A) -> Self {
        Self::with_args(entrypoint, payload::encode(args))
    }

    pub(crate) fn with_args(entrypoint: &str, args: Result<sys::Sent>) -> Self {
        let child = match args {
            Err(error) => Err(error.context(format_args!("the arguments of `{entrypoint}`"))),
            Ok(args) => Ok(sys::Child {
                module: None,
                entrypoint: entrypoint.into(),
                args,
                labels: Vec::new(),
                memory_bytes: None,
                time_ms: None,
                log_bytes: None,
                write_bytes: None,
                live_children: None,
                retries: None,
                cache: None,
                reads: Vec::new(),
            }),
        };
        Self { child, home: None, shown_name: None, returns: PhantomData }
    }

    /// Makes the call that a task's generated function returns.
    #[doc(hidden)]
    pub fn __of_task(
        home: (&'static str, bool),
        entrypoint: &str,
        count: u32,
        push_all: &dyn Fn(&mut payload::Arguments) -> Result<()>,
    ) -> Self {
        let args = payload::encode_arguments(count, push_all);
        Self { home: Some(home), ..Self::with_args(entrypoint, args) }
    }

    fn with(mut self, change: impl FnOnce(&mut sys::Child)) -> Self {
        if let Ok(child) = &mut self.child {
            change(child);
        }
        self
    }

    /// Looks for the entrypoint in another module. If that embeds the crate of the task whose
    /// function was called, it looks there.
    pub fn module(self, module: &Blob) -> Self {
        self.with(|child| child.module = Some(module.id()))
    }

    /// Runs it only on a node that also has this label.
    pub fn label(self, label: impl Into<String>) -> Self {
        self.with(|child| child.labels.push(label.into()))
    }

    /// Runs it only while it has a seat of this limit, which an operator sets with `kiln limit`.
    pub fn needs(self, limit: &str) -> Self {
        self.label(format!("needs:{limit}"))
    }

    /// Limits its memory. No task gets over 4 GiB, whatever its limit.
    pub fn memory_bytes(self, limit: u64) -> Self {
        self.with(|child| child.memory_bytes = Some(limit))
    }

    /// Limits the time for which it holds a slot.
    pub fn time(self, limit: Duration) -> Self {
        self.with(|child| child.time_ms = Some(limit.as_millis().try_into().unwrap_or(u64::MAX)))
    }

    /// Limits its log volume.
    pub fn log_bytes(self, limit: u64) -> Self {
        self.with(|child| child.log_bytes = Some(limit))
    }

    /// Limits how much it writes to blobs and trees.
    pub fn write_bytes(self, limit: u64) -> Self {
        self.with(|child| child.write_bytes = Some(limit))
    }

    /// Limits its live children.
    pub fn live_children(self, limit: u32) -> Self {
        self.with(|child| child.live_children = Some(limit))
    }

    /// Runs it again this many times if it fails.
    pub fn retries(self, retries: u32) -> Self {
        self.with(|child| child.retries = Some(retries))
    }

    /// Allows or forbids the reuse of its result.
    pub fn cache(self, cache: bool) -> Self {
        self.with(|child| child.cache = Some(cache))
    }

    /// Hints that it will take about `time`, and that the work which waits for it will take `after`
    /// more. A job's tasks start in the order of those sums, the longest first. If it has run before,
    /// its real time is used.
    pub fn estimate(self, time: Duration, after: Duration) -> Self {
        let [start, end] = [after, after.saturating_add(time)]
            .map(|it| it.as_millis().try_into().unwrap_or(u64::MAX));
        self.with(|child| child.reads.push(sys::ReadHint { index: u32::MAX, start, end }))
    }

    /// Hints that it will read `range` of `blob`, so that it is placed near those bytes.
    /// Ignored unless `blob` is among its arguments. An empty range says that it reads none of it.
    pub fn reads(self, blob: &Blob, range: impl RangeBounds<u64>) -> Self {
        let range = crate::blob::bounds(range);
        self.with(|child| {
            if let Some(index) = child.args.objects.iter().position(|&id| id == blob.id()) {
                let index = index as u32;
                let start = range.start;
                let end = range.end;
                child.reads.push(sys::ReadHint { index, start, end });
            }
        })
    }
}
