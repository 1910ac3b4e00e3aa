//! The one test behind `drain`, `remove` and `wait`: without some nodes, has each shard a quorum and
//! each pack a copy?
//!
//! What the leaders believe may be old, and they hear only what nodes choose to say. So the test
//! counts a node only if it has just answered at its own address, and a replica only if it has just
//! answered its leader. Whatever cannot be found out is an obstacle.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context as _, Result, ensure};
use futures::{StreamExt, future::join_all, stream};
use kiln_client::Client;
use kiln_protocol::{GetRoster, PingPeers, RosterEntry};
use kiln_store::{FlushReports, IsSettled, ShortPack};
use kiln_types::{NodeId, NodeInfo, NodeRef, PackId, ShardId};
use tokio::time::{Instant, sleep, timeout};

use super::{
    health::HealthReport,
    replicas::{ReplicaSurvey, ShardMember},
};
use crate::output::name_list;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const CALLS_AT_ONCE: usize = 128;
/// Long enough for every replica to answer a heartbeat.
const HEARTBEATS: Duration = Duration::from_millis(250);

/// What the nodes said, all of it since `began`.
struct Evidence {
    began: Instant,
    roll: RollCall,
    /// The packs that are short of copies on the nodes that answered.
    short: Vec<ShortPack>,
    /// Those that were short before the last roll call too, and so are not merely new.
    short_before: BTreeSet<PackId>,
    report: HealthReport,
}

/// The nodes that are up, by whether they answered. Each that did had reported its packs by then.
#[derive(Default)]
struct RollCall {
    staying: Vec<NodeInfo>,
    draining: Vec<NodeInfo>,
    silent: Vec<RosterEntry>,
}

/// Why the cluster could not now lose any one machine. It is empty if it could.
pub async fn obstacles_to_losing_a_machine(client: &Client, max_wait: Duration) -> Vec<String> {
    let evidence = match Evidence::gather(client, max_wait).await {
        Ok(evidence) => evidence,
        Err(unknown) => return vec![format!("{unknown:#}")],
    };
    let Evidence { roll, short, short_before, report, .. } = &evidence;
    let mut obstacles = [report.shard_problems(), report.fragile_shards()].concat();
    obstacles.extend(report.layout_problem().into_iter().chain(report.fragile_store()));
    obstacles.extend(evidence.missing_keepers().map(|it| format!("it takes {it}")));
    for shard in report.survey.shards().filter(|_| obstacles.is_empty()).collect::<Vec<_>>() {
        obstacles.extend(evidence.missing_votes(client, shard).await);
    }
    if obstacles.is_empty() {
        sleep(HEARTBEATS).await;
        let later = ReplicaSurvey::take(client).await;
        obstacles.extend(report.survey.shards().flat_map(|it| later.behind(&report.survey, it)));
    }
    let silent = roll.silent.iter().filter(|it| !it.draining);
    let silent = Vec::from_iter(silent.map(|it| &*it.info.name));
    if !silent.is_empty() {
        obstacles.push(format!("{} must answer at the address in `advertise`", name_list(&silent)));
    }
    // A pack that has no holder at all has been abandoned, and no machine's loss can harm it.
    let is_at_risk =
        |it: &&ShortPack| !it.lapsed.is_empty() || it.readable_copies > 0 && !it.has_spare_copy;
    let at_risk = short.iter().filter(|it| short_before.contains(&it.pack)).filter(is_at_risk);
    obstacles.extend(counted(at_risk.count(), "packs are short of copies"));
    obstacles
}

/// Draining nodes whose disks are about to be wiped.
pub struct Departure<'a> {
    pub client: &'a Client,
    pub max_wait: Duration,
    pub nodes: Vec<NodeId>,
    /// Whether packs that have no copy in reach are given up.
    pub abandons_data: bool,
}

