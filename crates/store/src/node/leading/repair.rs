//! A shard's leader has new copies made of that shard's packs that are short of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{
    StreamExt,
    future::{join, join_all},
    stream,
};
use kiln_catalog::{Census, Holder, Shortfall};
use kiln_types::{NodeInfo, PackId, ShardId};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{cluster::ranked, error::Result, node::Node, wire::Adopt};

/// For each shard. This is what keeps repair from starving builds.
const COPIES_AT_ONCE: usize = 8;
/// Someone is waiting for a drain, and most packs are so small that round trips are all they cost.
const COPIES_AT_ONCE_IN_A_DRAIN: usize = 32;
const TARGETS_TRIED: usize = 4;

/// After this a pass looks at the roster again, so that it does not work from a stale one.
const MAX_PASS: Duration = Duration::from_secs(20);

/// While the roster is steady and nothing is short, the catalog is searched once in this many turns.
const QUIET_TURNS: u32 = 8;

/// What one shard's repair remembers from turn to turn.
#[derive(Default)]
struct Watch {
    census: Census,
    short_since: BTreeMap<PackId, Instant>,
    quiet_turns: u32,
}

impl Node {
    pub(in crate::node) async fn repair_while_leading(
        self: Arc<Self>,
        mut leading: watch::Receiver<BTreeSet<ShardId>>,
    ) {
        loop {
            let shards = leading.borrow_and_update().clone();
            let repairs = async {
                let tend = |shard| join(self.repair_forever(shard), self.trim_forever(shard));
                join_all(shards.into_iter().map(tend)).await;
                std::future::pending().await
            };
            tokio::select! {
                () = repairs => {}
                Ok(()) = leading.changed() => {}
            }
        }
    }

    async fn repair_forever(&self, shard: ShardId) {
        let mut watch = Watch::default();
        loop {
            sleep(self.cluster.tuning.repair_delay() / 3).await;
            if let Err(error) = self.repair(shard, &mut watch).await {
                tracing::debug!(%shard, %error, "could not look for packs to repair");
            }
        }
    }

    async fn repair(&self, shard: ShardId, watch: &mut Watch) -> Result<()> {
        let up = self.cluster.catalog.nodes_up().await?;
        let census = Census::of(&up);
        watch.quiet_turns += 1;
        if census == watch.census && watch.short_since.is_empty() && watch.quiet_turns < QUIET_TURNS
        {
            return Ok(());
        }
        let mut short = self.cluster.catalog.shortfalls(shard, &census).await?;
        let counted =
            |it: &Shortfall| it.location.holders.iter().filter(|it| census.counts(it)).count();
        if short.iter().any(|shortfall| counted(shortfall) == 0) {
            // Unless a draining node has it, there is nothing to do but wait for a holder's return.
            let sources = Census::of(&self.cluster.catalog.sources().await?);
            short.retain(|it| it.location.holders.iter().any(|holder| sources.counts(holder)));
        }
        let now = Instant::now();
        let since = |pack| (pack, watch.short_since.get(&pack).copied().unwrap_or(now));
        let short_since: BTreeMap<_, _> = short.iter().map(|it| since(it.location.pack)).collect();
        let delay = self.cluster.tuning.repair_delay();
        short.retain(|it| {
            short_since.get(&it.location.pack).is_some_and(|&since| now - since >= delay)
        });
        // The most endangered go first, and those that keep failing do not always lead.
        short.sort_by_cached_key(|it| (counted(it), rand::random::<u32>()));
        *watch = Watch { census: census.clone(), short_since, quiet_turns: 0 };

        let is_drain = !short.is_empty() && self.cluster.catalog.sources().await?.len() > up.len();
        let at_once = if is_drain { COPIES_AT_ONCE_IN_A_DRAIN } else { COPIES_AT_ONCE };
        let due = stream::iter(&short).take_until(sleep(MAX_PASS));
        due.for_each_concurrent(at_once, |it| self.add_copy(it, &census, &up)).await;
        Ok(())
    }

    async fn add_copy(&self, shortfall: &Shortfall, census: &Census, up: &[NodeInfo]) {
        let pack = shortfall.location.pack;
        for target in targets(shortfall, census, up).into_iter().take(TARGETS_TRIED) {
            match self.cluster.call(target.node.address, &Adopt(pack)).await {
                Ok(Ok(())) => return,
                failure => tracing::debug!(%pack, target = target.name, ?failure, "could not copy"),
            }
        }
    }
}

/// Nodes whose copy would help, best first: on a new machine, and then former holders, which may
/// have it still.
fn targets<'a>(shortfall: &Shortfall, census: &Census, up: &'a [NodeInfo]) -> Vec<&'a NodeInfo> {
    let holders = &shortfall.location.holders;
    let is = |info: &NodeInfo, holder: &Holder| holder.node.id == info.node.id;
    let counts = |info: &NodeInfo| holders.iter().any(|it| is(info, it) && census.counts(it));
    let used: Vec<_> = up.iter().filter(|info| counts(info)).map(|info| &info.machine).collect();
    let has_enough_nodes = used.len() >= usize::from(shortfall.copies);
    let mut targets = ranked(shortfall.location.pack, up);
    targets.retain(|info| !(counts(info) || has_enough_nodes && used.contains(&&info.machine)));
    targets.sort_by_key(|info| {
        (used.contains(&&info.machine), !holders.iter().any(|it| is(info, it)))
    });
    // Only a few are tried each turn, so those that are full must not always be the same few.
    if let [_best, rest @ ..] = &mut targets[..] {
        rest.sort_by_cached_key(|info| (used.contains(&&info.machine), rand::random::<u32>()));
    }
    targets
}
