//! The test host runs each attempt on a thread of its own. A call that would fail a guest unwinds
//! that thread instead.

use std::{
    any::Any,
    cell::{Cell, OnceCell, RefCell},
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    io,
    panic::{self, AssertUnwindSafe, catch_unwind, resume_unwind},
    rc::Rc,
    sync::{Arc, Once},
    thread,
    time::Instant,
};

use super::{
    cluster::TestCluster,
    declared::{TaskSettings, excess},
    failures::{cancelled, failure},
    files::Executables,
    objects::{self, Stored},
};
use crate::{
    Content, ErrorKind, Object, entrypoint,
    executor::Outcome,
    sys::{self, TaskId},
};

/// Unoptimised code needs much more stack than a guest does.
const STACK_BYTES: usize = 16 << 20;
pub(super) const MAX_WRITERS: usize = 16;
const MAX_INLINE_BYTES: usize = 4096;
const HANDLE_BYTES: usize = 48;
const PACK_ID_BYTES: usize = 16;

pub(super) struct TestAttempt {
    pub cluster: Arc<TestCluster>,
    pub id: TaskId,
    pub declared: TaskSettings,
    pub started: Instant,
    pub logged_bytes: Cell<u64>,
    pub written_bytes: Cell<u64>,
    pub writers: RefCell<[Option<Vec<u8>>; MAX_WRITERS]>,
    pub published: RefCell<BTreeMap<String, Content>>,
    pub mounts: RefCell<Option<tempfile::TempDir>>,
    /// The objects that it has mounted, with all that is in them.
    pub mounted: RefCell<BTreeSet<sys::ObjectId>>,
    pub executables: Executables,
}

thread_local! {
    static CURRENT: RefCell<Option<Rc<TestAttempt>>> = const { RefCell::new(None) };
    /// Why this thread first began to unwind. A guest would have ended there, so to catch it is no use.
    static UNWOUND: OnceCell<sys::Failure> = const { OnceCell::new() };
}

fn note_unwinding(failure: sys::Failure) {
    _ = UNWOUND.try_with(|first| first.set(failure));
}

fn note_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            note_unwinding(panicked(info.payload()));
            report(info);
        }));
    });
}

/// The attempt that this thread runs, if any.
pub(super) fn try_current() -> Option<Rc<TestAttempt>> {
    CURRENT.with_borrow(Clone::clone)
}

/// The attempt that this thread runs.
pub(super) fn current() -> Rc<TestAttempt> {
    try_current().expect(
        "Kiln's calls work only inside a task; mark the test `#[kiln::test]` and make it `async`",
    )
}

/// The attempt that this thread runs, provided that it is live and has declared `cap`.
pub(super) fn allowed(cap: &str, call: &str) -> Rc<TestAttempt> {
    let attempt = current();
    attempt.stop_if_cancelled();
    if !attempt.declared.allows(cap) {
        let name = attempt.declared.name;
        let advice = "add it to the task's `caps(..)`";
        let message =
            format!("`{name}` called `{call}`, which needs the `{cap}` capability; {advice}");
        fail(ErrorKind::Denied, message);
    }
    attempt
}

/// Fails the task by unwinding its thread. If the thread is already unwinding, as in a `drop`, this
/// returns instead, since a second panic would abort every test.
pub(super) fn fail(kind: ErrorKind, message: impl Display) {
    if !thread::panicking() {
        note_unwinding(failure(kind, &message));
        resume_unwind(Box::new(failure(kind, message)));
    }
}

/// Runs `body` on this thread, as the first task of a new test cluster.
pub(super) fn run_first<T>(body: impl FnOnce() -> T) -> T {
    let attempt = TestAttempt::new(TestCluster::new(start), 0);
    let result = attempt.enter(body);
    attempt.cluster.change(|state| state.end(attempt.id, Err(cancelled())));
    result.unwrap_or_else(|cause| match cause.downcast::<sys::Failure>() {
        Ok(failure) => panic!("{}", failure.message),
        Err(cause) => resume_unwind(cause),
    })
}

/// Starts an attempt of task `id`, in a slot that it frees when it ends.
fn start(cluster: Arc<TestCluster>, id: TaskId) -> io::Result<()> {
    let run = move || {
        let attempt = TestAttempt::new(cluster, id);
        let outcome = attempt.run();
        // Once its outcome is known, the test may end the process.
        attempt.mounts.take();
        attempt.executables.links.take();
        attempt.finish(outcome);
    };
    thread::Builder::new().name("task".into()).stack_size(STACK_BYTES).spawn(run).map(drop)
}

