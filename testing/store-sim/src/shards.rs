//! The real catalogs, behind all that a replicated log may do to a caller.
//!
//! A log never loses or reorders what it has committed. But a request may be lost, may take effect
//! twice, or long after its sender has given up or died, and a reply may be lost or late.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use kiln_catalog::{Answer, Catalog, Command, PackReport, Query, Reply};
use kiln_machine::{
    network::{Machine, SimNetwork},
    process::now,
};
use kiln_protocol::{LiveObjects, LiveObjectsCursor, LiveObjectsPage, Liveness, RosterEntry};
use kiln_store::{Shards, StoreError};
use kiln_types::{Handle, HoldEpoch, NodeRef, Object, PackId, Receipt, ShardId};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::{
    count,
    jobs::{Job, JobId, pack_of},
    layout::Layout,
    run::{PERIOD, up_to},
};

/// A caller gives up on a request that has not been committed by then.
const TIMEOUT: Duration = Duration::from_millis(700);

pub type SharedState = Arc<Mutex<State>>;
type Request = Box<dyn FnOnce(&mut State) + Send>;

/// What all the shards have committed, and what clients have been told.
pub struct State {
    pub catalogs: Vec<Catalog>,
    pub jobs: BTreeMap<JobId, Job>,
    /// One for each node.
    pub roster: Vec<RosterEntry>,
    pub layout: Layout,
    /// The holders in each receipt that an attempt got while the farm was calm.
    pub calm_receipts: BTreeSet<Vec<Machine>>,
    /// Each shard's leader, and when its election ends.
    pub leaders: Vec<(Machine, Duration)>,
    /// The pins that users have had confirmed and have not asked to end, each with its expiry.
    pub pins: BTreeMap<(Handle, &'static str), Duration>,
    /// Results that may be reused. Nothing keeps them.
    pub results: Vec<Object>,
    /// Files and folders that tasks have found inside others. Nothing keeps these either.
    pub parts: Vec<Object>,
    /// Every pack that has been collected, even if it has come back.
    pub collected: BTreeSet<PackId>,
    /// When each of those was first listed again.
    returned: BTreeMap<PackId, Duration>,
    /// How likely a request is to meet each kind of mishap.
    pub mishap_share: f64,
    network: SimNetwork,
    /// By when they arrive.
    requests: BTreeMap<Duration, Vec<Request>>,
}

impl State {
    pub fn new(shard_count: usize, network: SimNetwork) -> Self {
        Self {
            catalogs: vec![Catalog::default(); shard_count],
            jobs: BTreeMap::new(),
            roster: Vec::new(),
            layout: Layout::default(),
            calm_receipts: BTreeSet::new(),
            leaders: (0..shard_count).map(|it| (it, Duration::ZERO)).collect(),
            pins: BTreeMap::new(),
            results: Vec::new(),
            parts: Vec::new(),
            collected: BTreeSet::new(),
            returned: BTreeMap::new(),
            mishap_share: 0.0,
            network,
            requests: BTreeMap::new(),
        }
    }

    /// Commits the requests that have arrived, and returns whether there were any.
    pub fn commit_due(&mut self) -> bool {
        let due =
            Vec::from_iter(self.requests.extract_if(..=now(), |_, _| true).flat_map(|it| it.1));
        due.into_iter().map(|request| request(self)).count() > 0
    }

    fn deliver_in(&mut self, delay: Duration, request: impl FnOnce(&mut Self) + Send + 'static) {
        self.requests.entry(now() + delay).or_default().push(Box::new(request));
    }

    /// The ledger's rules for a new reference to stored objects.
    pub fn accepts(&self, shard: ShardId, epoch: HoldEpoch, receipts: &[Receipt]) -> bool {
        let counts = |node: &&NodeRef| {
            self.roster.iter().any(|it| it.info.node == **node && it.liveness != Liveness::Crashed)
        };
        let is_open = self.catalogs[usize::from(shard.0)].is_open(epoch);
        if !is_open {
            count("references refused for their epochs");
        }
        is_open && receipts.iter().all(|it| it.holders.iter().filter(counts).count() >= 2)
    }

    /// Notes the receipts of an attempt that `began` then.
    pub fn note_receipts(&mut self, began: Duration, receipts: &[Receipt]) {
        let machine = |node: &NodeRef| self.roster.iter().position(|it| it.info.node.id == node.id);
        let calm = receipts.iter().filter(|_| self.layout.was_calm(began, now()));
        self.calm_receipts.extend(calm.map(|it| it.holders.iter().filter_map(machine).collect()));
    }

    /// Whether a node that missed the collection of the object's pack has had it listed again, in the last few periods.
    pub fn has_returned(&self, object: &Object, periods: u32) -> bool {
        let returned_at = pack_of(object).and_then(|pack| self.returned.get(&pack));
        returned_at.is_some_and(|&at| now() < at + PERIOD * periods)
    }

    fn note_returns<'a>(
        &mut self,
        reports: impl Iterator<Item = &'a PackReport>,
        refused: &[PackId],
    ) {
        for pack in reports.map(|it| it.facts.id) {
            if self.collected.contains(&pack) && !refused.contains(&pack) {
                self.returned.entry(pack).or_insert_with(now);
            }
        }
    }

