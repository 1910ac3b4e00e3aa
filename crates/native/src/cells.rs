//! A cell is the costly part of a sandbox: its cgroups and its network namespace. Making and removing
//! those takes locks that the whole machine shares, so a user's next command takes over the last one's.
//!
//! Only a cell that is as good as new is kept. Its command ended by itself and met no limit, all of its
//! processes are gone, and its written files have been freed.

use std::{collections::VecDeque, io, os::fd::OwnedFd, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep_until, timeout_at},
};

use crate::{
    Command, Shortage,
    cgroup::{Cgroup, Counts, Parents},
};

/// A cell goes this long after its command, so a node has about as many as it has lately had in use.
const KEEP_TIME: Duration = Duration::from_secs(2);
/// The kernel's count of memory lags, so it may not be zero even when nothing is left.
const MAX_LEFT_BYTES: u64 = 4 << 20;

/// A command's user, and the limits that its cgroups enforce.
type Terms = (u64, u64, u32, u32);

pub(crate) struct Cells {
    parents: Arc<Parents>,
    /// Each with the time at which it goes.
    idle: Mutex<VecDeque<(Instant, Cell)>>,
}

pub(crate) struct Cell {
    pub(crate) cgroup: Cgroup,
    /// Its first command's process 1 makes this.
    pub(crate) network: Option<OwnedFd>,
    terms: Terms,
    /// The processor time of its earlier commands.
    earlier_time: Duration,
    parents: Arc<Parents>,
    /// How many forks those had refused when its latest command began. Any later one may be that command's.
    earlier_refusals: u64,
}

impl Cell {
    /// What the kernel has counted of its latest command.
    pub(crate) fn counts(&self) -> io::Result<Counts> {
        let counts = self.cgroup.counts()?;
        let processor_time = counts.processor_time.saturating_sub(self.earlier_time);
        let may_lack_processes = self.parents.refused_forks()? > self.earlier_refusals;
        let shortage = counts.shortage.or(may_lack_processes.then_some(Shortage::Processes));
        Ok(Counts { processor_time, shortage, ..counts })
    }

    fn renewed(self) -> Option<Self> {
        let Counts {
            processor_time,
            memory_bytes,
            killed_for_memory,
            refused_forks,
            has_been_full,
            ..
        } = self.cgroup.counts().ok()?;
        (memory_bytes <= MAX_LEFT_BYTES && killed_for_memory + refused_forks == 0 && !has_been_full)
            .then_some(Self { earlier_time: processor_time, ..self })
    }
}

impl Cells {
    pub(crate) fn new(parents: Arc<Parents>) -> Arc<Self> {
        Arc::new(Self { parents, idle: Mutex::default() })
    }

    pub(crate) async fn take(&self, command: &Command) -> io::Result<Cell> {
        let (parents, limits) = (self.parents.clone(), command.limits);
        let terms = (command.user, limits.memory_bytes, limits.cores, limits.processes);
        let earlier_refusals = parents.refused_forks()?;
        if let Some(cell) = self.take_idle(|it| it.1.terms == terms) {
            return Ok(Cell { earlier_refusals, ..cell });
        }
        let cgroup = spawn_blocking(move || Cgroup::create(parents, &limits)).await??;
        Ok(Cell {
            cgroup,
            network: None,
            terms,
            earlier_time: Duration::ZERO,
            parents: self.parents.clone(),
            earlier_refusals,
        })
    }

    fn take_idle(&self, is_wanted: impl Fn(&(Instant, Cell)) -> bool) -> Option<Cell> {
        let mut idle = self.idle.lock();
        let latest = idle.iter().rposition(is_wanted)?;
        idle.remove(latest).map(|it| it.1)
    }

    /// Keeps a cell for a while, if `is_vacated` soon gives true.
    pub(crate) fn give_back(
        self: &Arc<Self>,
        cell: Cell,
        is_vacated: impl Future<Output = bool> + Send + 'static,
    ) {
        let (cells, end) = (Arc::downgrade(self), Instant::now() + KEEP_TIME);
        tokio::spawn(async move {
            let cell = timeout_at(end, is_vacated).await.ok()?.then_some(cell)?.renewed()?;
            cells.upgrade()?.idle.lock().push_back((end, cell));
            sleep_until(end).await;
            cells.upgrade()?.take_idle(|it| it.0 == end).map(drop)
        });
    }
}
