//! The executor for a task's single future. When that future is pending, the guest waits in the
//! host until a child ends or a timer fires, and then wakes only the futures concerned.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    fmt,
    pin::Pin,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
};

use crate::{
    overlap,
    races::{self, End, Kind, Ticket},
    sys,
};

/// After this many polls in a row the executor acts as if the task had nothing to do, so that a future that
/// keeps waking itself cannot starve the others.
const POLLS_BETWEEN_HOST_CALLS: u32 = 64;

/// Outcomes that come before anything has awaited them are kept up to this size in all. Past it only
/// their handles are, and the host is asked again. Otherwise one late child could fill the memory of a
/// parent that joins them in order.
const MAX_EARLY_BYTES: usize = 1 << 20;
/// The host recalls only values that are larger.
const RECALL_OVER_BYTES: usize = 256;

pub(crate) type Outcome = Result<sys::Received, sys::Failure>;

#[derive(Default)]
pub(crate) struct WaitState {
    /// Tasks whose end the host has yet to report.
    pending: BTreeMap<sys::TaskId, Weak<JoinState>>,
    /// Tasks from the arguments. Each is watched when it is first awaited.
    given: BTreeMap<sys::TaskId, Arc<JoinState>>,
    /// Whether the task may join those, and has yet to watch them all.
    may_watch_all: bool,
    /// The timers that have not been dropped.
    timers: BTreeMap<sys::TaskId, TimerState>,
    /// How often the host has been asked for ends.
    asked_count: u64,
    /// Whether some future may be waiting for one of `pending`.
    is_joining: bool,
    /// Counts the polls of the task's own future, from 1.
    turn: u32,
}

enum TimerState {
    /// The host has yet to report its end, of which this waker is to be told.
    Running(Option<Waker>),
    Fired(End),
}

