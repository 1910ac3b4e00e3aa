//! The executor for a task's single future. When that future is pending, the guest waits in the
//! host until a child ends or a timer fires, and then wakes only the futures concerned.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    fmt,
    pin::Pin,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
};

use crate::{overlap, sys};

/// The host is polled for ended children after this many polls, so that a future that keeps waking
/// itself cannot starve them.
const POLLS_BETWEEN_HOST_CALLS: u32 = 64;

/// Outcomes that come before anything has awaited them are kept up to this size in all. Past it only
/// their handles are, and the host is asked again. Otherwise one late child could fill the memory of a
/// parent that joins them in order.
const MAX_EARLY_BYTES: usize = 1 << 20;
/// The host recalls only values that are larger.
const RECALL_OVER_BYTES: usize = 256;

pub(crate) type Outcome = Result<sys::Received, sys::Failure>;

/// A timer's deadline in nanoseconds, then a number that makes it unique.
pub(crate) type TimerKey = (u64, u64);

#[derive(Default)]
pub(crate) struct WaitState {
    /// Tasks whose end the host has yet to report.
    pending: BTreeMap<sys::TaskId, Weak<JoinState>>,
    /// Tasks from the arguments. Each is watched when it is first awaited.
    given: BTreeMap<sys::TaskId, Arc<JoinState>>,
    /// Tasks that have ended since the executor was last idle, and that no future has found ready.
    unseen: BTreeSet<sys::TaskId>,
    /// How many have left `unseen` because a future found them ready.
    seen_count: u64,
    /// The host has reported every end from before this time.
    heard_until_ns: u64,
    timers: BTreeMap<TimerKey, Waker>,
    timer_count: u64,
    /// Whether some future may be waiting for one of `pending`.
    is_joining: bool,
    /// Counts the polls of the task's own future, from 1.
    turn: u32,
}

thread_local! {
    static WAITS: RefCell<WaitState> = RefCell::default();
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
    outcome: OnceLock<Outcome>,
    early: Mutex<Option<Early>>,
    wakers: Mutex<Vec<Waker>>,
}

impl JoinState {
    fn new(id: sys::TaskId, entrypoint: Option<String>) -> Arc<Self> {
        let watched = AtomicBool::new(false);
        Arc::new(Self {
            id,
            entrypoint,
            watched,
            polled_in: AtomicU32::new(0),
            outcome: OnceLock::new(),
            early: Mutex::default(),
            wakers: Mutex::default(),
        })
    }

    fn expect_outcome(self: &Arc<Self>) {
        self.watched.store(true, Relaxed);
        WAITS.with_borrow_mut(|waits| waits.pending.insert(self.id, Arc::downgrade(self)));
    }