impl TestAttempt {
    fn new(cluster: Arc<TestCluster>, id: TaskId) -> Rc<Self> {
        let declared = cluster.lock().task(id).declared;
        Rc::new(Self {
            cluster,
            id,
            declared,
            started: Instant::now(),
            logged_bytes: Cell::new(0),
            written_bytes: Cell::new(0),
            writers: RefCell::default(),
            published: RefCell::default(),
            mounts: RefCell::default(),
            mounted: RefCell::default(),
            executables: Executables::default(),
        })
    }

    pub fn charge_write(&self, len_bytes: u64) {
        self.written_bytes.set(self.written_bytes.get() + len_bytes);
        let limit = self.declared.write_bytes;
        if self.written_bytes.get() > limit {
            let message =
                format!("the task wrote over {limit} bytes; write less, or raise `writes`");
            fail(ErrorKind::WriteLimit, message);
        }
    }

    /// Charges for a new folder roughly as a cluster does, where a small blob that is not in a stored
    /// tree yet is written with the folder.
    pub fn charge_entries(&self, entries: &BTreeMap<String, Content>) {
        let object_bytes = |id| match &objects::get(id).stored {
            Stored::Blob(bytes)
                if bytes.len() <= MAX_INLINE_BYTES && !self.mounted.borrow().contains(&id) =>
            {
                HANDLE_BYTES + bytes.len()
            }
            _ => HANDLE_BYTES + PACK_ID_BYTES,
        };
        let entry_bytes = |(name, content): (&String, &Content)| match content {
            Content::File { blob, .. } => name.len() + object_bytes(blob.id()),
            Content::Folder(tree) => name.len() + object_bytes(tree.id()),
            Content::Symlink(target) => name.len() + target.len(),
        };
        self.charge_write(entries.iter().map(entry_bytes).sum::<usize>() as u64);
    }

    pub fn stop_if_cancelled(&self) {
        let has_ended = self.cluster.lock().task(self.id).outcome.is_some();
        if has_ended {
            fail(ErrorKind::Cancelled, "cancelled");
        }
    }

    fn enter<T>(self: &Rc<Self>, body: impl FnOnce() -> T) -> thread::Result<T> {
        let outer = CURRENT.replace(Some(self.clone()));
        let result = catch_unwind(AssertUnwindSafe(body));
        CURRENT.set(outer);
        result
    }

    fn run(self: &Rc<Self>) -> Outcome {
        let args = self.cluster.lock().task(self.id).args.clone();
        let TaskSettings { crate_name, name, .. } = self.declared;
        self.cluster.lock().attempts.push(self.declared);
        let run = || {
            entrypoint::run(name, |it| it.declared.crate_name == crate_name, objects::receive(args))
        };
        note_panics();
        let returned = self.enter(run);
        UNWOUND.with(|first| first.get().cloned().map_or(Ok(()), Err))?;
        let returned = returned.map_err(|cause| panicked(&*cause))?;
        let result = returned.map_err(|error| failure(ErrorKind::Error, error))?;
        if !result.tasks.is_empty() {
            let message = "the task returned a task handle; return the joined value";
            return Err(failure(ErrorKind::Misuse, message));
        }
        if let Some(excess) = excess(&result) {
            let message = format!("the result takes {excess}; write it to a blob");
            return Err(failure(ErrorKind::Misuse, message));
        }
        Ok(objects::receive(result))
    }

    fn finish(&self, outcome: Outcome) {
        self.cluster.change(|state| {
            state.free_slot();
            state.share(self.id, &outcome);
            if state.task(self.id).outcome.is_some() || outcome.is_err() && state.retry(self.id) {
                return;
            }
            if outcome.is_ok() {
                state.task(self.id).published = self.published.take();
            }
            state.end(self.id, outcome);
        });
    }
}

fn panicked(cause: &(dyn Any + Send)) -> sys::Failure {
    let text = cause.downcast_ref::<String>().map(String::as_str);
    let text = text.or(cause.downcast_ref::<&str>().copied());
    failure(ErrorKind::Panic, format_args!("panicked: {}", text.unwrap_or_default()))
}