thread_local! {
    static WAITS: RefCell<WaitState> = RefCell::default();
    static WOKEN: Arc<Woken> = Arc::default();
    static EARLY_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// An outcome that came before anything had awaited it.
enum Early {
    Kept(Outcome, KeptBytes),
    /// Only the handles of its result were kept.
    Dropped(Vec<sys::Object>),
}

impl Early {
    fn into_outcome(self, task: sys::TaskId) -> Outcome {
        match self {
            Self::Kept(outcome, _share) => outcome,
            Self::Dropped(objects) => {
                sys::recall(task).map(|value| sys::Received { value, objects, tasks: Vec::new() })
            }
        }
    }
}

/// A share of [`MAX_EARLY_BYTES`].
struct KeptBytes(usize);

impl KeptBytes {
    fn take(size_bytes: usize) -> Option<Self> {
        let total_bytes = EARLY_BYTES.get() + size_bytes;
        (total_bytes <= MAX_EARLY_BYTES).then(|| {
            EARLY_BYTES.set(total_bytes);
            Self(size_bytes)
        })
    }
}

impl Drop for KeptBytes {
    fn drop(&mut self) {
        EARLY_BYTES.set(EARLY_BYTES.get().saturating_sub(self.0));
    }
}

/// What all clones of one [`Task`](crate::Task) share.
pub(crate) struct JoinState {
    pub(crate) id: sys::TaskId,
    /// The task's entrypoint, which is known only if it is this task's child.
    entrypoint: Option<String>,
    watched: AtomicBool,
    /// The turn in which it was last found pending.
    polled_in: AtomicU32,
    end: OnceLock<End>,
    outcome: OnceLock<Outcome>,
    early: Mutex<Option<Early>>,
    wakers: Mutex<Vec<Waker>>,
}

/// What each clone of a [`Task`](crate::Task) has of its own.
#[derive(Default)]
pub(crate) struct Joiner {
    /// The index of its waker in the list of those that wait for the task.
    waker_index: Option<usize>,
    ticket: Ticket,
}

impl JoinState {
    fn new(id: sys::TaskId, entrypoint: Option<String>) -> Arc<Self> {
        let watched = AtomicBool::new(false);
        Arc::new(Self {
            id,
            entrypoint,
            watched,
            polled_in: AtomicU32::new(0),
            end: OnceLock::new(),
            outcome: OnceLock::new(),
            early: Mutex::default(),
            wakers: Mutex::default(),
        })
    }

    fn expect_outcome(self: &Arc<Self>) {
        self.watched.store(true, Relaxed);
        WAITS.with_borrow_mut(|waits| waits.pending.insert(self.id, Arc::downgrade(self)));
    }

    fn watch(self: &Arc<Self>) {
        if !self.watched.load(Relaxed) {
            sys::watch(self.id);
            self.expect_outcome();
        }
    }

    fn wakers(&self) -> MutexGuard<'_, Vec<Waker>> {
        self.wakers.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn early(&self) -> MutexGuard<'_, Option<Early>> {
        self.early.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn end(&self, outcome: Outcome) {
        self.end.get_or_init(|| End::heard(Kind::Task));
        let size_bytes = match &outcome {
            Ok(result) => result.value.len(),
            Err(it) => it.message.len() + it.backtrace.iter().map(String::len).sum::<usize>(),
        };
        if self.polled_in.load(Relaxed) == 0 && size_bytes > RECALL_OVER_BYTES {
            *self.early() = Some(match KeptBytes::take(size_bytes) {
                Some(share) => Early::Kept(outcome, share),
                None => Early::Dropped(outcome.map(|it| it.objects).unwrap_or_default()),
            });
        } else {
            _ = self.outcome.set(outcome);
        }
        let wakers = std::mem::take(&mut *self.wakers());
        wakers.into_iter().for_each(Waker::wake);
    }

    /// It is `None` if the task has not ended.
    fn take_look(&self, ticket: &mut Ticket, waker: &Waker) -> Option<Poll<&Outcome>> {
        let (end, outcome) = (self.end.get()?, self.outcome.get()?);
        Some(if end.may_be_seen(ticket, waker) { Poll::Ready(outcome) } else { Poll::Pending })
    }

    pub(crate) fn poll(
        self: &Arc<Self>,
        waker: &Waker,
        Joiner { waker_index: index, ticket }: &mut Joiner,
    ) -> Poll<&Outcome> {
        if let Some(early) = self.early().take() {
            _ = self.outcome.set(early.into_outcome(self.id));
        }
        if let Some(polled) = self.take_look(ticket, waker) {
            return polled;
        }
        self.watch();
        let turn = WAITS.with_borrow_mut(|waits| {
            waits.is_joining = true;
            waits.turn
        });
        // A loop of `now_or_never` never returns to the executor, which would have asked the host.
        if self.polled_in.swap(turn, Relaxed) == turn {
            wait(Some(0));
            if let Some(polled) = self.take_look(ticket, waker) {
                return polled;
            }
        }
        let mut wakers = self.wakers();
        match *index {
            Some(index) => wakers[index].clone_from(waker),
            None => {
                *index = Some(wakers.len());
                wakers.push(waker.clone());
            }
        }
        Poll::Pending
    }
}

impl fmt::Display for JoinState {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.entrypoint {
            Some(entrypoint) => write!(f, "`{entrypoint}`"),
            None => f.write_str("a joined task"),
        }
    }
}

pub(crate) fn spawned(id: sys::TaskId, entrypoint: String) -> Arc<JoinState> {
    let join = JoinState::new(id, Some(entrypoint));
    join.expect_outcome();
    join
}

pub(crate) fn given(id: sys::TaskId) -> Arc<JoinState> {
    WAITS.with_borrow_mut(|waits| {
        waits.given.entry(id).or_insert_with(|| JoinState::new(id, None)).clone()
    })
}

/// A task that is only named, and never awaited.
pub(crate) fn unwatched(id: sys::TaskId) -> Arc<JoinState> {
    JoinState::new(id, None)
}

/// Says whether the task has the capability to join others.
pub(crate) fn set_may_join(may_join: bool) {
    WAITS.with_borrow_mut(|waits| waits.may_watch_all = may_join);
}

/// Call this before making a timer. Any task from the arguments may be raced against it, and the host orders
/// a task's end before the timer's only if that task is watched by then.
pub(crate) fn watch_given() {
    let given = WAITS.with_borrow_mut(|waits| match std::mem::take(&mut waits.may_watch_all) {
        true => Vec::from_iter(waits.given.values().cloned()),
        false => Vec::new(),
    });
    given.iter().for_each(JoinState::watch);
}