    fn wakers(&self) -> MutexGuard<'_, Vec<Waker>> {
        self.wakers.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn early(&self) -> MutexGuard<'_, Option<Early>> {
        self.early.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn end(&self, outcome: Outcome) {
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

    fn take_look(&self) -> Option<&Outcome> {
        let outcome = self.outcome.get()?;
        WAITS.with_borrow_mut(|it| it.seen_count += u64::from(it.unseen.remove(&self.id)));
        Some(outcome)
    }

    pub(crate) fn poll(
        self: &Arc<Self>,
        waker: &Waker,
        index: &mut Option<usize>,
    ) -> Poll<&Outcome> {
        if let Some(early) = self.early().take() {
            _ = self.outcome.set(early.into_outcome(self.id));
        }
        if let Some(outcome) = self.take_look() {
            return Poll::Ready(outcome);
        }
        if !self.watched.load(Relaxed) {
            sys::watch(self.id);
            WAITS.with_borrow_mut(|waits| waits.heard_until_ns = 0);
            self.expect_outcome();
        }
        let turn = WAITS.with_borrow_mut(|waits| {
            waits.is_joining = true;
            waits.turn
        });
        // A loop of `now_or_never` never returns to the executor, which would have asked the host.
        if self.polled_in.swap(turn, Relaxed) == turn {
            wait(Some(0));
            if let Some(outcome) = self.take_look() {
                return Poll::Ready(outcome);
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

pub(crate) fn timer_key(deadline_ns: u64) -> TimerKey {
    WAITS.with_borrow_mut(|waits| {
        waits.timer_count += 1;
        (deadline_ns, waits.timer_count)
    })
}

/// Sets the timer, or with no waker clears it.
pub(crate) fn set_timer(key: TimerKey, waker: Option<Waker>) {
    // The old waker is dropped outside the borrow, since that can run any code.
    let _old = WAITS.with_borrow_mut(|waits| match waker {
        Some(waker) => waits.timers.insert(key, waker),
        None => waits.timers.remove(&key),
    });
}

struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

pub(crate) fn block_on<T>(mut future: Pin<&mut dyn Future<Output = T>>) -> T {
    let woken = Arc::new(Woken(AtomicBool::new(false)));
    let waker = Waker::from(woken.clone());
    let mut poll_count = 0u32;
    loop {
        WAITS.with_borrow_mut(|waits| waits.turn = waits.turn.checked_add(1).unwrap_or(1));
        if let Poll::Ready(value) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
            return value;
        }
        if overlap::take_has_yielded() {
            catch_up();
        } else if woken.0.load(Relaxed) {
            poll_count = poll_count.wrapping_add(1);
            if poll_count.is_multiple_of(POLLS_BETWEEN_HOST_CALLS) {
                wait(Some(0));
            }
        }
        while !woken.0.swap(false, Relaxed) {
            pass_over_ends();
            wait(next_deadline_ns().map(|at_ns| at_ns.saturating_sub(sys::monotonic_ns())));
        }
    }
}

/// Lets ends and timers through between reads and after a sleep, which may be long. Asking the host about
/// ends can cost the slot, so a task that only reads and spawns does not.
pub(crate) fn catch_up() {
    if WAITS.with_borrow(|waits| waits.is_joining) { wait(Some(0)) } else { fire_timers() }
}

/// Hears of all the ends from before `deadline_ns`, which may take several reports, and says whether futures have
/// yet to see any end. `now_ns` must have been read before this call.
pub(crate) fn has_unseen_ends(deadline_ns: u64, now_ns: u64) -> bool {
    if WAITS.with_borrow(|waits| waits.heard_until_ns < deadline_ns) {
        while WAITS.with_borrow(|waits| !waits.pending.is_empty()) && hear_of_ends(Some(0)) {}
        WAITS.with_borrow_mut(|waits| waits.heard_until_ns = now_ns);
    }
    WAITS.with_borrow(|waits| !waits.unseen.is_empty())
}

pub(crate) fn seen_count() -> u64 {
    WAITS.with_borrow(|waits| waits.seen_count)
}

/// Lets timers go before the ends that have been heard of so far.
pub(crate) fn pass_over_ends() {
    WAITS.with_borrow_mut(|waits| waits.unseen.clear());
}

fn next_deadline_ns() -> Option<u64> {
    WAITS.with_borrow(|waits| waits.timers.first_key_value().map(|(key, _)| key.0))
}

/// Waits in the host, and then wakes the futures whose tasks have ended or whose timers have fired.
fn wait(timeout_ns: Option<u64>) {
    hear_of_ends(timeout_ns);
    fire_timers();
}

/// Returns whether there were any.
fn hear_of_ends(timeout_ns: Option<u64>) -> bool {
    let ends = sys::wait(timeout_ns);
    let has_any = !ends.is_empty();
    for sys::Ended { task, outcome } in ends {
        let join = WAITS.with_borrow_mut(|waits| waits.pending.remove(&task));
        if let Some(join) = join.and_then(|join| join.upgrade()) {
            WAITS.with_borrow_mut(|waits| waits.unseen.insert(task));
            join.end(outcome);
        }
    }
    WAITS.with_borrow_mut(|waits| waits.is_joining &= !waits.pending.is_empty());
    has_any
}

fn fire_timers() {
    while next_deadline_ns().is_some_and(|at_ns| at_ns <= sys::monotonic_ns()) {
        if let Some((_, waker)) = WAITS.with_borrow_mut(|waits| waits.timers.pop_first()) {
            waker.wake();
        }
    }
}
