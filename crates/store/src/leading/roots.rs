//! Reads what the cluster stores, and which objects its jobs and pins refer to.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use futures::future::{try_join, try_join_all};
use kiln_catalog::{PackSummary, UserPin};
use kiln_format::Link;
use kiln_objects::{Result, cluster::CatalogClient};
use kiln_protocol::{LiveObjectsPage, LostJobs};
use kiln_types::{FIRST_OPERATOR, Handle, Home, Object, PackId, RootTags};
use parking_lot::Mutex;

use super::payer::{ChargeReason, NOBODY, Payer};

/// The summaries are boxed, because up to half of a hash table's places are empty.
pub(super) type Packs = HashMap<PackId, Box<PackSummary>>;

/// What jobs and pins refer to, as their shards gave it.
#[derive(Default)]
pub(super) struct Referrers {
    pins: Vec<UserPin>,
    needed: Vec<(Payer, Vec<Object>)>,
    spare: Vec<Object>,
    shares_bytes: HashMap<Arc<str>, u64>,
    lost: Vec<LostJobs>,
    /// The packs that have the roots of reusable results, for each user.
    pub reusable: Vec<(Arc<str>, Vec<PackId>)>,
}

/// The roots of the objects that are referred to.
#[derive(Default)]
pub(super) struct Roots {
    /// Those that must be kept, in order of payer.
    pub needed: Vec<(Payer, Vec<Link>)>,
    /// Those that are kept only while there is room, and that nobody pays for.
    pub spare: Vec<Link>,
    /// What each user pays for the segments of finished jobs that they share with others.
    pub shares_bytes: HashMap<Arc<str>, u64>,
    /// The sum of the shared bytes of each user's pins, if that is not zero.
    pub borrowed_bytes: HashMap<Arc<str>, u64>,
    /// The packs that unreadable jobs may need. Which of their records is not known.
    pub maybe_needed: Vec<PackId>,
    /// The same, for those jobs' arguments and inner results.
    pub maybe_spare: Vec<PackId>,
    /// The first shard's unreadable jobs, without their tags.
    pub lost: Option<LostJobs>,
}

/// Reads every pack from the catalog. Call this after reading the referrers, so that every pack
/// that a job was seen to refer to is included, with its references.
pub(super) async fn scan_packs(catalog: &CatalogClient) -> Result<Packs> {
    let packs = Mutex::new(Packs::new());
    let take = |page: Vec<PackSummary>| {
        packs.lock().extend(page.into_iter().map(|it| (it.location.pack, Box::new(it))));
    };
    try_join_all(catalog.shards().map(|shard| catalog.scan(shard, take))).await?;
    Ok(packs.into_inner())
}

impl Referrers {
    /// Adds what each shard says now.
    pub async fn read(&mut self, catalog: &CatalogClient) -> Result<()> {
        let this = Mutex::new(self);
        let take = |page| this.lock().add_page(page);
        let read = |shard| try_join(catalog.user_pins(shard), catalog.live_objects(shard, take));
        for (pins, ()) in try_join_all(catalog.shards().map(read)).await? {
            this.lock().pins.extend(pins);
        }
        Ok(())
    }

    fn add_page(&mut self, mut page: LiveObjectsPage) {
        // Most of an object's memory is its hint's list of holders, which is not needed here.
        let needed = page.objects.iter_mut().flat_map(|(_, objects)| objects);
        for object in needed.chain(&mut page.spare) {
            if let Home::Pack { holders, .. } = &mut object.home {
                *holders = Vec::new();
            }
        }
        for (owner, objects) in page.objects {
            let reason = if owner.is_live { ChargeReason::Running } else { ChargeReason::Finished };
            self.needed.push((Payer { reason, user: owner.user }, objects));
        }
        let nobody = Payer { reason: ChargeReason::Finished, user: NOBODY.into() };
        self.needed.push((nobody, page.shared));
        for (user, size_bytes) in page.shares_bytes {
            *self.shares_bytes.entry(user).or_default() += size_bytes;
        }
        self.spare.extend(page.spare);
        self.reusable.extend(page.reusable);
        self.lost.extend(page.lost);
    }