impl Departure<'_> {
    /// What the cluster must still wait for before it can do without the nodes. It is empty if nothing.
    pub async fn obstacles(&self) -> Vec<String> {
        self.find_obstacles()
            .await
            .unwrap_or_else(|unknown| vec![format!("an answer ({unknown:#})")])
    }

    /// What the leaders believe is left to copy. This is cheap, and proves nothing.
    pub async fn packs_left(&self) -> Vec<String> {
        let list = async {
            let believed = RollCall::of(steady_nodes_up(self.client).await?, Vec::new());
            believed.short_packs(self.client, self.max_wait).await
        };
        list.await
            .map_or(vec!["every shard to answer".into()], |it| self.pack_obstacles(&it, false))
    }

    async fn find_obstacles(&self) -> Result<Vec<String>> {
        // The list of packs is complete only if it is taken after the stores have reported all theirs.
        let up = nodes_up(self.client).await?;
        let leaving = up.iter().map(|it| it.info.node).filter(|it| self.nodes.contains(&it.id));
        let answers = join_all(leaving.map(|node| self.is_settled(node))).await;
        if answers.contains(&Some(false)) {
            return Ok(vec!["the last packs to be reported".into()]);
        }
        let are_all_settled = answers.iter().flatten().count() == self.nodes.len();
        // A pack that is reported meanwhile must be on one list or the other, so this one is first.
        let unlisted = match are_all_settled || self.abandons_data {
            true => 0,
            false => self.count_unlisted().await?,
        };
        let evidence = Evidence::gather(self.client, self.max_wait).await?;
        let mut obstacles = self.replica_obstacles(&evidence);
        obstacles.extend(self.pack_obstacles(&evidence.short, !are_all_settled));
        obstacles.extend(counted(unlisted, UNREPORTED));
        Ok(obstacles)
    }

    /// `None` if the node does not answer.
    async fn is_settled(&self, node: NodeRef) -> Option<bool> {
        let call = self.client.leaders().network().call(node.address, &IsSettled);
        timeout(self.max_wait, call).await.ok()?.ok()
    }

    async fn count_unlisted(&self) -> Result<usize> {
        let unlisted = self.client.store().unlisted_packs(&self.nodes).await;
        Ok(unlisted.context(UNREADABLE_JOBS)?.len())
    }

    fn replica_obstacles(&self, evidence: &Evidence) -> Vec<String> {
        let (survey, staying) = (&evidence.report.survey, &evidence.roll.staying);
        let describe = |shard| {
            let mut voters = survey.members(shard);
            voters.retain(|it| it.is_voter);
            let able = voters.iter().filter(|it| evidence.has_just_voted(it)).count();
            let is_settled = survey.leader(shard).is_some_and(|it| !it.is_changing_members);
            if !is_settled || survey.may_have_replica_on(shard, &self.nodes) {
                Some(format!("the replicas of shard {shard} to move"))
            } else if 2 * able <= voters.len() {
                Some(format!("most replicas of shard {shard} to answer"))
            } else {
                let least = voters.len().min(3);
                (staying.len() < least).then(|| format!("{least} nodes in service to answer"))
            }
        };
        let is_back = staying.iter().any(|it| self.nodes.contains(&it.node.id));
        let undrained = is_back.then(|| "the nodes to be draining".into());
        survey
            .shards()
            .filter_map(describe)
            .chain(undrained)
            .chain(evidence.missing_keepers())
            .collect()
    }

    /// If a node `may_not_have_reported`, it may have the second copy of any pack with one holder.
    fn pack_obstacles(&self, short: &[ShortPack], may_not_have_reported: bool) -> Vec<String> {
        let rests_here = |pack: &&ShortPack| {
            self.nodes.iter().any(|node| pack.lapsed.contains(node))
                || may_not_have_reported && pack.readable_copies == 0 && pack.lapsed.len() == 1
        };
        let (moving, unreadable): (Vec<_>, Vec<_>) =
            short.iter().filter(rests_here).partition(|pack| pack.readable_copies > 0);
        let unreadable = counted(unreadable.len(), UNREADABLE).filter(|_| !self.abandons_data);
        counted(moving.len(), "packs to be copied").into_iter().chain(unreadable).collect()
    }
}

const UNREADABLE: &str = "packs whose every holder is down or cut off from shard 0's leader \
    (`kiln status` says which; if all are gone for good, `remove --abandon-data` gives them up)";
const UNREPORTED: &str =
    "packs whose holders stopped before reporting them (`remove --abandon-data` gives them up)";
const UNREADABLE_JOBS: &str =
    "cannot tell what jobs need from the nodes that are down; `remove --abandon-data` gives it up";

pub fn counted(count: usize, what: &str) -> Option<String> {
    (count > 0).then(|| format!("{count} {what}"))
}

impl Evidence {
    /// Under load there are always new packs whose second holder has yet to report. So this has the
    /// nodes report, lists the packs, and then does both again.
    async fn gather(client: &Client, max_wait: Duration) -> Result<Self> {
        let began = Instant::now();
        let first = RollCall::take(client).await?;
        let before = first.short_packs(client, max_wait).await?;
        sleep(HEARTBEATS).await;
        let roll = RollCall::take(client).await?;
        let short = roll.short_packs(client, max_wait).await?;
        let report = HealthReport::take(client, max_wait).await?;
        let up = BTreeSet::from_iter(
            nodes_up(client).await?.iter().map(|it| (it.info.node, it.draining)),
        );
        let (answered_first, answered) = (first.answered(), roll.answered());
        ensure!(
            answered_first.is_subset(&answered) && answered.is_subset(&up),
            "a node stopped or was drained during the check"
        );
        let short_before = before.iter().map(|it| it.pack).collect();
        Ok(Self { began, roll, short, short_before, report })
    }

