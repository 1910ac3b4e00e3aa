//! Finds an object by its handle.
//!
//! It may have been stored several times, and each copy has links of its own. One may have lost a part
//! while another is whole, so where there is a choice, a node is asked to make it.

use std::{future::pending, time::Duration};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::try_join_all,
    stream::{self, FuturesUnordered},
};
use kiln_catalog::{PackPart, Query};
use kiln_types::{Handle, PackId};
use tokio::time::{Instant, sleep, timeout};

use super::Cluster;
use crate::{
    StoreError,
    error::Result,
    wire::{FindWholeCopy, MAX_COMPARED_COPIES},
};

const MAX_LOOKUPS: usize = 8;
/// Once a copy has been found, the other shards have this long to answer before it is checked.
const CHECK_AFTER: Duration = Duration::from_millis(100);
/// They have this long unless it is whole.
const STRAGGLER_WAIT: Duration = Duration::from_secs(3);
const NODES_ASKED: usize = 4;
const HEDGE_AFTER: Duration = Duration::from_millis(250);

impl Cluster {
    /// The packs that any shard gives for `query`.
    pub async fn search(&self, query: Query) -> Result<Vec<PackId>> {
        let found = self.catalog.search(query).try_concat().await?;
        Ok(found.iter().map(|location| self.learn_location(location)).collect())
    }

    /// The packs that the catalog says have the object's root, best last.
    pub async fn named(&self, handle: Handle) -> Result<Vec<PackId>> {
        let searches = [Query::Superseded(handle), Query::Named(handle)].map(|it| self.search(it));
        Ok(try_join_all(searches).await?.concat())
    }

    /// A pack that has the object's root, if that is known, and has been held since the latest epoch
    /// opened.
    pub fn held_root(&self, handle: Handle) -> Option<PackId> {
        let &mut (pack, epoch, until) = self.locations.roots.lock().get(&handle)?;
        let is_held = Instant::now() < until && epoch == self.epoch();
        (is_held && self.holders(pack).iter().any(|it| self.is_up(it))).then_some(pack)
    }

    /// Finds a pack that has the object's root, and holds it at `user`'s expense. A copy that cannot
    /// be read whole is only a last resort.
    pub async fn hold_root(&self, user: Option<&str>, handle: Handle) -> Result<Option<PackId>> {
        // A shard lists only a few copies. If those all go before they can be held, it may have more.
        for _ in 0..MAX_LOOKUPS {
            let mut packs = self.copies_of(handle).await?;
            if packs.is_empty() {
                return Ok(None);
            } else if packs.len() > 1 {
                let whole = self.find_whole_copy(handle, &packs).await;
                packs.sort_by_key(|&it| Some(it) != whole);
            }
            for pack in packs {
                if self.hold_name(user, handle, pack).await? {
                    return Ok(Some(pack));
                }
            }
        }
        Err(StoreError::Unavailable(format!("copies of {handle} are being collected")))
    }

    /// The packs that have the object's root, likeliest first. It does without a shard that does not
    /// answer only if another has a copy in reach.
    async fn copies_of(&self, handle: Handle) -> Result<Vec<PackId>> {
        let ask =
            |query, is_superseded| self.catalog.search(query).map_ok(move |it| (it, is_superseded));
        let mut answers =
            stream::select(ask(Query::Named(handle), false), ask(Query::Superseded(handle), true));
        let until_whole = |pack| async move {
            sleep(CHECK_AFTER).await;
            if self.find_whole_copy(handle, &[pack]).await.is_none() {
                pending().await
            }
        };
        let (mut copies, mut outcome, mut enough) = (Vec::new(), Ok(()), FuturesUnordered::new());
        loop {
            let (locations, is_superseded) = tokio::select! {
                answer = answers.next() => match answer {
                    Some(Ok(answer)) => answer,
                    Some(Err(error)) => { outcome = Err(error); continue }
                    None => break,
                },
                Some(_) = enough.next() => break,
            };
            for location in locations {
                let pack = self.learn_location(&location);
                let is_away = !location.holders.iter().any(|it| self.is_up(&it.node));
                copies.push((is_away, is_superseded, pack));
                if !is_away && !is_superseded && enough.is_empty() {
                    enough.push(timeout(STRAGGLER_WAIT, until_whole(pack)).boxed());
                }
            }
        }
        copies.sort_by_key(|&(is_away, is_superseded, _)| (is_away, is_superseded));
        if copies.first().is_none_or(|&(is_away, ..)| is_away) {
            outcome?;
        }
        Ok(copies.into_iter().map(|(.., pack)| pack).collect())
    }

    /// The first of `packs` under which all of the object can be read, if one of their holders can tell.
    async fn find_whole_copy(&self, handle: Handle, packs: &[PackId]) -> Option<PackId> {
        let mut nodes = Vec::new();
        for holder in packs.iter().flat_map(|&pack| self.holders(pack)) {
            nodes.extend((!nodes.contains(&holder.address)).then_some(holder.address));
        }
        nodes.sort_by_cached_key(|&node| self.is_suspect(node));
        let packs = packs.iter().copied().take(MAX_COMPARED_COPIES).collect();
        let request = &FindWholeCopy { handle, packs };
        let ask = |(turn, node)| async move {
            sleep(HEDGE_AFTER * turn).await;
            self.call(node, request).await
        };
        let mut replies = FuturesUnordered::from_iter((0..).zip(nodes).take(NODES_ASKED).map(ask));
        let first = async {
            loop {
                if let Ok(whole) = replies.next().await? {
                    return whole;
                }
            }
        };
        timeout(self.tuning.patience() / 2, first).await.ok()?
    }

    /// Returns false if the pack no longer has that name.
    async fn hold_name(&self, user: Option<&str>, handle: Handle, pack: PackId) -> Result<bool> {
        let (epoch, asked) = (self.epoch(), Instant::now());
        let held = self.catalog.hold_parts(user, vec![(pack, PackPart::Name(handle))]).await?;
        if held.missing.is_empty() {
            let until = asked + (held.valid.unwrap_or_default() / 4).min(Duration::from_secs(60));
            self.locations.roots.lock().insert(handle, (pack, epoch, until));
        }
        Ok(held.missing.is_empty())
    }
}