pub(crate) fn start_timer(duration_ns: u64) -> sys::TaskId {
    let id = sys::start_timer(duration_ns);
    WAITS.with_borrow_mut(|waits| waits.timers.insert(id, TimerState::Running(None)));
    id
}

/// Gives the timer's end, and forgets the timer, if the host has reported that. Otherwise `waker` will be told.
pub(crate) fn take_timers_end(id: sys::TaskId, waker: &Waker) -> Option<End> {
    let running = TimerState::Running(Some(waker.clone()));
    // The old waker is dropped outside the borrow, since that can run any code.
    match WAITS.with_borrow_mut(|waits| waits.timers.insert(id, running)) {
        Some(TimerState::Fired(end)) => {
            let _running = WAITS.with_borrow_mut(|waits| waits.timers.remove(&id));
            Some(end)
        }
        _ => None,
    }
}

pub(crate) fn stop_timer(id: sys::TaskId) {
    let state = WAITS.try_with(|waits| waits.borrow_mut().timers.remove(&id));
    if let Ok(Some(TimerState::Running(_))) = state {
        sys::cancel(id);
    }
}

pub(crate) fn asked_count() -> u64 {
    WAITS.with_borrow(|waits| waits.asked_count)
}

#[derive(Default)]
struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

pub(crate) fn block_on<T>(mut future: Pin<&mut dyn Future<Output = T>>) -> T {
    let woken = WOKEN.with(Arc::clone);
    let waker = Waker::from(woken.clone());
    let mut busy_polls = 0u32;
    loop {
        WAITS.with_borrow_mut(|waits| waits.turn = waits.turn.checked_add(1).unwrap_or(1));
        races::begin_turn(&waker);
        if let Poll::Ready(value) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
            return value;
        }
        busy_polls = if woken.0.load(Relaxed) { busy_polls + 1 } else { 0 };
        if overlap::take_has_yielded() {
            catch_up();
        } else if busy_polls >= POLLS_BETWEEN_HOST_CALLS {
            busy_polls = 0;
            wait(Some(0));
            races::release_first();
        }
        while !woken.0.swap(false, Relaxed) {
            if !races::release_first() {
                wait(None);
            }
        }
    }
}

/// Call this after a sleep. A loop that probes a stream of tasks may never return to the executor.
pub(crate) fn after_sleep() {
    catch_up();
    WOKEN.with(|woken| {
        let was_woken = woken.0.swap(false, Relaxed);
        // If that wakes the task's own future, the executor will get its chance.
        if races::release_first() && woken.0.load(Relaxed) {
            races::revoke_release();
        }
        woken.0.fetch_or(was_woken, Relaxed);
    });
}

/// Lets ends and timers through between reads and after a sleep, which may be long. Asking the host about
/// ends can cost the slot, so a task that only reads and spawns does not.
fn catch_up() {
    if WAITS.with_borrow(|waits| waits.is_joining || !waits.timers.is_empty()) {
        wait(Some(0));
    }
}

/// Hears of all the ends that have come, which may take several reports.
pub(crate) fn hear_all() {
    let awaits_any = || WAITS.with_borrow(|it| !it.pending.is_empty() || !it.timers.is_empty());
    while awaits_any() && wait(Some(0)) {}
}

/// Waits in the host, and wakes the futures whose tasks or timers have ended. Returns whether any had.
pub(crate) fn wait(timeout_ns: Option<u64>) -> bool {
    let ends = sys::wait(timeout_ns);
    let has_any = !ends.is_empty();
    for sys::Ended { task, outcome } in ends {
        if let Some(join) = WAITS.with_borrow_mut(|waits| waits.pending.remove(&task)) {
            join.upgrade().inspect(|join| join.end(outcome));
            continue;
        }
        let fired = TimerState::Fired(End::heard(Kind::Timer));
        let state = WAITS.with_borrow_mut(|waits| waits.timers.insert(task, fired));
        if let Some(TimerState::Running(Some(waker))) = state {
            waker.wake();
        }
    }
    WAITS.with_borrow_mut(|waits| {
        waits.is_joining &= !waits.pending.is_empty();
        waits.asked_count += 1;
    });
    has_any
}
