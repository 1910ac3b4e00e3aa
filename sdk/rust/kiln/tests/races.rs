//! Random races between tasks and timers, which must all go as a simple model says.
//!
//! A script fixes the order in which some children and timers end. The parent hears of each either while it
//! waits, or long after, as a parent does that was busy or has been restarted. In the model, a child or a timer
//! ends at its place in the script, a `join` at its last part's, and a `select` at its first part's.
#![allow(clippy::unwrap_used)]

use std::{
    collections::BTreeSet,
    sync::Mutex,
    task::Poll,
    thread,
    time::{Duration, Instant},
};

use futures::{
    FutureExt, StreamExt,
    future::{Either, LocalBoxFuture, Shared, join_all, poll_fn, select},
    stream::FuturesUnordered,
};
use kiln::{Blob, Task, time};

const SEEDS: u64 = 400;
const THREADS: u64 = 8;
/// The time between one timer of a script and the next.
const STEP: Duration = Duration::from_millis(20);

/// The children that may end, and those that have. In the test host, tasks share their statics.
static OPENED: Mutex<BTreeSet<(u64, usize)>> = Mutex::new(BTreeSet::new());
static ENDED: Mutex<BTreeSet<(u64, usize)>> = Mutex::new(BTreeSet::new());

fn block_until_in(set: &Mutex<BTreeSet<(u64, usize)>>, key: (u64, usize)) {
    while !set.lock().unwrap().contains(&key) {
        thread::sleep(Duration::from_micros(200));
    }
}

#[kiln::task]
async fn gated(run: u64, place: usize) {
    block_until_in(&OPENED, (run, place));
}

#[kiln::task(caps(join))]
async fn report_end(run: u64, place: usize, child: Task<()>) {
    _ = child.await;
    ENDED.lock().unwrap().insert((run, place));
}

struct Random(u64);

impl Random {
    fn below(&mut self, bound: usize) -> usize {
        self.0 =
            self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.0 >> 33) as usize % bound
    }
}

type Branch = LocalBoxFuture<'static, ()>;

/// What ends at one place of the script.
enum Source {
    Task(Task<()>),
    Shared(Shared<Branch>),
    /// It is gone once a race has taken it.
    Timer(Option<time::Timer>),
}

struct Script {
    random: Random,
    is_timer: Vec<bool>,
    sources: Vec<Source>,
    /// The latest place that a race has reached. A `Shared` that has been passed is simply ready.
    reached: usize,
}

impl Script {
    /// A future for a random child or timer, and its place.
    fn leaf(&mut self, is_timer: bool) -> Option<(Branch, usize)> {
        let is_usable = |&place: &usize| match &self.sources[place] {
            Source::Task(_) => true,
            Source::Shared(_) => place >= self.reached,
            Source::Timer(timer) => timer.is_some(),
        };
        let places = (0..self.sources.len()).filter(|&it| self.is_timer[it] == is_timer);
        let places = Vec::from_iter(places.filter(is_usable));
        let place = *places.get(self.random.below(places.len().max(1)))?;
        let future = match &mut self.sources[place] {
            Source::Task(task) => task.clone().map(drop).boxed_local(),
            Source::Shared(shared) => shared.clone().boxed_local(),
            Source::Timer(timer) => timer.take()?.boxed_local(),
        };
        Some((future, place))
    }

    /// A future that is made of children, and the place at which it ends.
    fn work(&mut self, depth: u32) -> Option<(Branch, usize)> {
        let shape = if depth == 0 { 0 } else { self.random.below(6) };
        if shape < 2 {
            return self.leaf(false);
        }
        // `join_all` gives each of over 30 futures a waker of its own.
        let count =
            if depth == 1 && self.random.below(4) == 0 { 40 } else { 2 + self.random.below(2) };
        let parts = (0..count).map(|_| self.work(depth - 1));
        let (parts, places): (Vec<_>, Vec<_>) = parts.collect::<Option<_>>()?;
        let (first, last) = (*places.iter().min()?, *places.iter().max()?);
        Some(match shape {
            2 => (join_all(parts).map(drop).boxed_local(), last),
            3 => (futures::stream::iter(parts).for_each(|it| it).boxed_local(), last),
            4 => (FuturesUnordered::from_iter(parts).count().map(drop).boxed_local(), last),
            _ => (FuturesUnordered::from_iter(parts).into_future().map(drop).boxed_local(), first),
        })
    }

    /// A race that says whether its work was in time, whether it should, and the place at which it ends.
    fn race(&mut self) -> Option<(LocalBoxFuture<'static, bool>, bool, usize)> {
        let ((work, worked), (timer, due)) = (self.work(2)?, self.leaf(true)?);
        let race = match self.random.below(2) {
            0 => select(work, timer).map(|it| matches!(it, Either::Left(_))).boxed_local(),
            _ => select(timer, work).map(|it| matches!(it, Either::Right(_))).boxed_local(),
        };
        Some((race, worked < due, worked.min(due)))
    }
}

