//! Clients at work. It needs only a cluster's folder, so the cluster may be anywhere.

mod attacks;
mod bystander;
mod caller;
mod commands;
mod editor;
mod historian;
mod large_guests;
mod mixed;
pub mod pinner;
pub mod quota;
mod rebuilder;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
pub use attacks::{Attack, GREEDY, HOSTILE};
pub use caller::Caller;
pub use commands::{Commands, Route, Sources, Step};
use futures::{StreamExt, stream};
use kiln_audit_plan::{Plan, mix};
use kiln_client::Settings;
use kiln_protocol::{GetRoster, Liveness};
use kiln_types::ShardId;
use mixed::{Habit, User};
use rand::{SeedableRng, rngs::StdRng};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    packs::{watch_pruning, watch_tidying},
    record::{Event, Recorder, now_s},
};

pub const LARGEST_RESULT_BYTES: u64 = 3_000_000;
/// Only the newest jobs are joined again, since a shard lets old ones expire.
const RETAINED_JOBS: usize = 150_000;
/// Far longer than any job takes. One that has not ended by then is lost.
const FINISH_TIMEOUT: Duration = Duration::from_secs(40);
/// For each [`SWEEP_JOBS`] jobs.
const SWEEP_TIMEOUT: Duration = Duration::from_secs(150);
const SWEEP_JOBS: usize = 2_000;
const SWEEP_WIDTH: usize = 16;
const WATCH_INTERVAL: Duration = Duration::from_millis(100);
const EDITORS: u64 = 3;
const PINNERS: u64 = 12;
const USER_NAMES: [&str; 4] = ["ada", "grace", "linus", "margaret"];

/// The users that a load may have besides the usual ones.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Users {
    /// Also has a greedy and a hostile user, and times an ordinary user's jobs. In a seeded run it adds a
    /// crash-looping node and a half-connected node, and needs six nodes.
    #[arg(long)]
    pub hostile: bool,
    /// Also has users who rebuild under random edits, with reuse and without. In a seeded run, the reuse
    /// store of each node that is killed is corrupted or rolled back.
    #[arg(long)]
    pub rebuilds: bool,
    /// Also has users who edit a tree and keep few versions of it, so that packs in use are compacted.
    #[arg(long)]
    pub edits: bool,
    /// Also has users who run a WASI command over trees that they edit, and check all that it leaves.
    #[arg(long)]
    pub commands: bool,
    /// The same as --commands, with a native shell. The nodes must be able to run native commands.
    #[arg(long)]
    pub native: bool,
    /// Also has a user whose guests fill nearly 4 GiB, one at a time. Nodes need 6 GiB for guests.
    #[arg(long)]
    pub large_guests: bool,
    /// Also has a user who fills a small quota, and frees it again.
    #[arg(long)]
    pub quotas: bool,
    /// Also has a user who joins, resubmits and deletes jobs that have been archived.
    #[arg(long)]
    pub archives: bool,
    /// Also has users who pin and unpin uploads, and give up on requests that are slow.
    #[arg(long)]
    pub pins: bool,
}

pub struct Load {
    pub caller: Caller,
    pub largest_result_bytes: u64,
    stopping: watch::Sender<bool>,
    users: JoinSet<()>,
    watchers: JoinSet<()>,
}

impl Load {
    /// Connects, and has every node load the guest.
    pub async fn connect(folder: &Path, recorder: Recorder) -> Result<Self> {
        let caller = Caller::connect(Settings::read(folder, None)?, recorder).await?;
        let mut watchers = JoinSet::new();
        for shard in ShardId::all(caller.client.leaders().shard_count()) {
            watchers.spawn(watch_suspicions(caller.afresh().await?, shard));
        }
        let width = 2 * caller.client.status().await?.nodes.len().min(100) as u32;
        let plan = Plan { depth: 1, width, leaf_ms: 100, ..Plan::default() };
        caller.join(caller.submit(&caller.steps(&plan, &caller.input), false).await).await;
        Ok(Self {
            caller,
            largest_result_bytes: LARGEST_RESULT_BYTES,
            stopping: <_>::default(),
            users: JoinSet::new(),
            watchers,
        })
    }

