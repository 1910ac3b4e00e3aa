//! Finds out which commands have ended, while their job runs.
//!
//! The list of the job's tasks says so, and says which were reused. That costs no task and no commit.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use kiln_client::{Client, Error};
use kiln_types::{FailureKind, JobId, Refusal};
use kiln_watch::{Select, TaskStatus, TaskView};
use tokio::{
    task::JoinSet,
    time::{Instant, timeout},
};

use crate::Ending;

/// The pause between looks is a twentieth of the job's age, within these bounds. The job's end cuts
/// it short.
const MIN_PAUSE: Duration = Duration::from_millis(20);
const MAX_PAUSE: Duration = Duration::from_millis(100);
const JOINS_AT_ONCE: usize = 256;

/// Tells how each command of `job` ends, by its index in `names`, which are those of the job's plan.
/// Each is told once, unless this returns an error.
pub async fn follow(
    client: &Client,
    job: JobId,
    names: Vec<String>,
    mut tell: impl FnMut(usize, Ending),
) -> Result<(), Error> {
    let mut watcher =
        Watcher { client, job, version: 0, live: names.into_iter().zip(0..).collect() };
    let (joiner, began) = (client.clone(), Instant::now());
    // A call that is not polled could keep the client's turn to search for a new leader.
    let mut end = JoinSet::new();
    end.spawn(async move { joiner.join(job.root()).await });
    let joined = loop {
        let pause = (began.elapsed() / 20).clamp(MIN_PAUSE, MAX_PAUSE);
        let joined = timeout(pause, end.join_next()).await;
        watcher.look(&mut tell).await?;
        if let Ok(Some(joined)) = joined {
            break joined.expect("only dropping the set stops the join")?;
        }
    };
    let refused: Vec<u32> = joined.value()?;
    for index in watcher.live.into_values() {
        let is_refused = refused.contains(&(index as u32));
        tell(index, if is_refused { Ending::Refused } else { Ending::Cancelled });
    }
    Ok(())
}

struct Watcher<'a> {
    client: &'a Client,
    job: JobId,
    /// The version of the job up to which its tasks have been listed.
    version: u32,
    /// The index of each command that has not been seen to end, by its name.
    live: HashMap<String, usize>,
}

impl Watcher<'_> {
    /// Joins the commands that have ended since the last look.
    async fn look(&mut self, tell: &mut impl FnMut(usize, Ending)) -> Result<(), Error> {
        let (client, since, mut next) = (self.client, self.version, Some(0));
        while let Some(from) = next {
            let page = kiln_watch::page(client, self.job, Select::All, since, from).await?;
            // A task on this page may change again while the later pages are read.
            if from == 0 {
                self.version = page.job.version;
            }
            next = page.next;
            let ended = page.tasks.into_iter().filter(|task| {
                use TaskStatus::{Failed, Reused, Succeeded};
                task.parent.is_some() && matches!(task.history.status, Succeeded | Reused | Failed)
            });
            let ended = ended.filter_map(|it| Some((self.live.remove(&it.call.entrypoint)?, it)));
            let joins = Vec::from_iter(ended.map(|(index, task)| join(client, index, task)));
            let mut joins = stream::iter(joins).buffer_unordered(JOINS_AT_ONCE);
            while let Some((index, ending)) = joins.try_next().await? {
                tell(index, ending);
            }
        }
        Ok(())
    }
}

async fn join(client: &Client, index: usize, task: TaskView) -> Result<(usize, Ending), Error> {
    let attempt = task.attempt().filter(|_| task.history.status != TaskStatus::Reused);
    let duration = attempt.map(|it| Duration::from(it.ended).saturating_sub(it.began.into()));
    let ending = match client.join(task.id).await?.value() {
        Ok(output) => Ending::Exited { output, duration },
        Err(Error::Failed(it))
            if matches!(it.kind, FailureKind::Refused(Refusal::NoNodeWithMemory { .. })) =>
        {
            Ending::Refused
        }
        Err(Error::Failed(failure)) => Ending::Failed(Arc::unwrap_or_clone(failure)),
        Err(error) => return Err(error),
    };
    Ok((index, ending))
}
