//! Runs one replica's trials while it leads, and hands its shard over.

use std::{net::SocketAddr, time::Duration};

use futures::future::{join, join_all};
use kiln_protocol::{Trial, TryReplica};
use kiln_types::NodeId;
use tokio::time::{Instant, sleep_until, timeout};

use super::{
    Outlook, SharedOutlook, TRIAL_EVERY, TRIAL_LIMIT, TriedReplica,
    evidence::{Evidence, LEAST_ROUNDS, LeaderChanges, Round},
};

/// A leader whose loop has not come round for this long fails its trials. It also stops granting leases then.
const HUNG_AFTER: Duration = Duration::from_secs(3);
/// Every node must reconnect after a transfer, so one that failed is not tried again in a hurry. Nor are
/// witnesses that reached nobody, or a node that was unfit to even things out.
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// A transfer waits while some node is overdue, but only for as long as it takes to suspect that node.
/// To a starved leader, some node may always look overdue.
const MAX_POSTPONEMENT: Duration = Duration::from_millis(1_750);

type Target = (NodeId, SocketAddr);

pub(super) struct Watcher {
    replica: TriedReplica,
    outlook: SharedOutlook,
    changes: LeaderChanges,
}

/// What the watcher keeps while its replica leads.
struct Tenure {
    began: Instant,
    evidence: Evidence,
    /// Since when a successor has been favoured.
    unfit_since: Option<Instant>,
    /// None of these is tried before its time.
    witnesses_at: Instant,
    spread_at: Instant,
    transfer_at: Instant,
}

impl Tenure {
    fn new(now: Instant) -> Self {
        let (evidence, unfit_since) = (Evidence::default(), None);
        Self {
            began: now,
            evidence,
            unfit_since,
            witnesses_at: now,
            spread_at: now,
            transfer_at: now,
        }
    }
}

impl Watcher {
    pub(super) fn new(replica: TriedReplica, outlook: SharedOutlook) -> Self {
        Self { replica, outlook, changes: LeaderChanges::default() }
    }

    pub(super) async fn run(mut self) {
        let (control, mut tenure) = (self.replica.control.clone(), None);
        while !control.has_ended() {
            let (now, leader) = (Instant::now(), control.leader());
            leader.into_iter().for_each(|leader| self.changes.see(leader, now));
            if leader == Some(control.node()) {
                let tenure = tenure.get_or_insert_with(|| Tenure::new(now));
                if tenure.transfer_at <= now {
                    self.leave_if_unfit(tenure).await;
                    self.even_out(tenure).await;
                }
            } else {
                tenure = None;
            }
            sleep_until(now + TRIAL_EVERY).await;
        }
    }

    /// The leader's outlook, or `None` if its loop has stopped, or never began.
    fn outlook(&self) -> Option<Outlook> {
        self.outlook.lock().clone().filter(|it| it.last_round.elapsed() < HUNG_AFTER)
    }

    /// Those of `nodes` that could take over at once, in the same order.
    fn targets_among(&self, nodes: &[NodeId]) -> Vec<Target> {
        let targets = self.replica.control.transfer_targets();
        nodes.iter().filter_map(|&node| targets.iter().copied().find(|it| it.0 == node)).collect()
    }

