//! One reading of the cluster's packs, and of the roots that keep them. It is not a snapshot, since
//! the shards go on while they are read.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use indexmap::{IndexMap, IndexSet};
use kiln_protocol::LostJobs;
use kiln_types::{Handle, PackId};

use crate::{
    BATCH_PACKS, Garbage, Memory, Recount, Result, Shares,
    packs::{Number, PackSet, Packs, Row},
    payer::Payer,
    tables::{List, fixed_struct},
};

/// What a [`Census`](crate::Census) has found.
pub struct Scan {
    pub(crate) packs: Packs,
    /// The roots that must be kept.
    pub(crate) needed: Roots,
    /// Those that are kept only while there is room, and that nobody pays for.
    pub(crate) spare: List<Root>,
    /// The packs that unreadable jobs may need. Which of their records is not known.
    pub(crate) maybe_needed: PackSet,
    /// The same, for those jobs' arguments and inner results.
    pub(crate) maybe_spare: PackSet,
    /// What each user pays for the segments of finished jobs that they share with others.
    pub(crate) shares_bytes: BTreeMap<Arc<str>, u64>,
    /// The sum of the shared bytes of each user's pins, if that is not zero.
    pub(crate) borrowed_bytes: BTreeMap<Arc<str>, u64>,
    pub(crate) reusable: Reusable,
    /// The first shard's unreadable jobs, without their tags.
    pub lost: Option<LostJobs>,
}

/// One stored copy of an object.
#[derive(Clone, Copy)]
pub(crate) struct Root {
    pub handle: Handle,
    pub id: PackId,
    /// `None` if the catalog does not list the pack.
    pub number: Option<Number>,
}

fixed_struct!(Root { handle: Handle, id: PackId, number: Option<Number> });

/// Roots, grouped by who pays for them.
pub(crate) struct Roots {
    /// There may be unused places between the groups.
    pub places: List<Root>,
    pub groups: Vec<(Payer, Range<usize>)>,
}

impl Roots {
    /// Makes room for so many roots of each payer's.
    pub fn new(memory: &Memory, counts: IndexMap<Payer, usize>) -> Self {
        let (mut groups, mut len) = (Vec::new(), 0);
        for (payer, count) in counts {
            groups.push((payer, len..len));
            len += count;
        }
        Self { places: List::zeroed(memory, len), groups }
    }

    pub fn add(&mut self, payer: usize, root: Root) -> Result<()> {
        let group = &mut self.groups[payer].1;
        group.end += 1;
        self.places.set(group.end - 1, root).map(drop)
    }

    pub fn sorted(mut self) -> Self {
        self.groups.sort_by(|a, b| a.0.cmp(&b.0));
        self
    }

    pub fn iter(&self) -> impl Iterator<Item = Result<(&Payer, Root)>> {
        self.groups.iter().flat_map(|(payer, group)| {
            self.places.range(group.clone()).map(move |root| Ok((payer, root?)))
        })
    }
}

/// Packs that reusable results lead to, each with its result's user.
pub(crate) struct Reusable {
    users: IndexSet<Arc<str>>,
    /// Those that have the results' roots.
    roots: List<(u32, PackId)>,
    /// Those that the catalog has yet to be told of.
    unmarked: List<(u32, Number)>,
    /// The user of each that it has been told of, which its summary does not show.
    marked: List<Option<u32>>,
}

impl Reusable {
    pub fn new(memory: &Memory) -> Self {
        let (roots, unmarked, marked) = (List::new(memory), List::new(memory), List::new(memory));
        Self { users: IndexSet::new(), roots, unmarked, marked }
    }

    pub fn add(&mut self, user: Arc<str>, roots: Vec<PackId>) -> Result<()> {
        let user = self.users.insert_full(user).0 as u32;
        roots.into_iter().try_for_each(|pack| self.roots.push((user, pack)))
    }

    fn follow_roots(&mut self, packs: &Packs) -> Result<()> {
        let (mut seen, mut walker) = (packs.empty_set(), packs.walker());
        self.marked = List::zeroed(&packs.memory, packs.len());
        for root in std::mem::replace(&mut self.roots, List::new(&packs.memory)).iter() {
            let (user, root) = root?;
            let Some(root) = packs.find(root)? else { continue };
            walker.walk(root, |pack| {
                let is_new = !seen.set(pack, true)?;
                if is_new && !packs.rows.get(pack)?.is_reusable {
                    self.unmarked.push((user, pack))?;
                }
                Ok(is_new)
            })?;
        }
        Ok(())
    }

    /// For whom a pack has been marked since it was scanned.
    pub fn marked_for(&self, pack: Number) -> Result<Option<Arc<str>>> {
        let user = if self.marked.is_empty() { None } else { self.marked.get(pack)? };
        Ok(user.map(|user| self.users[user as usize].clone()))
    }
}

