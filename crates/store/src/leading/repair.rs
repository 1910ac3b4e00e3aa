//! Re-replicates the under-replicated packs of each shard that this node leads.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::once,
    sync::Arc,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{join, join_all},
    stream,
};
use kiln_catalog::{Holder, LiveNodes, MisreplicatedPack};
use kiln_objects::{Result, cluster::ranked};
use kiln_protocol::RosterEntry;
use kiln_types::{NodeId, NodeInfo, PackId, ShardId};
use tokio::{
    sync::{OnceCell, Semaphore, watch},
    time::{Instant, sleep},
};

use super::pacing::Links;
use crate::{StoreNode, wire::Replicate};

/// How many packs may wait for their links' turns. With too few, one busy node would keep the others idle.
const PACKS_AT_ONCE: usize = 4096;
/// Each copy makes calls to the shard's leader.
const COPIES_AT_ONCE: usize = 512;
const TARGETS_TRIED: usize = 4;

/// After this a pass looks at the roster again, so that it does not work from a stale one.
const MAX_PASS: Duration = Duration::from_secs(20);

/// While the roster is unchanged and no pack is under-replicated, the catalog is searched only once
/// in this many rounds.
const IDLE_ROUNDS: u32 = 8;

/// What one shard's repair remembers between rounds.
#[derive(Default)]
struct RepairState {
    live_nodes: LiveNodes,
    short_since: BTreeMap<PackId, Instant>,
    idle_rounds: u32,
}

/// What the copies of one round share.
struct Pass<'a> {
    live_nodes: &'a LiveNodes,
    /// Those and the nodes that are draining.
    readable: LiveNodes,
    up: &'a [NodeInfo],
    roster: &'a [RosterEntry],
    roomiest: OnceCell<Option<Vec<NodeId>>>,
    senders: Links,
    receivers: Links,
    copies: Semaphore,
    ends_at: Instant,
}

/// How near a node is to a pack's copies. Less is better for one more.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Nearness {
    shares_the_only_rack: bool,
    shares_a_machine: bool,
}

impl StoreNode {
    pub(crate) async fn repair_while_leading(
        self: Arc<Self>,
        mut leading: watch::Receiver<BTreeSet<ShardId>>,
    ) {
        loop {
            let shards = leading.borrow_and_update().clone();
            let repairs = async {
                let maintain = |shard| join(self.repair_forever(shard), self.trim_forever(shard));
                join_all(shards.into_iter().map(maintain)).await;
                std::future::pending().await
            };
            tokio::select! {
                () = repairs => {}
                Ok(()) = leading.changed() => {}
            }
        }
    }

    async fn repair_forever(&self, shard: ShardId) {
        let mut state = RepairState::default();
        let mut problem = self.cluster.network.problems().after(Duration::ZERO);
        loop {
            sleep(self.cluster.tuning.repair_delay() / 3).await;
            problem.track("looking for packs to repair", &self.repair(shard, &mut state).await);
        }
    }

    async fn repair(&self, shard: ShardId, state: &mut RepairState) -> Result<()> {
        let up = self.cluster.catalog.keepers().await?;
        let live_nodes = LiveNodes::of(&up);
        state.idle_rounds += 1;
        if live_nodes == state.live_nodes
            && state.short_since.is_empty()
            && state.idle_rounds < IDLE_ROUNDS
        {
            return Ok(());
        }
        let mut short = self.cluster.catalog.under_replicated(shard, &live_nodes).await?;
        let counted = |it: &MisreplicatedPack| {
            it.location.holders.iter().filter(|it| live_nodes.counts(it)).count()
        };
        if short.iter().any(|short_pack| counted(short_pack) == 0) {
            // A pack with no counted copy can be repaired only from a node that is draining or has
            // given up its budget. Otherwise it must wait for a holder to return.
            let sources = LiveNodes::readable(&self.cluster.catalog.sources().await?);
            short.retain(|it| it.location.holders.iter().any(|holder| sources.counts(holder)));
        }
        let now = Instant::now();
        let since = |pack| (pack, state.short_since.get(&pack).copied().unwrap_or(now));
        let short_since: BTreeMap<_, _> = short.iter().map(|it| since(it.location.pack)).collect();
        let delay = self.cluster.tuning.repair_delay();
        short.retain(|it| {
            short_since.get(&it.location.pack).is_some_and(|&since| now - since >= delay)
        });
        sort_for_repair(&mut short, counted);
        *state = RepairState { live_nodes: live_nodes.clone(), short_since, idle_rounds: 0 };

        if short.is_empty() {
            return Ok(());
        }

        let roster = self.cluster.catalog.full_roster().await?;
        let readable =
            LiveNodes::readable(roster.iter().filter(|it| it.is_up()).map(|it| &it.info));
        let pass = &Pass {
            live_nodes: &live_nodes,
            readable,
            up: &up,
            roster: &roster,
            roomiest: OnceCell::new(),
            senders: Links::default(),
            receivers: Links::default(),
            copies: Semaphore::new(COPIES_AT_ONCE),
            ends_at: Instant::now() + MAX_PASS,
        };
        stream::iter(&short)
            .take_until(sleep(MAX_PASS))
            .for_each_concurrent(PACKS_AT_ONCE, |it| self.add_copy(it, pass).map(drop))
            .await;
        Ok(())
    }