/// Ends the children between their timers. It returns false if the machine was too slow to keep to the script.
fn play(run: u64, deadlines: Vec<Option<(Instant, Instant)>>) -> bool {
    let mut is_kept = true;
    for (place, deadline) in deadlines.iter().enumerate() {
        if let Some((_, latest)) = deadline {
            thread::sleep(latest.saturating_duration_since(Instant::now()));
        } else {
            OPENED.lock().unwrap().insert((run, place));
            block_until_in(&ENDED, (run, place));
        }
        let next = deadlines[place + 1..].iter().flatten().next();
        is_kept &= next.is_none_or(|&(earliest, _)| Instant::now() < earliest);
    }
    is_kept
}

fn start(seed: u64, run: u64, step: Duration) -> (Script, thread::JoinHandle<bool>) {
    let mut random = Random(seed);
    let is_timer = Vec::from_iter(
        (0..10).map(|place| place % 2 == 0 || random.below(2) == 0).skip(seed as usize % 2),
    );
    let (mut sources, mut deadlines, mut wait) = (Vec::new(), Vec::new(), Duration::ZERO);
    for (place, &is_timer) in is_timer.iter().enumerate() {
        let is_shared = random.below(3) == 0;
        sources.push(if is_timer {
            wait += step;
            let (earliest, timer) = (Instant::now() + wait, time::timer(wait));
            deadlines.push(Some((earliest, Instant::now() + wait)));
            if is_shared {
                Source::Shared(timer.boxed_local().shared())
            } else {
                Source::Timer(Some(timer))
            }
        } else {
            let task = kiln::spawn(gated(run, place));
            drop(kiln::spawn(report_end(run, place, task.clone())));
            deadlines.push(None);
            if is_shared {
                Source::Shared(task.map(drop).boxed_local().shared())
            } else {
                Source::Task(task)
            }
        });
    }
    (Script { random, is_timer, sources, reached: 0 }, thread::spawn(move || play(run, deadlines)))
}

/// Keeps the executor from ever having nothing to do.
async fn fidget(how: usize) {
    let blob = Blob::from_bytes(b"read again and again").unwrap();
    loop {
        match how {
            0 => _ = blob.bytes().await,
            1 => {
                poll_fn(|context| {
                    context.waker().wake_by_ref();
                    Poll::<()>::Pending
                })
                .await
            }
            _ => std::future::pending().await,
        }
    }
}

/// Gives each race's answer and the model's, unless the script was not kept to.
async fn try_seed(seed: u64, run: u64, step: Duration) -> Option<Vec<(bool, bool)>> {
    let (mut script, player) = start(seed, run, step);
    let mut answers = Vec::new();
    for _ in 0..3 {
        match script.random.below(4) {
            0 => thread::sleep(step * script.random.below(8) as u32),
            // This hears of all that has ended meanwhile.
            1 => time::timer(step * script.random.below(8) as u32).await,
            _ => {}
        }
        let count = 1 + script.random.below(3);
        let races = Vec::from_iter((0..count).filter_map(|_| script.race()));
        script.reached = races.iter().map(|it| it.2 + 1).fold(script.reached, usize::max);
        let (races, expected): (Vec<_>, Vec<_>) = races.into_iter().map(|it| (it.0, it.1)).unzip();
        let fidget = fidget(script.random.below(5)).boxed_local();
        let Either::Left((given, _)) = select(join_all(races), fidget).await else {
            unreachable!()
        };
        answers.extend(given.into_iter().zip(expected));
    }
    player.join().unwrap().then_some(answers)
}

#[test]
fn random_races_over_clones_shared_futures_joins_and_streams_go_to_the_earlier_end() {
    let check = |seed: u64| {
        let run = |round: u64| {
            let step = STEP * 2_u32.pow(round as u32);
            let run =
                thread::spawn(move || kiln::testing::run(try_seed(seed, seed << 8 | round, step)));
            run.join().unwrap()
        };
        let answers = (0..8).find_map(run).expect("the machine is too slow to keep to a script");
        assert!(answers.iter().all(|(given, right)| given == right), "seed {seed}: {answers:?}");
        answers
    };
    let answers = thread::scope(|scope| {
        let seeds = |first| (first..SEEDS).step_by(THREADS as usize);
        let threads =
            (0..THREADS).map(|it| scope.spawn(move || Vec::from_iter(seeds(it).flat_map(check))));
        Vec::from_iter(Vec::from_iter(threads).into_iter().flat_map(|it| it.join().unwrap()))
    });
    for is_in_time in [false, true] {
        assert!(answers.iter().filter(|it| it.1 == is_in_time).count() > SEEDS as usize / 2);
    }
}
