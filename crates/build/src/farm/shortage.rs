//! Notices a farm that gives a build little more than this machine's idle cores would.
//!
//! A step that runs here is missing from the farm's results, and so from every colleague's build. So the
//! build helps only a farm that is small or busy, and only with cores that nothing else is using.

use std::{fs, sync::Arc, time::Duration};

use kiln_driver::{Backlog, Job};
use kiln_types::TaskId;
use rustix::thread::sched_getaffinity;
use tokio::{sync::mpsc::UnboundedSender, time::sleep};

use super::session::Event;

const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// A farm takes a moment to look for earlier results, and to make room for a new build.
const LOOKS_BEFORE_HELPING: u32 = 3;
/// A farm that gives this many slots for each idle core needs no help.
const AMPLE_SLOTS_PER_CORE: u64 = 2;

/// What this machine could take over.
#[derive(Default)]
pub struct Shortage {
    /// How many steps to run here at once.
    pub core_count: usize,
    /// The commands that wait for a slot, with their names.
    pub waiting: Vec<(TaskId, String)>,
}

/// Tells of a shortage each second while it lasts, and once when it has ended.
pub async fn watch(job: Arc<Job>, events: UnboundedSender<Event>) {
    let most_cores = std::thread::available_parallelism().map_or(1, usize::from);
    let (mut backlog, mut ticks) = (Backlog::default(), Ticks::read());
    let (mut look_count, mut core_count) = (0, 1);
    loop {
        sleep(LOOK_PERIOD).await;
        let earlier = std::mem::replace(&mut ticks, Ticks::read());
        let idle_count = ticks.idle_cores_since(&earlier).clamp(1, most_cores);
        let is_helping = look_count >= LOOKS_BEFORE_HELPING;
        // The cores that the build has taken no longer look idle.
        core_count = if is_helping { idle_count.max(core_count) } else { idle_count };
        let slot_count = if job.has_batches() { job.slots_while_queued().await } else { None };
        let is_short = slot_count.is_some_and(|it| it < AMPLE_SLOTS_PER_CORE * core_count as u64);
        look_count = if is_short { look_count + 1 } else { 0 };
        if look_count >= LOOKS_BEFORE_HELPING {
            let waiting = job.waiting(&mut backlog).await.unwrap_or_default();
            _ = events.send(Event::Short(Shortage { core_count, waiting }));
        } else if is_helping {
            _ = events.send(Event::Short(Shortage::default()));
        }
    }
}

/// The kernel's counts of time, for the cores that this process may use.
#[derive(Default)]
struct Ticks {
    core_count: u64,
    idle: u64,
    all: u64,
}

impl Ticks {
    fn read() -> Self {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        let text = fs::read_to_string("/proc/stat").unwrap_or_default();
        Self::parse(&text, |core| core < rustix::thread::CpuSet::MAX_CPU && allowed.is_set(core))
    }

    fn parse(text: &str, is_allowed: impl Fn(usize) -> bool) -> Self {
        let mut ticks = Self::default();
        for (core, counts) in text.lines().filter_map(|it| it.strip_prefix("cpu")?.split_once(' '))
        {
            if core.parse().is_ok_and(&is_allowed) {
                // The fourth count is of idle time. Those after the eighth are parts of others.
                let counts = Vec::from_iter(counts.split(' ').take(8).flat_map(str::parse::<u64>));
                ticks.core_count += 1;
                ticks.idle += counts.get(3).unwrap_or(&0);
                ticks.all += counts.iter().sum::<u64>();
            }
        }
        ticks
    }

    fn idle_cores_since(&self, earlier: &Self) -> usize {
        let (idle, all) =
            (self.idle.saturating_sub(earlier.idle), self.all.saturating_sub(earlier.all));
        ((idle * self.core_count + all / 2) / all.max(1)) as usize
    }
}

#[test]
fn only_the_idle_time_of_allowed_cores_counts() {
    let at = |[first, second, third]: [u32; 3]| {
        let row =
            |idle| format!("{} 0 0 {idle} 0 0 0 0 7 0", if idle == 0 { 0 } else { 100 - idle });
        let text = format!(
            "cpu  9 9 9 9\ncpu0 {}\ncpu1 {}\ncpu2 {}\nintr 1",
            row(first),
            row(second),
            row(third)
        );
        Ticks::parse(&text, |core| core < 2)
    };
    let idle_cores = |idle| at(idle).idle_cores_since(&at([0; 3]));
    assert_eq!([[95, 90, 1], [90, 5, 100], [5, 5, 100]].map(idle_cores), [2, 1, 0]);
}
