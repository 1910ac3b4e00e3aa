//! Finds what a scan lacks if some shards' catalogs have gone back, as a forced recovery can make them.

use std::collections::BTreeSet;

use kiln_format::Link;
use kiln_types::{PackId, ShardId};

use crate::{
    BATCH_PACKS, Result, Scan,
    packs::{PackSet, names},
    payer::{ChargeReason, NOBODY},
    scan::Root,
    tables::List,
};

/// Pinned objects and finished jobs' outputs that may have lost their names, or some of their packs.
pub struct Doubted(List<Root>);

impl Doubted {
    /// It is empty at the end.
    pub fn next_batch(&mut self) -> Result<Vec<Link>> {
        Ok(self.0.pop_many(BATCH_PACKS)?.iter().map(|it| Link::root(it.handle, it.id)).collect())
    }
}

impl Scan {
    /// The packs of the `forced` shards that are to be kept, but are not listed. Nothing is known of
    /// what those refer to. It is `None` if they are too many to give.
    pub fn unlisted(&self, forced: &BTreeSet<ShardId>) -> Result<Option<Vec<PackId>>> {
        let (mut seen, mut unlisted) = (self.packs.empty_set(), BTreeSet::new());
        let spare = self.spare.iter().filter(|it| !matches!(it, Ok(Root { number: None, .. })));
        for root in self.needed.iter().map(|it| Ok(it?.1)).chain(spare) {
            self.find_unlisted(root?, forced, &mut seen, &mut unlisted)?;
        }
        Ok((unlisted.len() < BATCH_PACKS).then(|| unlisted.into_iter().collect()))
    }

    /// Of several objects that lead to the same unlisted pack, it may give only one.
    pub fn doubted(&self, forced: &BTreeSet<ShardId>) -> Result<Doubted> {
        let (mut seen, mut doubted) = (self.packs.empty_set(), List::new(&self.packs.memory));
        for needed in self.needed.iter() {
            let (payer, root) = needed?;
            if payer.reason > ChargeReason::Finished || *payer.user == *NOBODY {
                continue;
            }
            let mut unlisted = BTreeSet::new();
            self.find_unlisted(root, forced, &mut seen, &mut unlisted)?;
            let lacks_name = match root.number.filter(|_| self.is_in(forced, root.id)) {
                Some(pack) => !names(&self.packs.summary(pack)?).any(|it| it == root.handle),
                None => false,
            };
            if lacks_name || !unlisted.is_empty() {
                doubted.push(root)?;
            }
        }
        Ok(Doubted(doubted))
    }

    fn is_in(&self, shards: &BTreeSet<ShardId>, pack: PackId) -> bool {
        shards.contains(&ShardId(self.packs.shard_of(pack) as u16))
    }

    /// Adds up to a batch of those that `root` leads to, other than through packs that have been `seen`.
    fn find_unlisted(
        &self,
        root: Root,
        forced: &BTreeSet<ShardId>,
        seen: &mut PackSet,
        unlisted: &mut BTreeSet<PackId>,
    ) -> Result<()> {
        let mut add = |pack| {
            if unlisted.len() < BATCH_PACKS && self.is_in(forced, pack) {
                unlisted.insert(pack);
            }
        };
        let (packs, Some(start)) = (&self.packs, root.number) else {
            add(root.id);
            return Ok(());
        };
        packs.walker().walk(start, |pack| {
            if seen.set(pack, true)? {
                return Ok(false);
            }
            let row = packs.rows.get(pack)?;
            if packs.refs_of(row).count() < row.ref_places().len() {
                for other in packs.summary(pack)?.refs {
                    if packs.find(other)?.is_none() {
                        add(other);
                    }
                }
            }
            Ok(true)
        })
    }
}
