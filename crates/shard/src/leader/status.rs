//! Answers questions about the leader. Nothing here changes it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    iter::repeat,
    sync::Arc,
    time::Duration,
};

use kiln_consensus::Leadership;
use kiln_ledger::RosterMember;
use kiln_protocol::{
    GetProgress, Liveness, MemberPage, RosterEntry, RosterView, TaskProgress, pools::PoolView,
    session::Retention,
};
use kiln_scheduler::Scheduler;
use kiln_scheduler::SchedulerEvent;
use kiln_types::{Incarnation, NodeId, TaskId};

use super::Leader;
use crate::{ShardEntry, ShardServices, state::ShardState};

const LABEL_SETS_SHOWN: usize = 32;
/// Longer than a node waits between two hellos.
const TWIN_SHOWN_FOR: Duration = Duration::from_secs(10);
const UNDIALABLE: &str = "it cannot be dialled at its address, so its copies do not count; check \
    its `advertise` and its firewall";
const SHORT_OF_ROOM: &str = "jobs of a shard that it leads wait for room on the replicas' disks; \
    free some there, or cancel or delete the largest jobs";
const SHORTER_RETENTION: &str = "its `history` has shorter times than another node's, and the \
    longest apply; give every node the same";

impl Leader {
    pub(crate) fn term(&self) -> u64 {
        self.io.me.term
    }

    pub(crate) fn leadership(&self) -> Leadership<ShardEntry> {
        self.io.leadership.clone()
    }

    pub(crate) fn services(&self) -> Arc<dyn ShardServices> {
        self.io.services.clone()
    }

    pub(crate) fn scheduler(&self) -> &Scheduler {
        &self.scheduler
    }

    /// The time, for showing to people. Setting the wall clock does not move it within a term.
    pub(crate) fn unix_us(&self) -> u64 {
        self.proposals.unix_us()
    }

    /// The incarnation of `node` that the roster will have once all proposals have committed.
    pub(crate) fn latest_incarnation(
        &self,
        state: &ShardState,
        node: NodeId,
    ) -> Option<Incarnation> {
        let in_roster = || Some(state.ledger.roster().member(node)?.info.node.incarnation);
        self.proposals.joining(node).or_else(in_roster)
    }

    /// Recalls the tasks that it is asked to, and then says how far each task has got.
    pub(super) fn follow(&mut self, state: &ShardState, call: &GetProgress) -> Vec<TaskProgress> {
        let (user, tasks) = (&call.user[..], &call.recalled[..]);
        self.tell_scheduler(state, SchedulerEvent::Recall { user, tasks });
        call.tasks.iter().map(|&task| self.progress(state, user, task)).collect()
    }

    /// How far a task has got, for an equal task of `user`'s that may wait for its result.
    fn progress(&self, state: &ShardState, user: &str, task: TaskId) -> TaskProgress {
        // Its owner can no longer hold such a task up, so it does not matter whose it is.
        if self.results.is_pending(task) {
            return TaskProgress::Recording;
        }
        self.scheduler.progress(&state.ledger, user, task)
    }

    pub(crate) fn roster_view(&self, state: &ShardState) -> RosterView {
        let members = state.ledger.roster().members();
        let longest = state.retention(Retention::default());
        let asks_less = |it: &RosterMember| state.retention_of(it.info.node.id) != longest;
        let mut nodes = Vec::from_iter(members.map(|it| self.node_status(it, asks_less(it))));
        self.name_odd_settings(&mut nodes);
        let own = nodes.iter_mut().find(|it| it.info.node.id == self.io.leadership.node());
        if let Some(own) = own.filter(|_| state.ledger.short_job_count() > 0) {
            own.problems.push(SHORT_OF_ROOM.into());
        }
        let bulletin = self.io.leaders.bulletin(self.io.shard);
        RosterView {
            relays: bulletin.iter().flat_map(|it| &it.relays).map(|it| it.address).collect(),
            leader: self.io.leadership.node(),
            nodes,
            waiting: self.scheduler.waiting(),
            waiting_by_labels: self.most_awaited_labels(),
            counters: self.counters,
            pools: self.pool_views(state),
            forcings: self.io.leadership.kept_by_forcings(),
            last_commit: self.io.leadership.last_commit(),
        }
    }