    /// Tries a few targets at each distance, so that no number of far ones that refuse can keep the
    /// pack from a near one. Once one has refused, those with the most room go first.
    async fn add_copy(&self, short_pack: &MisreplicatedPack, pass: &Pass<'_>) -> Option<()> {
        let MisreplicatedPack { location, size_bytes, .. } = short_pack;
        let sources = location.holders.iter().filter(|it| pass.readable.counts(it));
        let sources = Vec::from_iter(sources.map(|it| it.node.id));
        let sender = pass.senders.take_turn(sources.into_iter(), *size_bytes).await;
        let request = Replicate { pack: location.pack, source: sender.as_ref().map(|it| it.0) };
        let _copy = pass.copies.acquire().await;
        (Instant::now() < pass.ends_at).then_some(())?;
        let mut targets = targets(short_pack, pass.live_nodes, pass.up);
        let copy_to = async |target: &NodeInfo| {
            let _turn = pass.receivers.take_turn(once(target.node.id), *size_bytes).await;
            Instant::now() < pass.ends_at && self.copy_to(target, &request).await
        };
        let ((best, _), rest) = targets.split_first_mut()?;
        if copy_to(best).await {
            return Some(());
        }
        let find_room = || self.cluster.find_room(pass.roster);
        if rest.len() > TARGETS_TRIED
            && let Some(roomiest) = pass.roomiest.get_or_init(find_room).await
        {
            rest.sort_by_key(|&(info, nearness)| (nearness, !roomiest.contains(&info.node.id)));
        }
        let tried = rest.chunk_by(|a, b| a.1 == b.1).flat_map(|it| it.iter().take(TARGETS_TRIED));
        for (target, _) in Vec::from_iter(tried) {
            if copy_to(target).await {
                return Some(());
            }
        }
        None
    }

    async fn copy_to(&self, target: &NodeInfo, request: &Replicate) -> bool {
        let pack = request.pack;
        match self.cluster.call(target.node.address, request).await {
            Ok(Ok(())) => return true,
            failure => tracing::debug!(%pack, target = target.name, ?failure, "could not copy"),
        }
        false
    }
}

/// Writers take turns, so that one user's packs cannot keep another's waiting. Within a turn and
/// among one writer's packs, those with the fewest copies go first. Ties are shuffled, so that packs
/// that keep failing do not block the rest.
fn sort_for_repair(short: &mut [MisreplicatedPack], counted: impl Fn(&MisreplicatedPack) -> usize) {
    short.sort_by_cached_key(|it| (counted(it), rand::random::<u32>()));
    let mut turns = BTreeMap::<_, usize>::new();
    short.sort_by_cached_key(|it| {
        *turns.entry(it.writer.clone()).and_modify(|it| *it += 1).or_default()
    });
}

/// The nodes on which a new copy would help, best first. Those furthest from the other copies come
/// first, and among them former holders, which may still have the pack.
fn targets<'a>(
    short_pack: &MisreplicatedPack,
    live_nodes: &LiveNodes,
    up: &'a [NodeInfo],
) -> Vec<(&'a NodeInfo, Nearness)> {
    let holders = &short_pack.location.holders;
    let is = |info: &NodeInfo, holder: &Holder| holder.node.id == info.node.id;
    let counts = |info: &NodeInfo| holders.iter().any(|it| is(info, it) && live_nodes.counts(it));
    let kept = Vec::from_iter(up.iter().filter(|info| counts(info)));
    let used = Vec::from_iter(kept.iter().map(|info| info.site()));
    let has_enough_nodes = used.len() >= usize::from(short_pack.copies);
    // Packs that share two holders get the same third, so that repair makes few new groups.
    let group = match kept[..] {
        [a, b] => PackId(std::array::from_fn(|at| [a, b][at / 8].node.id.0[at % 8])),
        _ => short_pack.location.pack,
    };
    let mut targets = ranked(group, up);
    let crowding = |info: &NodeInfo| info.site().crowding(&used);
    let machines = BTreeSet::from_iter(used.iter().map(|it| it.machine)).len();
    let widens = |info: &NodeInfo| match crowding(info) {
        (0, _) => true,
        (_, on_machine) => on_machine == 0 && machines < usize::from(short_pack.copies),
    };
    targets.retain(|info| !(counts(info) || has_enough_nodes && !widens(info)));
    targets.sort_by_cached_key(|info| (crowding(info), !holders.iter().any(|it| is(info, it))));
    let nearness = |info| {
        let (in_rack, on_machine) = crowding(info);
        Nearness { shares_the_only_rack: in_rack == used.len(), shares_a_machine: on_machine > 0 }
    };
    let mut targets = Vec::from_iter(targets.into_iter().map(|info| (info, nearness(info))));
    // Only a few targets are tried in each round. The rest are shuffled, so that the same ones are
    // not tried every time.
    if let [_best, rest @ ..] = &mut targets[..] {
        rest.sort_by_cached_key(|&(_, nearness)| (nearness, rand::random::<u32>()));
    }
    targets
}

#[cfg(test)]
mod tests {
    use kiln_catalog::Location;

    use super::*;

    #[test]
    fn one_user_s_shorter_packs_do_not_all_go_before_another_s() {
        let pack = |writer: &str, copies| MisreplicatedPack {
            location: Location { pack: PackId(rand::random()), holders: Vec::new() },
            copies,
            size_bytes: 0,
            writer: Some(writer.into()),
        };
        let mut short = vec![pack("mallory", 1); 100];
        short.extend([pack("alice", 3), pack("alice", 2)]);
        sort_for_repair(&mut short, |it| it.copies.into());
        assert_eq!(Vec::from_iter(short[..5].iter().map(|it| it.copies)), [1, 2, 1, 3, 1]);
    }
}
