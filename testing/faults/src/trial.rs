//! One cluster with its clients, from its start to the checkers' verdict.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, anyhow};
use tokio::{
    fs::File,
    io::AsyncWriteExt,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    check::{self, Promise, Verdict},
    cluster::{Cluster, Kiln, Shape},
    history::History,
    load::{Caller, Load},
    packs::Packs,
    record::{Event, Recorder, ShortPack, now_s},
};

/// Only a bound on the wait for something that has no deadline of its own.
const PATIENCE: Duration = Duration::from_secs(75);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const STALL_S: f64 = 0.3;

pub struct Trial {
    pub cluster: Cluster,
    pub load: Load,
    dir: PathBuf,
    _canary: JoinSet<Result<()>>,
}

impl Trial {
    pub async fn start(kiln: &Kiln, dir: &Path, shape: &Shape, seed: u64) -> Result<Self> {
        let cluster = Cluster::start(kiln, dir, shape, seed).await?;
        let load = Load::connect(&cluster.folder(), cluster.recorder.clone()).await?;
        let mut canary = JoinSet::new();
        canary.spawn(note_stalls(dir.join("canary"), cluster.recorder.clone()));
        Ok(Self { cluster, load, dir: dir.into(), _canary: canary })
    }

    /// What has happened so far.
    pub fn history(&self) -> Result<History> {
        tokio::task::block_in_place(|| History::read(&self.dir, &self.dir, None))
    }

    /// Waits until `found` finds something in the history so far.
    pub async fn until<T>(&self, what: &str, found: impl Fn(&History) -> Option<T>) -> Result<T> {
        until(what, async || Ok(found(&self.history()?))).await
    }

    /// Waits until no pack is short of copies.
    pub async fn until_repaired(&self) -> Result<()> {
        self.until_short_only(|_| false).await.map(drop)
    }

    /// Waits until every short pack is `excused`, and gives those. Failing that, the record says which.
    pub async fn until_short_only(
        &self,
        excused: impl Fn(&ShortPack) -> bool,
    ) -> Result<Vec<ShortPack>> {
        let is_done = async || {
            let short = self.packs().await?.short().await?;
            Ok(short.iter().all(&excused).then_some(short))
        };
        let repaired = until("repair", is_done).await;
        if repaired.is_err() {
            self.note_shortage().await?;
        }
        repaired
    }

    pub async fn note_shortage(&self) -> Result<()> {
        self.cluster.recorder.note(now_s(), self.packs().await?.explain_shortage().await?);
        Ok(())
    }

    pub async fn packs(&self) -> Result<Packs<'_>> {
        Packs::now(&self.load.caller.client).await
    }

    /// Ends the run, and checks it. `outcome` says how its faults went.
    pub async fn judge(self, outcome: Result<()>) -> Result<(History, Verdict)> {
        let Self { cluster, load, dir, .. } = self;
        let outcome = match outcome {
            Ok(()) => {
                let caller = load.caller.clone();
                let finished = load.finish().await.and(cluster.revive_dead().await);
                finished.and(settle_contests(&caller, &dir).await)
            }
            Err(error) => Err(error),
        };
        cluster.stop().await?;
        let history = History::read(&dir, &dir, None)?;
        let mut verdict = check::all(&history);
        if let Err(error) = outcome {
            verdict.broken(Promise::Enough, format!("{error:#}"));
        }
        Ok((history, verdict))
    }
}

/// A node that is cut off never hears what became of its offer, so the ledger itself is asked.
async fn settle_contests(caller: &Caller, dir: &Path) -> Result<()> {
    let history = tokio::task::block_in_place(|| History::read(dir, dir, None))?;
    for task in history.contested_tasks() {
        within_patience("a task's attempts", caller.ask_which_was_accepted(task.parse()?)).await?;
    }
    Ok(())
}

/// Notes when the machine is too busy for a deadline to mean much.
async fn note_stalls(path: PathBuf, recorder: Recorder) -> Result<()> {
    let mut file = File::create(path).await?;
    let note = |from_s: f64, on_disk| {
        if now_s() - from_s > STALL_S {
            recorder.note(from_s, Event::Stalled { on_disk });
        }
    };
    loop {
        let due_s = now_s() + POLL_INTERVAL.as_secs_f64();
        sleep(POLL_INTERVAL).await;
        note(due_s, false);
        let from_s = now_s();
        file.write_all(b".").await?;
        file.sync_data().await?;
        note(from_s, true);
    }
}

pub async fn until<T>(what: &str, found: impl AsyncFn() -> Result<Option<T>>) -> Result<T> {
    let poll = async {
        loop {
            if let Some(found) = found().await? {
                return Ok(found);
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    within_patience(what, poll).await?
}

pub async fn within_patience<T>(what: &str, wait: impl Future<Output = T>) -> Result<T> {
    timeout(PATIENCE, wait).await.map_err(|_| anyhow!("gave up waiting for {what}"))
}

pub async fn sleep_until(at_s: f64) {
    sleep(Duration::from_secs_f64((at_s - now_s()).max(0.0))).await;
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(2, usize::from)
}