    /// The pages of the roster whose digests are not those in `known`.
    pub(crate) fn changed_pages(&self, state: &ShardState, known: &[u64]) -> Vec<(u8, MemberPage)> {
        let members = || state.ledger.roster().members();
        let page_of = |member: &RosterMember| MemberPage::number_of(member.info.node.id);
        let mut digests = [0_u64; MemberPage::COUNT];
        for member in members() {
            // The rest of what a node says of itself is the same for as long as its process lasts.
            let (info, digest) = (&member.info, &mut digests[usize::from(page_of(member))]);
            let entry = (*digest, info.node, info.slots, info.disk_bytes, self.standing(member));
            *digest = BuildHasherDefault::<DefaultHasher>::new().hash_one(entry);
        }
        let known = known.iter().copied().chain(repeat(0));
        let changed = (0..=u8::MAX).zip(digests).zip(known).filter(|&((_, now), then)| now != then);
        let page = |((number, digest), _)| (number, MemberPage { digest, nodes: Vec::new() });
        let mut pages = BTreeMap::from_iter(changed.map(page));
        for member in members() {
            if let Some(page) = pages.get_mut(&page_of(member)) {
                page.nodes.push(self.bare_entry(member));
            }
        }
        pages.into_iter().collect()
    }

    /// Whether the node is up, draining, given up, quarantined and connected, as others are to see it.
    fn standing(&self, member: &RosterMember) -> (Liveness, [bool; 4]) {
        let (node, is_up) = (member.info.node, member.liveness == Liveness::Up);
        let liveness =
            if is_up && self.is_undialable(node) { Liveness::Silent } else { member.liveness };
        let is_quarantined = self.scheduler.quarantine_reason(node.id).is_some();
        let is_connected = is_up && self.sessions.is_connected(node.id);
        (liveness, [member.draining, member.is_left_behind(), is_quarantined, is_connected])
    }

    fn bare_entry(&self, member: &RosterMember) -> RosterEntry {
        let (liveness, [draining, given_up, quarantined, connected]) = self.standing(member);
        let (info, (wire_version, running, problems)) = (member.info.clone(), Default::default());
        RosterEntry {
            info,
            liveness,
            draining,
            given_up,
            quarantined,
            connected,
            wire_version,
            running,
            problems,
        }
    }

    fn pool_views(&self, state: &ShardState) -> Vec<PoolView> {
        let views = state.ledger.roster().pools().iter().map(|(name, shape)| PoolView {
            name: name.clone(),
            shape: shape.clone(),
            waiting: self.scheduler.waiting_for(shape),
            token: state.registry.pool_token_use(&kiln_net::pool_prefix(name)),
        });
        views.collect()
    }

    fn node_status(&self, member: &RosterMember, asks_less: bool) -> RosterEntry {
        let node = member.info.node.id;
        let quarantine = self.scheduler.quarantine_reason(node);
        let mut problems = Vec::from_iter(quarantine.map(|reason| reason.to_string()));
        let is_silent = member.liveness == Liveness::Up && self.is_undialable(member.info.node);
        problems.extend(is_silent.then(|| UNDIALABLE.into()));
        // One that others have introduced has never said what it asks for.
        let asks_less = asks_less && self.settings.contains_key(&node);
        problems.extend(asks_less.then(|| SHORTER_RETENTION.into()));
        let twin = self.twins.get(&node).filter(|(_, heard)| heard.elapsed() < TWIN_SHOWN_FOR);
        problems.extend(twin.map(|(address, _)| {
            format!("an older process with its name still runs at {address}; stop one of them")
        }));
        problems.extend_from_slice(self.sessions.problems(node));
        RosterEntry {
            wire_version: self.settings.contains_key(&node).then_some(kiln_net::WIRE_VERSION),
            running: member.attempts.len() as u32,
            problems,
            ..self.bare_entry(member)
        }
    }

    /// Gives a problem to each node that is up with a setting other than the most common.
    fn name_odd_settings(&self, nodes: &mut [RosterEntry]) {
        let settings_of = |node: &RosterEntry| {
            self.settings.get(&node.info.node.id).filter(|_| node.is_up()).into_iter().flatten()
        };
        let mut counts = BTreeMap::<_, BTreeMap<_, usize>>::new();
        for (name, digest) in nodes.iter().flat_map(settings_of) {
            *counts.entry(name).or_default().entry(digest).or_default() += 1;
        }
        let most_common = |name| Some(*counts.get(name)?.iter().max_by_key(|it| it.1)?.0);
        for node in nodes {
            let odd = settings_of(node).filter(|&(name, digest)| most_common(name) != Some(digest));
            node.problems.extend(odd.map(|(name, _)| {
                format!("its `{name}` differs from other nodes'; give every node the same")
            }));
        }
    }

    fn most_awaited_labels(&self) -> Vec<(BTreeSet<String>, u64)> {
        let mut all = Vec::from_iter(self.scheduler.waiting_by_labels());
        all.sort_by_key(|&(_, count)| Reverse(count));
        all.truncate(LABEL_SETS_SHOWN);
        all.into_iter().map(|(labels, count)| (labels.clone(), count)).collect()
    }
}
