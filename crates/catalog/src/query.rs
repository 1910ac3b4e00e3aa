//! Answers queries. Each does a bounded amount of work, since it runs beside the shard's leases.

use std::{cmp::Reverse, collections::BTreeSet, ops::Bound};

use imbl::OrdSet;
use kiln_types::{Handle, PackId};

use crate::{Answer, Catalog, Pin, Query, Scanned, Shortfall, state::Entry};

/// The most entries that one query looks at.
const PAGE_LEN: usize = 2048;

/// The most packs that one name or hook gives.
const MAX_MATCHES: usize = 4;

impl Catalog {
    /// Answers one question.
    pub fn query(&self, query: Query) -> Answer {
        match query {
            Query::Locate(pack) => {
                let refs = self.packs.get(&pack).into_iter().flat_map(|entry| &entry.refs);
                self.locations([pack].into_iter().chain(refs.copied()))
            }
            Query::Named(handle) => self.last_held(matches(&self.names, handle)),
            Query::Superseded(handle) => self.last_held(matches(&self.superseded, handle)),
            Query::Hooked(hooks) => {
                let hooks = hooks.into_iter().take(8 * PAGE_LEN);
                let packs: BTreeSet<_> =
                    hooks.flat_map(|hook| matches(&self.hooks, hook).take(MAX_MATCHES)).collect();
                self.locations(packs.into_iter())
            }
            Query::Scan { after } => self.scan(after),
            Query::Inspect(packs) => {
                let found =
                    packs.iter().take(PAGE_LEN).filter_map(|it| self.packs.get_key_value(it));
                Answer::Scanned(found.map(|it| self.scanned(it)).collect())
            }
            Query::Pins { after } => self.pins(after),
            Query::Short { census, after } => {
                self.select(after, |entry| !census.satisfies(&entry.holders, entry.copies))
            }
            Query::Surplus { census, after } => self.select(after, |entry| {
                let counted = entry.holders.iter().filter(|holder| census.counts(holder));
                self.is_quiet(entry) && counted.count() > entry.least_copies().into()
            }),
        }
    }

    fn last_held(&self, packs: impl Iterator<Item = PackId>) -> Answer {
        let mut packs: Vec<_> = packs.take(PAGE_LEN).collect();
        packs.sort_by_key(|pack| Reverse(self.packs.get(pack).map(|it| it.held_ms)));
        self.locations(packs.into_iter().take(MAX_MATCHES))
    }

    fn locations(&self, packs: impl Iterator<Item = PackId>) -> Answer {
        let locate = |pack| Some(self.packs.get(&pack)?.location(pack));
        Answer::Locations(packs.take(PAGE_LEN).filter_map(locate).collect())
    }

    fn scan(&self, after: Option<PackId>) -> Answer {
        let mut weight = 0;
        let entries = self.packs.range(beyond(after)).take(PAGE_LEN).take_while(|(_, entry)| {
            let fits = weight < 32 * PAGE_LEN;
            weight += entry.refs.len() + entry.names.len();
            fits
        });
        Answer::Scanned(entries.map(|it| self.scanned(it)).collect())
    }

    fn pins(&self, after: Option<Handle>) -> Answer {
        let pins = self.pins.range(beyond(after)).take(PAGE_LEN).map(|(&handle, pins)| {
            let until_ms = pins.values().map(|pinned| pinned.until_ms).max().unwrap_or(0);
            let left_ms = (until_ms < u64::MAX).then(|| until_ms.saturating_sub(self.clock_ms));
            Pin { handle, left_ms, packs: pins.values().filter_map(|it| it.pack).collect() }
        });
        Answer::Pins(pins.collect())
    }

    fn select(&self, after: Option<PackId>, is_wanted: impl Fn(&Entry) -> bool) -> Answer {
        let mut next = None;
        let packs = self
            .packs
            .range(beyond(after))
            .take(PAGE_LEN)
            .inspect(|&(&pack, _)| next = Some(pack))
            .filter(|(_, entry)| is_wanted(entry))
            .map(|(&pack, entry)| Shortfall {
                location: entry.location(pack),
                copies: entry.copies,
            })
            .collect();
        Answer::Short { packs, next }
    }

    fn scanned(&self, (&pack, entry): (&PackId, &Entry)) -> Scanned {
        let Entry { digest, refs, names, held_ms, .. } = entry;
        let (superseded, names) =
            names.iter().partition(|&&handle| self.superseded.contains(&(handle, pack)));
        let location = entry.location(pack);
        Scanned {
            location,
            digest: *digest,
            refs: refs.clone(),
            names,
            superseded,
            held_ms: *held_ms,
        }
    }
}

fn beyond<K>(after: Option<K>) -> (Bound<K>, Bound<K>) {
    (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)
}

fn matches<K: Ord + Copy>(index: &OrdSet<(K, PackId)>, key: K) -> impl Iterator<Item = PackId> {
    let all = (key, PackId([0; 16]))..=(key, PackId([0xff; 16]));
    index.range(all).map(|&(_, pack)| pack)
}