    /// Starts the mixed load, with `everyday` users of short jobs and a few others in proportion.
    pub async fn mix(&mut self, seed: u64, everyday: usize, floods: bool) -> Result<()> {
        let slots = self.caller.client.status().await?.nodes.iter().map(|node| node.slots).sum();
        let habits = [
            vec![Habit::Everyday; everyday],
            vec![Habit::Patient; everyday.div_ceil(4)],
            vec![Habit::Reader; everyday.div_ceil(3)],
            vec![Habit::Greedy { slots }; floods.into()],
            vec![Habit::Browser; floods.into()],
            vec![Habit::Unlucky; if floods { everyday.div_ceil(4) } else { 0 }],
        ];
        let watcher = self.caller.afresh().await?;
        self.watchers.spawn(watch_tidying(watcher.client, watcher.recorder));
        let joined = Arc::default();
        for (index, habit) in habits.concat().into_iter().enumerate() {
            let name = match habit {
                Habit::Greedy { .. } => "greedy",
                _ => USER_NAMES[index % USER_NAMES.len()],
            };
            let (caller, stopping) = (self.caller.afresh().await?, self.stopping.subscribe());
            let rng = StdRng::seed_from_u64(mix(seed, index as u64));
            let user = User {
                caller,
                name: name.into(),
                rng,
                stopping,
                largest_result_bytes: self.largest_result_bytes,
                joined: Arc::clone(&joined),
            };
            self.users.spawn(user.live(habit));
        }
        Ok(())
    }

    /// Starts an ordinary user who submits small jobs at a steady rate, each of which is timed.
    pub async fn add_bystander(&mut self) -> Result<()> {
        self.add(bystander::run).await
    }

    /// Starts each of `users`.
    pub async fn add_users(&mut self, seed: u64, users: Users) -> Result<()> {
        let rng = |seed| StdRng::seed_from_u64(seed);
        if users.hostile {
            self.add_bystander().await?;
            self.add_attacker("glutton", &GREEDY).await?;
            // These nodes' disks may be as large as their machines'.
            let attacks = HOSTILE.into_iter().filter(|&it| it != Attack::FillDisks);
            self.add_attacker("mallory", &Vec::from_iter(attacks)).await?;
        }
        // They make the same edits, so they race for results.
        for user in ["rebuilder", "colleague"].into_iter().filter(|_| users.rebuilds) {
            self.add(|caller, stopping| rebuilder::run(caller, user, rng(seed), stopping)).await?;
        }
        if users.edits {
            for index in 0..EDITORS {
                let rng = rng(mix(!seed, index));
                self.add(|caller, stopping| editor::run(caller, rng, stopping)).await?;
            }
            let watcher = self.caller.afresh().await?;
            self.watchers.spawn(watch_pruning(watcher.client, watcher.recorder));
        }
        for index in (0..2).filter(|_| users.commands) {
            let commands = Commands::new(self.caller.afresh().await?).await?;
            self.users.spawn(commands.live(mix(seed, !index), self.stopping.subscribe()));
        }
        for index in (2..6).filter(|_| users.native) {
            let commands = Commands::native(self.caller.afresh().await?).await?;
            self.users.spawn(commands.live(mix(seed, !index), self.stopping.subscribe()));
        }
        if users.large_guests {
            self.add(|caller, stopping| large_guests::run(caller, rng(seed), stopping)).await?;
        }
        for _ in (0..2).filter(|_| users.quotas) {
            self.add(quota::run).await?;
        }
        for index in (0..PINNERS).filter(|_| users.pins) {
            self.add(|caller, stopping| pinner::run(caller, rng(mix(seed, index)), stopping))
                .await?;
        }
        if users.archives {
            self.add(|caller, stopping| historian::run(caller, rng(seed), stopping)).await?;
        }
        Ok(())
    }