/// The packs that one scan's roots are in. They also survive the next collection, whose scan may
/// miss a reference that moves while it is read.
pub struct LivePacks {
    needed: List<PackId>,
    spare: List<PackId>,
}

impl Scan {
    /// The next packs to mark as part of a reusable result, by user. It is empty at the end.
    pub fn next_reusable(&mut self) -> Result<BTreeMap<Arc<str>, Vec<PackId>>> {
        let (Self { reusable, packs, .. }, mut by_user) = (self, BTreeMap::<_, Vec<_>>::new());
        if !reusable.roots.is_empty() {
            reusable.follow_roots(packs)?;
        }
        for (user, pack) in reusable.unmarked.pop_many(BATCH_PACKS)? {
            reusable.marked.set(pack, Some(user))?;
            let user = reusable.users[user as usize].clone();
            by_user.entry(user).or_default().push(packs.rows.get(pack)?.id);
        }
        Ok(by_user)
    }

    /// What the first collection needs of the scan before its own.
    pub fn live_packs(&self) -> Result<LivePacks> {
        Ok(self.find_live()?.0)
    }

    /// Works out what each user keeps, and collects nothing. `since_ms` has a reading of each shard's
    /// clock: a pack that has been held since then is in use.
    pub fn recount(&self, since_ms: &[u64], shares: Option<&Shares>) -> Result<Recount> {
        let (_, needed, _) = self.find_live()?;
        Recount::new(self, shares, &self.kept(&needed, since_ms)?)
    }

    /// Like [`Self::recount`], and also finds the garbage. `live` is what the scan before found, and
    /// becomes what this one has.
    pub fn collect(
        self,
        since_ms: &[u64],
        shares: Option<&Shares>,
        live: &mut LivePacks,
    ) -> Result<(Recount, Garbage)> {
        let (now, kept, spare) = self.find_kept(since_ms, live)?;
        *live = now;
        let recount = Recount::new(&self, shares, &kept)?;
        Ok((recount, Garbage::new(self.packs, self.reusable, kept, &spare)?))
    }

    /// Only finds the garbage, between two collections. `live` is what the last of those found.
    pub fn garbage(self, since_ms: &[u64], live: &LivePacks) -> Result<Garbage> {
        let (_, kept, spare) = self.find_kept(since_ms, live)?;
        Garbage::new(self.packs, self.reusable, kept, &spare)
    }

    /// Returns what is live now, and what is kept and what is spare by this scan or by the one `before`.
    fn find_kept(
        &self,
        since_ms: &[u64],
        before: &LivePacks,
    ) -> Result<(LivePacks, PackSet, PackSet)> {
        let (now, mut needed, mut spare) = self.find_live()?;
        for (packs, set) in [(&before.needed, &mut needed), (&before.spare, &mut spare)] {
            for pack in packs.iter() {
                self.packs.find(pack?)?.map(|pack| set.set(pack, true)).transpose()?;
            }
        }
        Ok((now, self.kept(&needed, since_ms)?, spare))
    }

    /// Also returns the listed ones among them as sets: the needed, and the spare.
    fn find_live(&self) -> Result<(LivePacks, PackSet, PackSet)> {
        let roots = self.needed.iter().map(|it| Ok(it?.1));
        let (needed, is_needed) = self.packs_of(roots, &self.maybe_needed)?;
        let (spare, is_spare) = self.packs_of(self.spare.iter(), &self.maybe_spare)?;
        Ok((LivePacks { needed, spare }, is_needed, is_spare))
    }

    /// The ids are in the scan's order, so that the next scan looks them up without jumping about.
    fn packs_of(
        &self,
        roots: impl Iterator<Item = Result<Root>>,
        others: &PackSet,
    ) -> Result<(List<PackId>, PackSet)> {
        let (mut ids, mut set) = (List::new(&self.packs.memory), self.packs.empty_set());
        for root in roots {
            match root? {
                Root { number: Some(pack), .. } => _ = set.set(pack, true)?,
                unlisted => ids.push(unlisted.id)?,
            }
        }
        for pack in 0..self.packs.len() {
            if set.get(pack)? || others.get(pack)? {
                set.set(pack, true)?;
                ids.push(self.packs.rows.get(pack)?.id)?;
            }
        }
        Ok((ids, set))
    }

    /// All that is reachable from the packs that are `needed` or have been held.
    fn kept(&self, needed: &PackSet, since_ms: &[u64]) -> Result<PackSet> {
        let (mut kept, mut walker) = (self.packs.empty_set(), self.packs.walker());
        for pack in 0..self.packs.len() {
            let Row { id, held_ms, .. } = self.packs.rows.get(pack)?;
            if Some(&held_ms) >= since_ms.get(self.packs.shard_of(id)) || needed.get(pack)? {
                walker.reach(pack, &mut kept)?;
            }
        }
        Ok(kept)
    }
}