    /// The fewer keepers answer, the fewer copies of a pack are asked for.
    fn missing_keepers(&self) -> Option<String> {
        let least = self.report.keepers().filter(|it| !it.draining).count().min(3);
        let answered = self.roll.staying.iter().filter(|it| it.keeps_copies());
        (answered.count() < least).then(|| format!("{least} nodes with disk_bytes to answer"))
    }

    fn has_just_voted(&self, member: &ShardMember) -> bool {
        let silence = member.seen_by_leader.and_then(|it| it.silence);
        // The silence was measured at some time during the survey.
        let since_began = self.began.elapsed().saturating_sub(self.report.took);
        member.can_vote() && silence.is_some_and(|silence| silence < since_began)
    }

    /// Why some replicas of `shard` could not elect a leader, if any one of the others went.
    async fn missing_votes(&self, client: &Client, shard: ShardId) -> Vec<String> {
        let members = self.report.survey.members(shard);
        let answered = self.roll.staying.iter().chain(&self.roll.draining).map(|it| it.node);
        let nodes = Vec::from_iter(answered.filter(|it| members.iter().any(|m| m.node == it.id)));
        let check = async |member: &ShardMember<'_>| {
            let ping = PingPeers(nodes.clone());
            let call = client.leaders().network().call(member.address, &ping);
            let problem = match timeout(CALL_TIMEOUT, call).await {
                _ if !self.has_just_voted(member) => "its leader does not hear from it",
                _ if nodes.iter().all(|it| it.id != member.node) => "its node has not joined",
                Ok(Ok(silent)) if silent.is_empty() => return None,
                _ => "it does not reach all the other replicas",
            };
            Some(format!("shard {shard}, replica on {}: {problem}", member.label()))
        };
        join_all(members.iter().map(check)).await.into_iter().flatten().collect()
    }
}

impl RollCall {
    async fn take(client: &Client) -> Result<Self> {
        let call = |entry: RosterEntry| async move {
            // The connection closes with this, so that a large cluster does not use up descriptors.
            let (network, node) =
                (client.leaders().network().with_own_connections(), entry.info.node);
            let answer = timeout(CALL_TIMEOUT, network.call(node.address, &FlushReports)).await;
            (entry, matches!(answer, Ok(Ok(Some(who))) if who == node))
        };
        let calls =
            stream::iter(steady_nodes_up(client).await?).map(call).buffer_unordered(CALLS_AT_ONCE);
        let (mut answered, mut silent) = (Vec::new(), Vec::new());
        for (entry, has_answered) in calls.collect::<Vec<_>>().await {
            if has_answered { &mut answered } else { &mut silent }.push(entry);
        }
        Ok(Self::of(answered, silent))
    }

    fn of(answered: Vec<RosterEntry>, silent: Vec<RosterEntry>) -> Self {
        let mut roll = Self { silent, ..Self::default() };
        for RosterEntry { info, draining, .. } in answered {
            if draining { &mut roll.draining } else { &mut roll.staying }.push(info);
        }
        roll
    }

    /// Each node that answered, and whether it is draining.
    fn answered(&self) -> BTreeSet<(NodeRef, bool)> {
        let staying = self.staying.iter().map(|it| (it.node, false));
        staying.chain(self.draining.iter().map(|it| (it.node, true))).collect()
    }

    async fn short_packs(&self, client: &Client, max_wait: Duration) -> Result<Vec<ShortPack>> {
        let list = timeout(max_wait, client.store().short_packs(&self.staying, &self.draining));
        list.await.ok().and_then(Result::ok).context("the packs could not be counted")
    }
}

async fn nodes_up(client: &Client) -> Result<Vec<RosterEntry>> {
    let roster = client.leaders().call(&GetRoster { shard: ShardId(0) }).await?;
    Ok(roster.nodes.into_iter().filter(RosterEntry::is_up).collect())
}

async fn steady_nodes_up(client: &Client) -> Result<Vec<RosterEntry>> {
    Ok(nodes_up(client).await?.into_iter().filter(|it| !it.info.is_transient).collect())
}
