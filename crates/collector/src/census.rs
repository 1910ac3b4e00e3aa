//! Takes in what the cluster stores, and which objects its jobs and pins refer to.

use std::{collections::BTreeMap, sync::Arc};

use indexmap::IndexMap;
use kiln_catalog::{PackSummary, UserPin};
use kiln_protocol::{LiveObjectsPage, LostJobs};
use kiln_types::{FIRST_OPERATOR, Handle, Home, Object, PackId, RootTags, ShardId};

use crate::{
    Memory, Result, Scan,
    packs::{Number, PackSet, Packs, names},
    payer::{ChargeReason, NOBODY, Payer},
    scan::{Reusable, Root, Roots},
    tables::{List, MultiMap, fixed_struct},
};

/// The pages of every shard's jobs, pins and packs.
///
/// Add the packs after the jobs and pins, so that every pack that one of those was seen to refer to
/// is included, with its references. Jobs and pins may be added any number of times.
pub struct Census {
    packs: Packs,
    references: List<Reference>,
    /// How many of those must be looked up by name.
    lookup_count: usize,
    /// Each with the most roots that it may need.
    payers: IndexMap<Payer, usize>,
    shares_bytes: BTreeMap<Arc<str>, u64>,
    borrowed_bytes: BTreeMap<Arc<str>, u64>,
    reusable: Reusable,
    lost: BTreeMap<ShardId, LostJobs>,
    needed_tags: Tags,
    spare_tags: Tags,
}

/// An object that a job or a pin refers to.
#[derive(Clone, Copy)]
struct Reference {
    handle: Handle,
    hint: Option<PackId>,
    /// An index into `payers`. Without one, it is spare.
    payer: Option<u32>,
    is_pin: bool,
}

fixed_struct!(Reference { handle: Handle, hint: Option<PackId>, payer: Option<u32>, is_pin: bool });

/// A pack that has an object's name.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct NamedCopy {
    /// Superseded copies count only as a last resort.
    is_current: bool,
    id: PackId,
    number: Number,
}

fixed_struct!(NamedCopy { is_current: bool, id: PackId, number: Number });

/// All that is known of what unreadable jobs refer to. `None` is that it may be anything.
struct Tags(Option<List<u32>>);

impl Census {
    /// One that has taken in nothing.
    pub fn new(memory: &Memory, shard_count: u16) -> Self {
        Self {
            packs: Packs::new(memory, shard_count),
            references: List::new(memory),
            lookup_count: 0,
            payers: IndexMap::new(),
            shares_bytes: BTreeMap::new(),
            borrowed_bytes: BTreeMap::new(),
            reusable: Reusable::new(memory),
            lost: BTreeMap::new(),
            needed_tags: Tags(Some(List::new(memory))),
            spare_tags: Tags(Some(List::new(memory))),
        }
    }

    /// Each shard's packs must come in order of id.
    pub fn add_packs(&mut self, page: &[PackSummary]) -> Result<()> {
        page.iter().try_for_each(|summary| self.packs.add(summary))
    }

    /// Takes in a page of pins.
    pub fn add_pins(&mut self, page: Vec<UserPin>) -> Result<()> {
        for UserPin { handle, user, pack, shared_bytes } in page {
            let user: Arc<str> = user.as_deref().unwrap_or(FIRST_OPERATOR).into();
            if shared_bytes > 0 {
                *self.borrowed_bytes.entry(user.clone()).or_default() += shared_bytes;
            }
            let payer = Some(self.allow_for(Payer { reason: ChargeReason::Pinned, user }, 2));
            self.add(Reference { handle, hint: pack, payer, is_pin: true })?;
        }
        Ok(())
    }

    /// Takes in a page of what jobs refer to.
    pub fn add_jobs(&mut self, page: LiveObjectsPage) -> Result<()> {
        for (owner, objects) in page.objects {
            let reason = if owner.is_live { ChargeReason::Running } else { ChargeReason::Finished };
            self.add_objects(Some(Payer { reason, user: owner.user }), objects)?;
        }
        for (user, objects) in page.leftovers {
            self.add_objects(Some(Payer { reason: ChargeReason::Leftover, user }), objects)?;
        }
        let nobody = Payer { reason: ChargeReason::Finished, user: NOBODY.into() };
        self.add_objects(Some(nobody), page.shared)?;
        self.add_objects(None, page.spare)?;
        for (user, size_bytes) in page.shares_bytes {
            *self.shares_bytes.entry(user).or_default() += size_bytes;
        }
        for (user, packs) in page.reusable {
            self.reusable.add(user, packs)?;
        }
        if let Some(mut lost) = page.lost {
            self.needed_tags.add(std::mem::take(&mut lost.needed))?;
            self.spare_tags.add(std::mem::take(&mut lost.spare))?;
            let known = self.lost.entry(lost.shard);
            known.and_modify(|it| it.job_count += lost.job_count).or_insert(lost);
        }
        Ok(())
    }

    fn add_objects(&mut self, payer: Option<Payer>, objects: Vec<Object>) -> Result<()> {
        let payer = payer.map(|payer| self.allow_for(payer, objects.len()));
        for Object { handle, home } in objects {
            let hint = match home {
                Home::Pack { pack, .. } => Some(pack),
                Home::Unknown => None,
                Home::Inline(_) => continue,
            };
            self.add(Reference { handle, hint, payer, is_pin: false })?;
        }
        Ok(())
    }