    fn apply(&mut self, shard: ShardId, command: &Command) -> Reply {
        let reply = self.catalogs[usize::from(shard.0)].apply(command.clone());
        tracing::debug!("{shard:?}: {command:?} gave {reply:?}");
        match (command, &reply) {
            (Command::Collect { .. }, Reply::Packs(gone)) => {
                self.collected.extend(gone.iter().inspect(|_| count("packs collected")));
            }
            (Command::Release { .. }, Reply::Packs(gone)) => {
                gone.iter().for_each(|_| count("copies trimmed"))
            }
            (Command::Report { copies, .. }, Reply::Orders(orders)) => {
                let reported = copies.iter().filter(|it| !it.is_restored).map(|it| &it.report);
                self.note_returns(reported, &orders.delete);
                orders.prune.iter().for_each(|_| count("copies pruned"));
                copies
                    .iter()
                    .filter(|it| it.is_restored)
                    .for_each(|_| count("copies restored from archives"));
            }
            (Command::Add(reports), Reply::Packs(refused)) => {
                self.note_returns(reports.iter(), refused)
            }
            (_, Reply::Outdated) => count("commands refused as outdated"),
            _ => {}
        }
        reply
    }
}

/// One process's way to the shards.
#[derive(Clone)]
pub struct Link {
    pub state: SharedState,
    pub machine: Machine,
    /// Set if the process is a user's client.
    pub user: Option<&'static str>,
}

impl Link {
    /// Has `request` run on a shard's leader.
    pub async fn call<T: Send + 'static>(
        &self,
        shard: ShardId,
        request: impl Fn(&mut State) -> T + Clone + Send + 'static,
    ) -> Result<T, StoreError> {
        let (sender, reply) = oneshot::channel();
        let reply_delay = self.send(shard, request, sender);
        let Ok(Ok(reply)) = timeout(TIMEOUT, reply).await else {
            sleep(up_to(TIMEOUT)).await;
            return Err(StoreError::unavailable("its leader does not answer"));
        };
        if !reply_delay.is_zero() {
            sleep(reply_delay).await;
        }
        Ok(reply)
    }

    /// Returns how late the reply is to be.
    fn send<T: Send + 'static>(
        &self,
        shard: ShardId,
        request: impl Fn(&mut State) -> T + Clone + Send + 'static,
        sender: oneshot::Sender<T>,
    ) -> Duration {
        let mut state = self.state.lock();
        let ((leader, elected_at), share) =
            (state.leaders[usize::from(shard.0)], state.mishap_share);
        if now() < elected_at || !state.network.connects(self.machine, leader) {
            return Duration::ZERO;
        }
        let happens = |mishap| rand::random_bool(share).then(|| count(mishap)).is_some();
        let lateness = || up_to(PERIOD * if rand::random() { 2 } else { 12 });
        if happens("requests repeated") {
            let request = request.clone();
            state.deliver_in(lateness(), move |state| _ = request(state));
        }
        let delay = if happens("requests delayed") { lateness() } else { Duration::ZERO };
        let sender = Some(sender).filter(|_| !happens("replies lost"));
        state.deliver_in(delay, move |state| {
            let reply = request(state);
            sender.map(|it| it.send(reply));
        });
        if happens("replies delayed") { lateness() } else { Duration::ZERO }
    }
}

#[async_trait::async_trait]
impl Shards for Link {
    fn count(&self) -> u16 {
        self.state.lock().catalogs.len() as u16
    }

    async fn write(&self, shard: ShardId, mut command: Command) -> Result<Reply, StoreError> {
        if let Some(user) = self.user {
            assert!(!command.is_for_nodes(), "a client sent {command:?}");
            command.confine_to(user);
        }
        match self.call(shard, move |state| state.apply(shard, &command)).await? {
            Reply::OverQuota(over) => Err(StoreError::OverQuota(over)),
            reply => Ok(reply),
        }
    }

    async fn read(&self, shard: ShardId, query: Query) -> Result<Answer, StoreError> {
        let query = self.user.map_or(Some(query.clone()), |user| query.confined_to(user));
        let Some(query) = query else { return Ok(Answer::Denied) };
        let answer = self
            .call(shard, move |it| it.catalogs[usize::from(shard.0)].query(query.clone()))
            .await?;
        Ok(if self.user.is_some() { answer.redacted() } else { answer })
    }

    async fn roster(&self, _shard: ShardId) -> Result<Vec<RosterEntry>, StoreError> {
        self.call(ShardId(0), |state| state.roster.clone()).await
    }

    /// Each page has one job, so that much can happen during a scan.
    async fn live_objects(
        &self,
        LiveObjects { shard, from, .. }: LiveObjects,
    ) -> Result<LiveObjectsPage, StoreError> {
        let first =
            if let Some(LiveObjectsCursor::Segment { number, .. }) = from { number } else { 0 };
        let read = move |state: &mut State| {
            let (&(_, number), job) = state.jobs.range((shard, first)..(shard, u32::MAX)).next()?;
            let next = Some(LiveObjectsCursor::Segment { number: number + 1, blocks_done: 0 });
            Some(LiveObjectsPage { next, ..job.page() })
        };
        Ok(self.call(shard, read).await?.unwrap_or_default())
    }
}