    /// Turns the referenced objects into roots, looking up the packs of those that came without a
    /// hint.
    ///
    /// Only one named copy of each object is needed and paid for, since anyone can store further
    /// copies.
    pub fn resolve(mut self, packs: &Packs) -> Roots {
        let mut borrowed_bytes = HashMap::<_, u64>::new();
        for pin in self.pins {
            let user: Arc<str> = pin.user.as_deref().unwrap_or(FIRST_OPERATOR).into();
            if pin.shared_bytes > 0 {
                *borrowed_bytes.entry(user.clone()).or_default() += pin.shared_bytes;
            }
            self.needed
                .push((Payer { reason: ChargeReason::Pinned, user }, pinned_copies(&pin, packs)));
            self.spare.push(pin.handle.into());
        }
        let objects = self.needed.iter().flat_map(|(_, objects)| objects).chain(&self.spare);
        let named = named(packs, objects.filter(|it| it.home == Home::Unknown).map(|it| it.handle));
        let copies = |Object { handle, home }: &Object| match home {
            Home::Pack { pack, .. } => vec![Link::root(*handle, *pack)],
            Home::Unknown => named[handle].iter().map(|&pack| Link::root(*handle, pack)).collect(),
            Home::Inline(_) => Vec::new(),
        };
        let mut roots =
            Roots { shares_bytes: self.shares_bytes, borrowed_bytes, ..Roots::default() };
        roots.maybe_needed = tagged(packs, self.lost.iter().flat_map(|it| &it.needed));
        roots.maybe_spare = tagged(packs, self.lost.iter().flat_map(|it| &it.spare));
        roots.lost = self.lost.iter().map(|it| it.shard).min().map(|shard| {
            let counts = self.lost.iter().filter(|it| it.shard == shard).map(|it| it.job_count);
            LostJobs { shard, job_count: counts.sum(), needed: Vec::new(), spare: Vec::new() }
        });
        roots.spare.extend(self.spare.iter().flat_map(copies));
        self.needed.sort_by(|a, b| a.0.cmp(&b.0));
        for (payer, objects) in self.needed {
            let mut needed = Vec::new();
            for mut copies in objects.iter().map(copies) {
                needed.extend(copies.pop());
                roots.spare.extend(copies);
            }
            roots.needed.push((payer, needed));
        }
        roots
    }
}

/// The packs that have any of these tags, or a name that has.
fn tagged<'a>(packs: &Packs, lists: impl Iterator<Item = &'a RootTags>) -> Vec<PackId> {
    let mut tags = HashSet::<u32>::new();
    for list in lists {
        match list {
            RootTags::Listed(listed) => tags.extend(listed),
            RootTags::Any => return packs.keys().copied().collect(),
        }
    }
    if tags.is_empty() {
        return Vec::new();
    }
    let is_tagged = |id: &[u8]| tags.contains(&RootTags::tag(id));
    let tagged = packs.iter().filter(|(pack, summary)| {
        let mut names = summary.names.iter().chain(&summary.superseded);
        is_tagged(&pack.0) || names.any(|name| is_tagged(&name.hash))
    });
    tagged.map(|(&pack, _)| pack).collect()
}

/// The copies that a pin needs: the one that was pinned and, if that no longer has the object's
/// name, one that does.
fn pinned_copies(&UserPin { handle, pack, .. }: &UserPin, packs: &Packs) -> Vec<Object> {
    let is_named = pack.and_then(|it| packs.get(&it)).is_some_and(|it| it.names.contains(&handle));
    let hinted = pack.map(|pack| Home::Pack { pack, holders: Vec::new() });
    let homes = hinted.into_iter().chain((!is_named).then_some(Home::Unknown));
    homes.map(|home| Object { handle, home }).collect()
}

/// The packs that each of `handles` leads to, in order. Superseded copies count only as a last resort.
fn named(packs: &Packs, handles: impl Iterator<Item = Handle>) -> HashMap<Handle, Vec<PackId>> {
    let mut found: HashMap<_, [Vec<_>; 2]> = handles.map(|it| (it, Default::default())).collect();
    for (&pack, summary) in packs {
        for (rank, names) in [&summary.names, &summary.superseded].into_iter().enumerate() {
            for name in names {
                if let Some(homes) = found.get_mut(name) {
                    homes[rank].push(pack);
                }
            }
        }
    }
    let best = |(handle, [current, superseded]): (_, [Vec<_>; 2])| {
        let mut homes = if current.is_empty() { superseded } else { current };
        homes.sort_unstable();
        (handle, homes)
    };
    found.into_iter().map(best).collect()
}