    /// Starts a user with a client of their own, who is told when to stop.
    async fn add<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        user: impl FnOnce(Caller, watch::Receiver<bool>) -> F,
    ) -> Result<()> {
        self.users.spawn(user(self.caller.afresh().await?, self.stopping.subscribe()));
        Ok(())
    }

    /// Starts a user who makes each of `attacks` in turn, over and over.
    async fn add_attacker(&mut self, user: &'static str, attacks: &[Attack]) -> Result<()> {
        let (caller, stopping) = (self.caller.afresh().await?, self.stopping.subscribe());
        let (nodes, attacks) = (caller.client.status().await?.nodes, attacks.to_vec());
        self.users.spawn(async move {
            for attack in attacks.iter().cycle().take_while(|_| !*stopping.borrow()) {
                attack.make(&caller, user, &nodes).await;
            }
        });
        Ok(())
    }

    /// No user begins another job.
    pub fn wind_down(&self) {
        self.stopping.send_replace(true);
    }

    /// Call it once the cluster is well. Lets the jobs end, then joins and reads everything again.
    pub async fn finish(mut self) -> Result<()> {
        self.wind_down();
        self.caller.recorder.note(now_s(), Event::Settled);
        let users = async { while self.users.join_next().await.is_some() {} };
        if timeout(FINISH_TIMEOUT, users).await.is_err() {
            let why = format!("{} users still waited for a call to end", self.users.len());
            self.caller.recorder.note(now_s(), Event::GaveUp { why });
        }
        self.users.abort_all();
        self.sweep().await
    }

    /// Joins the jobs that were accepted, and reads their results and the uploads that were kept.
    pub async fn sweep(&self) -> Result<()> {
        let (caller, accepted) =
            (&self.caller.afresh().await?, self.caller.accepted.lock().clone());
        let visit = |top| async move {
            if let Some(report) = caller.join_within(top, FINISH_TIMEOUT).await {
                caller.read_all(&report).await;
            }
        };
        for jobs in accepted[accepted.len().saturating_sub(RETAINED_JOBS)..].rchunks(SWEEP_JOBS) {
            let newest = stream::iter(jobs.iter().rev().copied());
            let swept = timeout(SWEEP_TIMEOUT, newest.for_each_concurrent(SWEEP_WIDTH, visit));
            swept.await.context("the results could not all be read in time")?;
        }
        let versions = caller.kept_versions.lock().clone();
        let files =
            versions.iter().flat_map(|it| (0..it.file_count()).map(move |place| (it, place)));
        let reads =
            stream::iter(files).for_each_concurrent(SWEEP_WIDTH, |it| it.0.read(caller, it.1));
        timeout(SWEEP_TIMEOUT, reads).await.context("the trees could not all be read in time")?;
        pinner::list(caller).await;
        let kept = caller.kept.lock().clone();
        let reads =
            stream::iter(&kept).for_each_concurrent(SWEEP_WIDTH, |it| caller.read_by_handle(it));
        timeout(SWEEP_TIMEOUT, reads).await.context("the uploads could not all be read in time")
    }
}

/// Records each time that a shard gives up on a node, which is when its attempts become zombies,
/// each time that it quarantines one, and each change of its leader.
async fn watch_suspicions(caller: Caller, shard: ShardId) {
    let (mut last_up_s, mut quarantined) = (BTreeMap::new(), BTreeSet::new());
    let (mut leader, mut answered_s) = (None, now_s());
    loop {
        let asked_s = now_s();
        let view = caller.client.leaders().call(&GetRoster { shard }).await;
        if let Ok(view) = &view {
            let since_s = std::mem::replace(&mut answered_s, asked_s);
            if let Some(seen) = view.nodes.iter().find(|seen| seen.info.node.id == view.leader)
                && leader.replace(view.leader) != Some(view.leader)
            {
                let node = seen.info.name.clone();
                caller.recorder.note(since_s, Event::Led { shard: shard.0, node });
            }
        }
        for seen in view.into_iter().flat_map(|view| view.nodes) {
            let node = seen.info.name;
            if !seen.quarantined {
                quarantined.remove(&node);
            } else if quarantined.insert(node.clone()) {
                let event = Event::Quarantined { shard: shard.0, node: node.clone() };
                caller.recorder.note(asked_s, event);
            }
            if seen.liveness == Liveness::Up {
                last_up_s.insert(node, asked_s);
            } else if let Some(up_s) = last_up_s.remove(&node) {
                caller.recorder.note(up_s, Event::Suspected { shard: shard.0, node });
            }
        }
        sleep(WATCH_INTERVAL).await;
    }
}
