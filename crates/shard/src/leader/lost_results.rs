//! Starts to compute a result again when its last holder is lost, before any task has missed it.
//!
//! A parent often reads its children's results only at the end, and a recomputation that began then
//! would add its whole time to the job's. Whatever this passes over is left to `recompute.rs`.

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
    time::Duration,
};

use kiln_ledger::{Job, Ledger, LedgerCommand, Roster, ScannedTask};
use kiln_protocol::{Liveness, NotLeader};
use kiln_types::{Home, JobId, NodeId, Object, Outcome, PackId, WriterId};
use tokio::{sync::watch, time::sleep};

use super::{Inbox, LeaderCall, recompute::MissedWriters};
use crate::{ShardServices, archive::off_thread};

/// Nodes that are lost together are looked at together, and those that only restart are back by then.
const GATHER_FOR: Duration = Duration::from_secs(1);

pub(super) struct LostResults {
    /// Tells a background task which nodes are down. The task ends when this is dropped.
    down: watch::Sender<Arc<BTreeSet<NodeId>>>,
    pub(super) missed: MissedWriters,
}

impl LostResults {
    pub(super) fn start(inbox: Inbox, services: Arc<dyn ShardServices>) -> Self {
        let (sender, mut down) = watch::channel(Arc::default());
        tokio::spawn(async move {
            while down.changed().await.is_ok() {
                sleep(GATHER_FOR).await;
                let down = Arc::clone(&down.borrow_and_update());
                _ = recompute_lost(&inbox, &services, down).await;
            }
        });
        Self { down: sender, missed: MissedWriters::default() }
    }

    pub(super) fn on_roster(&self, roster: &Roster) {
        let lost = roster.members().filter(|it| it.liveness != Liveness::Up);
        let lost = lost.filter(|it| it.info.keeps_copies());
        let now = BTreeSet::from_iter(lost.map(|it| it.info.node.id));
        self.down.send_if_modified(|down| {
            // Every result has two holders.
            let may_have_lost = now.len() > 1 && !now.is_subset(down);
            *down = Arc::new(now);
            may_have_lost
        });
    }
}

async fn recompute_lost(
    inbox: &Inbox,
    services: &Arc<dyn ShardServices>,
    down: Arc<BTreeSet<NodeId>>,
) -> Result<(), NotLeader> {
    let all = (u64::MAX, JobId([0; 16]));
    let jobs = inbox.ask(move |_, state| Vec::from_iter(state.ledger.live_jobs(all))).await?;
    let mut doubted = Vec::new();
    for (_, id) in jobs {
        let down = down.clone();
        let Some(job) = inbox.ask(move |_, state| state.ledger.shared_job(id)).await? else {
            continue;
        };
        let packs = off_thread(services, move || doubted_packs(&job, &down)).await;
        doubted.extend(packs.into_iter().flatten().map(|pack| (id, pack)));
    }
    if doubted.is_empty() {
        return Ok(());
    }
    // A hint does not name the copies that repair has made since.
    let lost = services.blobs().stranded_among(doubted.iter().map(|it| it.1).collect()).await;
    doubted.retain(|(_, pack)| lost.contains(pack));
    let writers = BTreeSet::from_iter(doubted.into_iter().map(|(id, pack)| (id, pack.writer())));
    let commands = inbox.ask(move |_, state| {
        Vec::from_iter(writers.into_iter().filter_map(|it| command(&state.ledger, it)))
    });
    let commit = |it| inbox.call(|reply| LeaderCall::Commit { command: Box::new(it), reply });
    futures::future::try_join_all(commands.await?.into_iter().map(commit)).await.map(drop)
}

/// The packs with the roots of results that the job may still need, and whose hinted holders are
/// all down. Only a result that may be reused is known to come out the same again.
fn doubted_packs(job: &Job, down: &BTreeSet<NodeId>) -> Vec<PackId> {
    let doubted = |object: &Object| match &object.home {
        Home::Pack { pack, holders } if holders.iter().all(|it| down.contains(&it.id)) => {
            Some((object.handle, *pack))
        }
        _ => None,
    };
    let of_task = |task: ScannedTask| {
        let objects = task.reusable_result().into_iter().flat_map(|it| &it.objects);
        Vec::from_iter(objects.filter_map(doubted))
    };
    let doubted = Vec::from_iter(job.tasks.scan(0).flat_map(of_task));
    if doubted.is_empty() {
        return Vec::new();
    }
    let handles = HashSet::<_>::from_iter(doubted.iter().map(|it| it.0));
    let among = |objects: &[Object]| {
        Vec::from_iter(objects.iter().map(|it| it.handle).filter(|it| handles.contains(it)))
    };
    let [mut awaited, mut consumed, mut joined] = [(); 3].map(|()| HashSet::new());
    for task in job.tasks.scan(0) {
        let users = if task.outcome().is_none() { &mut awaited } else { &mut consumed };
        users.extend(among(&task.spec.args.objects));
        if task.parent.and_then(|it| job.tasks.get(&it)).is_some_and(|it| it.outcome().is_none()) {
            joined.extend(among(task.outcome().map_or(&[][..], Outcome::objects)));
        }
    }
    let is_needed = |it| awaited.contains(it) || joined.contains(it) && !consumed.contains(it);
    doubted.iter().filter(|(handle, _)| is_needed(handle)).map(|it| it.1).collect()
}

/// After one that has failed, the remaining tries are kept for a task that really needs the result.
fn command(ledger: &Ledger, (job, writer): (JobId, WriterId)) -> Option<LedgerCommand> {
    let so_far = ledger.recomputations(job, writer)?;
    let may_follow =
        so_far.last.is_none_or(|(_, last)| matches!(last.outcome(), Some(Outcome::Succeeded(_))));
    let (task, entrypoint) = (so_far.next.filter(|_| may_follow)?, &so_far.spec.entrypoint);
    tracing::warn!(%task, entrypoint, "a result's holders are all down; computing it again");
    Some(LedgerCommand::Recompute { task, writer })
}