    /// Returns the payer's index.
    fn allow_for(&mut self, payer: Payer, root_count: usize) -> u32 {
        let entry = self.payers.entry(payer);
        let index = entry.index() as u32;
        *entry.or_default() += root_count;
        index
    }

    fn add(&mut self, reference: Reference) -> Result<()> {
        self.lookup_count += usize::from(reference.needs_lookup());
        self.references.push(reference)
    }

    /// Turns the references into roots, looking up the packs of those that came without a hint.
    ///
    /// Only one named copy of each object is needed and paid for, since anyone can store further
    /// copies. A pin needs the copy that was pinned and, if that no longer has the object's name,
    /// one that does.
    pub fn finish(mut self) -> Result<Scan> {
        self.packs.link()?;
        let (named, packs) = (self.find_names()?, self.packs);
        let (mut roots, mut spare) =
            (Roots::new(&packs.memory, self.payers), List::new(&packs.memory));
        for reference in self.references.iter() {
            let reference @ Reference { handle, hint, payer, .. } = reference?;
            let mut add = |payer: Option<u32>, id, number| match payer {
                Some(payer) => roots.add(payer as usize, Root { handle, id, number }),
                None => spare.push(Root { handle, id, number }),
            };
            if let Some(pack) = hint {
                add(payer, pack, packs.find(pack)?)?;
            }
            if reference.needs_lookup() {
                let needed = needed_copy(named.get(handle)?, hint)?;
                for copy in named.get(handle)? {
                    let copy = copy?;
                    add(payer.filter(|_| needed == Some(copy)), copy.id, Some(copy.number))?;
                }
            }
        }
        Ok(Scan {
            needed: roots.sorted(),
            spare,
            maybe_needed: self.needed_tags.find(&packs)?,
            maybe_spare: self.spare_tags.find(&packs)?,
            shares_bytes: self.shares_bytes,
            borrowed_bytes: self.borrowed_bytes,
            lost: self.lost.into_values().next(),
            reusable: self.reusable,
            packs,
        })
    }

    /// The copies of each object that must be looked up. Superseded ones are listed only if it has no other.
    fn find_names(&self) -> Result<MultiMap<Handle, NamedCopy>> {
        let Self { packs, lookup_count, .. } = self;
        let mut found = MultiMap::new(&packs.memory, *lookup_count);
        if *lookup_count == 0 {
            return Ok(found);
        }
        let mut wanted = MultiMap::new(&packs.memory, *lookup_count);
        for reference in self.references.iter() {
            let reference = reference?;
            if reference.needs_lookup() {
                wanted.insert(reference.handle)?;
            }
        }
        let mut last_resorts = List::new(&packs.memory);
        for number in 0..packs.len() {
            if !packs.rows.get(number)?.has_names {
                continue;
            }
            let summary = packs.summary(number)?;
            for (place, name) in names(&summary).enumerate() {
                let (is_current, id) = (place < summary.names.len(), summary.location.pack);
                match (wanted.contains(name)?, NamedCopy { is_current, id, number }) {
                    (true, copy) if is_current => found.add(name, copy)?,
                    (true, copy) => last_resorts.push((name, copy))?,
                    (false, _) => {}
                }
            }
        }
        while let Some((name, copy)) = last_resorts.pop()? {
            let latest = found.get(name)?.next().transpose()?;
            if latest.is_none_or(|it| !it.is_current) {
                found.add(name, copy)?;
            }
        }
        Ok(found)
    }
}

impl Reference {
    fn needs_lookup(&self) -> bool {
        self.is_pin || self.hint.is_none()
    }
}

/// The one of an object's named copies that is needed, unless the hinted one will do.
fn needed_copy(
    copies: impl Iterator<Item = Result<NamedCopy>>,
    hint: Option<PackId>,
) -> Result<Option<NamedCopy>> {
    let mut best = None;
    for copy in copies {
        let copy = copy?;
        if copy.is_current && Some(copy.id) == hint {
            return Ok(None);
        }
        best = best.max(Some(copy));
    }
    Ok(best)
}

impl Tags {
    fn add(&mut self, lists: Vec<RootTags>) -> Result<()> {
        for list in lists {
            match (list, &mut self.0) {
                (RootTags::Listed(more), Some(tags)) => {
                    more.into_iter().try_for_each(|it| tags.push(it))?
                }
                _ => self.0 = None,
            }
        }
        Ok(())
    }

    /// The packs that have any of these tags, or a name that has.
    fn find(self, packs: &Packs) -> Result<PackSet> {
        let mut found = packs.empty_set();
        let Some(listed) = self.0 else {
            (0..packs.len()).try_for_each(|pack| found.set(pack, true).map(drop))?;
            return Ok(found);
        };
        let mut tags = MultiMap::new(&packs.memory, listed.len());
        listed.iter().try_for_each(|tag| tags.insert(tag?))?;
        for pack in (0..packs.len()).take_while(|_| !tags.is_empty()) {
            let summary = packs.summary(pack)?;
            let of_names = names(&summary).map(|name| RootTags::tag(&name.hash));
            for tag in of_names.chain([RootTags::tag(&summary.location.pack.0)]) {
                if tags.contains(tag)? {
                    found.set(pack, true)?;
                }
            }
        }
        Ok(found)
    }
}