    async fn leave_if_unfit(&self, tenure: &mut Tenure) {
        let (now, outlook) = (Instant::now(), self.outlook());
        let is_hung = outlook.is_none() && tenure.began + HUNG_AFTER <= now;
        let lost = outlook.as_ref().filter(|it| it.has_lost_most && tenure.witnesses_at <= now);
        let witnesses = lost.map_or(&[][..], |it| &it.witnesses);
        let has_jobs = outlook.as_ref().is_some_and(|it| it.has_jobs);
        // A leader that has no jobs harms nobody by being slow, as long as it runs and is in reach.
        if !(is_hung || has_jobs || !witnesses.is_empty()) {
            (tenure.evidence, tenure.unfit_since) = Default::default();
            return;
        }
        let all = self.replica.control.transfer_targets();
        let targets = match &outlook {
            // While all is well, the others need not be tried.
            _ if !tenure.evidence.is_late() && witnesses.is_empty() => Vec::new(),
            Some(outlook) => self.targets_among(&outlook.successors),
            None => all.clone(),
        };
        let (mut round, is_any_reached) = self.round(&targets, witnesses, has_jobs).await;
        if is_hung && self.outlook().is_none() {
            round.own = round.own.max(TRIAL_LIMIT);
        }
        let (now, own) = (Instant::now(), round.own);
        if !witnesses.is_empty() && !is_any_reached {
            tenure.witnesses_at = now + RETRY_AFTER;
        }
        tenure.evidence.record(round);

        let patience = self.changes.patience(|node| all.iter().any(|it| it.0 == node), now);
        let successor = targets.iter().find(|it| tenure.evidence.favours(it.0, patience, now));
        tenure.unfit_since = successor.map(|_| tenure.unfit_since.unwrap_or(now));
        let (Some(&(successor, _)), Some(since)) = (successor, tenure.unfit_since) else { return };
        // A new leader would wait for a silent node all over again, and so restart its tasks late.
        if since + MAX_POSTPONEMENT < now
            || !self.outlook().is_some_and(|it| it.is_any_node_overdue)
        {
            tracing::warn!(
                shard = %self.replica.shard, trial = ?own, is_hung, has_lost_most = lost.is_some(),
                "handing the shard over, since another replica can serve it much sooner; check this \
                 machine's load, its disk and its links to the other nodes"
            );
            self.transfer(tenure, successor).await;
        }
    }

    /// The targets are tried first. Otherwise a shard that had left an unfit node would be sent back to it.
    async fn even_out(&self, tenure: &mut Tenure) {
        let calm_outlook = || self.outlook().filter(|it| !it.is_any_node_overdue);
        let is_due = tenure.spread_at.max(tenure.transfer_at) <= Instant::now();
        let Some(outlook) = calm_outlook().filter(|_| is_due) else { return };
        let (targets, mut evidence) =
            (self.targets_among(&outlook.better_placed), Evidence::default());
        if targets.is_empty() {
            return;
        }
        for _ in 0..LEAST_ROUNDS {
            evidence.record(self.round(&targets, &outlook.witnesses, true).await.0);
        }
        // Another shard may have moved meanwhile.
        let Some(outlook) = calm_outlook() else { return };
        let is_fit =
            |it: &&Target| outlook.better_placed.contains(&it.0) && evidence.tolerates(it.0);
        match targets.iter().find(is_fit) {
            Some(&(successor, _)) => {
                tracing::info!(shard = %self.replica.shard, "handing the shard over, to spread the leaders");
                self.transfer(tenure, successor).await;
            }
            None => tenure.spread_at = Instant::now() + RETRY_AFTER,
        }
    }

    async fn transfer(&self, tenure: &mut Tenure, successor: NodeId) {
        self.replica.control.transfer_to(&[successor]).await;
        *tenure = Tenure { began: tenure.began, ..Tenure::new(Instant::now()) };
        tenure.transfer_at += RETRY_AFTER;
    }

    /// Tries this replica and `targets` together. Also returns whether the witnesses reached any of them.
    /// If they reached none, they are the ones at fault.
    async fn round(
        &self,
        targets: &[Target],
        witnesses: &[SocketAddr],
        counts_own_delay: bool,
    ) -> (Round, bool) {
        let (began, network) = (Instant::now(), self.replica.control.network());
        let call = &TryReplica { shard: self.replica.shard, witnesses: witnesses.into() };
        let ask = async |&(_, address): &Target| {
            timeout(TRIAL_LIMIT * 3 / 2, network.call(address, call)).await.ok()?.ok()?
        };
        let (mut own, others) =
            join(self.replica.trial(witnesses), join_all(targets.iter().map(ask))).await;
        own.delay *= counts_own_delay.into();
        let is_any_reached = others.iter().flatten().chain([&own]).any(|it| it.is_reached);
        let time = |trial: Option<Trial>| match trial {
            Some(it) if it.is_reached || !is_any_reached => it.delay,
            Some(it) => it.delay.max(TRIAL_LIMIT),
            None => TRIAL_LIMIT,
        };
        let others = targets.iter().map(|it| it.0).zip(others.into_iter().map(time)).collect();
        (Round { began, own: time(Some(own)), others }, is_any_reached)
    }
}
