//! Answers queries. Each does a bounded amount of work, since it runs on the thread that also
//! renews leases.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

use imbl::OrdSet;
use kiln_types::{Handle, PackId};

use crate::{
    Answer, Catalog, Claim, LiveNodes, MisreplicatedPack, PackSummary, Pin, Query, ShortCounts,
    UserPin,
    accounts::COPIES,
    state::{PackEntry, Pinned},
};

/// The most entries that one query looks at.
const PAGE_LEN: usize = 2048;
/// A page of packs ends once it takes this much memory. Its last may take 1.2 MB more.
const PAGE_BYTES: usize = 512 << 10;

/// With their notes, these take about as much as a page of packs.
const PINS_PAGE_LEN: usize = 1024;

/// The most packs that one hook gives. One name gives as many, and then only those that add a holder.
const MAX_MATCHES: usize = 4;
const MAX_NAMED_COPIES: usize = 16;

/// The packs that were wanted from a page, and where the next page starts.
type Selection = (Vec<MisreplicatedPack>, Option<PackId>);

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
            Query::Hooked(hooks) => self.hooked(hooks),
            Query::Scan { after } => self.scan(after),
            Query::Inspect(packs) => self.inspect(packs),
            Query::Pins { user, after } => self.pins(user, after),
            Query::UserPins { after } => self.user_pins(after),
            Query::SharedBytes(user) => {
                let pinned_bytes = self.pins_by_user.get(&user).map_or(0, |it| it.unpaid_bytes);
                let claimed =
                    self.claims(&user).flat_map(|(_, it)| [it.shared_bytes, it.own_bytes]);
                Answer::Bytes(claimed.fold(pinned_bytes, u64::saturating_add))
            }
            Query::Claims(user) => Answer::Claims(self.claims(&user).collect()),
            Query::Version => Answer::Version(self.version),
            Query::Accounts(user) => Answer::Accounts(self.accounts.statements(user)),
            Query::Epoch => Answer::Epoch(self.latest_epoch),
            Query::IsRecountWanted => Answer::IsRecountWanted(self.accounts.is_recount_wanted()),
            Query::Allowances => Answer::Allowances(self.accounts.allowances()),
            Query::Short { live_nodes, after } => {
                let (packs, next) = self.short(&live_nodes, after);
                Answer::Short { packs, next }
            }
            Query::CountShort { live_nodes, readable, after } => {
                let (packs, next) = self.short(&live_nodes, after);
                Answer::Counts { counts: count(&packs, &live_nodes, &readable), next }
            }
            Query::Surplus { live_nodes, after } => {
                let (packs, next) = self.select(after, |entry| {
                    let counted = entry.holders.iter().filter(|holder| live_nodes.counts(holder));
                    self.holds_have_lapsed(entry) && counted.count() > entry.least_copies().into()
                });
                Answer::Short { packs, next }
            }
        }
    }

    fn claims(&self, user: &str) -> impl Iterator<Item = (u64, Claim)> {
        let claims = self.pins_by_user.get(user).into_iter().flat_map(|own| &own.claims);
        claims.map(|(&id, claimed)| (id, claimed.claim))
    }

    fn hooked(&self, hooks: Vec<u64>) -> Answer {
        let packs_with = |hook| matches(&self.hooks, hook).map(move |pack| (pack, hook));
        let hooks = hooks.into_iter().take(8 * PAGE_LEN);
        let found = BTreeMap::from_iter(hooks.flat_map(|hook| packs_with(hook).take(MAX_MATCHES)));
        let locate = |(pack, hook)| Some((hook, self.packs.get(&pack)?.location(pack)));
        Answer::Hooked(found.into_iter().take(PAGE_LEN).filter_map(locate).collect())
    }

    fn last_held(&self, packs: impl Iterator<Item = PackId>) -> Answer {
        let mut packs: Vec<_> = packs.take(PAGE_LEN).collect();
        packs.sort_by_key(|pack| Reverse(self.packs.get(pack).map(|it| it.held_ms)));
        // The latest copies may all be on the same nodes, which must not hide others when they are down.
        let (mut nodes, mut count) = (BTreeSet::new(), 0);
        packs.retain(|pack| {
            let known_count = nodes.len();
            let holders = self.packs.get(pack).into_iter().flat_map(|it| &it.holders);
            nodes.extend(holders.map(|holder| holder.node.id));
            count += 1;
            count <= MAX_MATCHES || nodes.len() > known_count
        });
        self.locations(packs.into_iter().take(MAX_NAMED_COPIES))
    }

    fn locations(&self, packs: impl Iterator<Item = PackId>) -> Answer {
        let locate = |pack| Some(self.packs.get(&pack)?.location(pack));
        Answer::Locations(packs.take(PAGE_LEN).filter_map(locate).collect())
    }

    fn scan(&self, after: Option<PackId>) -> Answer {
        page(self.packs.range(beyond(after)).map(|(&pack, entry)| {
            let (superseded, names) =
                entry.names.iter().partition(|&&handle| self.superseded.contains(&(handle, pack)));
            PackSummary { names, superseded, ..entry.summary(pack) }
        }))
    }

    fn inspect(&self, packs: Vec<PackId>) -> Answer {
        let packs: BTreeSet<_> = packs.into_iter().take(PAGE_LEN).collect();
        page(packs.into_iter().filter_map(|pack| Some(self.packs.get(&pack)?.summary(pack))))
    }

    fn pins(&self, user: Option<String>, after: Option<Handle>) -> Answer {
        let handles: Box<dyn Iterator<Item = &Handle>> = match &user {
            None => Box::new(self.pins.range(beyond(after)).map(|(handle, _)| handle)),
            Some(user) => {
                let own = self.pins_by_user.get(user).into_iter();
                Box::new(own.flat_map(|it| it.handles.range(beyond(after))))
            }
        };
        let mut page = Vec::new();
        for &handle in handles {
            let pins = self.pins.get(&handle).into_iter().flatten();
            let wanted = pins.filter(|(owner, _)| user.is_none() || **owner == user);
            page.extend(wanted.map(|(_, pinned)| pinned.describe(handle, self.clock_ms)));
            if page.len() >= PINS_PAGE_LEN {
                break;
            }
        }
        Answer::Pins(page)
    }

    fn user_pins(&self, after: Option<Handle>) -> Answer {
        let mut page = Vec::new();
        for (&handle, pins) in self.pins.range(beyond(after)) {
            page.extend(pins.iter().map(|(user, it)| UserPin {
                handle,
                user: user.clone(),
                pack: it.pack,
                shared_bytes: it.shared_bytes,
            }));
            if page.len() >= PAGE_LEN {
                break;
            }
        }
        Answer::UserPins(page)
    }

    fn short(&self, live_nodes: &LiveNodes, after: Option<PackId>) -> Selection {
        self.select(after, |entry| !live_nodes.satisfies(&entry.holders, entry.copies))
    }

    fn select(&self, after: Option<PackId>, is_wanted: impl Fn(&PackEntry) -> bool) -> Selection {
        let mut next = None;
        let mut packs = Vec::new();
        for (&pack, entry) in self.packs.range(beyond(after)).take(PAGE_LEN) {
            next = Some(pack);
            if is_wanted(entry) {
                packs.push(MisreplicatedPack {
                    location: entry.location(pack),
                    copies: entry.copies,
                    size_bytes: entry.size_bytes,
                    writer: entry.writer.clone(),
                });
            }
        }
        (packs, next)
    }
}

impl Pinned {
    fn describe(&self, handle: Handle, clock_ms: u64) -> Pin {
        Pin {
            handle,
            left_ms: (self.until_ms < u64::MAX).then(|| self.until_ms.saturating_sub(clock_ms)),
            packs: Vec::from_iter(self.pack),
            shared_bytes: self.shared_bytes,
            note: self.note.clone(),
        }
    }
}

impl PackEntry {
    /// What the pack counts for against a quota. Extra copies that its writer made are included,
    /// because a client could send a pack to every node and keep holding it so that it is never
    /// trimmed.
    fn cost_bytes(&self) -> u32 {
        let total_bytes = u64::from(self.size_bytes) * COPIES.max(self.written_copies.into());
        (total_bytes / COPIES).try_into().unwrap_or(u32::MAX)
    }

    fn summary(&self, pack: PackId) -> PackSummary {
        PackSummary {
            location: self.location(pack),
            digest: self.digest,
            size_bytes: self.cost_bytes(),
            writer: self.writer.clone(),
            task: self.task,
            exemption: self.exemption,
            reused_by: self.reused_by.clone(),
            refs: self.refs.clone(),
            names: Vec::new(),
            superseded: Vec::new(),
            is_upload: self.is_upload,
            held_ms: self.held_ms,
            pruning: self.pruning.clone(),
        }
    }
}

fn count(short: &[MisreplicatedPack], live_nodes: &LiveNodes, readable: &LiveNodes) -> ShortCounts {
    let holders = short.iter().map(|pack| &pack.location.holders);
    let in_repair = Vec::from_iter(
        holders.filter(|it| !live_nodes.lapsed(it).is_empty() || live_nodes.are_too_close(it)),
    );
    // A holder that is up serves a new copy before it has reported it.
    let unreadable = in_repair.iter().filter(|all| {
        let lapsed = readable.lapsed(all);
        all.iter().all(|it| lapsed.contains(&it.node.id))
    });
    ShortCounts {
        short: short.len() as u64,
        in_repair: in_repair.len() as u64,
        unreadable: unreadable.count() as u64,
        abandoned: short.iter().filter(|it| it.location.holders.is_empty()).count() as u64,
    }
}

/// Takes packs until the page is full. It builds none that it leaves out.
fn page(mut packs: impl Iterator<Item = PackSummary>) -> Answer {
    let (mut page, mut total_bytes) = (Vec::new(), 0);
    while total_bytes < PAGE_BYTES
        && let Some(pack) = packs.next()
    {
        total_bytes += size_bytes(&pack);
        page.push(pack);
    }
    Answer::Scanned { packs: page, is_truncated: total_bytes >= PAGE_BYTES }
}

fn size_bytes(
    PackSummary { location, refs, names, superseded, pruning, .. }: &PackSummary,
) -> usize {
    size_of::<PackSummary>()
        + size_of_val(&location.holders[..])
        + size_of_val(&refs[..])
        + size_of::<Handle>() * (names.len() + superseded.len())
        + pruning.as_ref().map_or(0, |pruning| pruning.size_bytes())
}

fn beyond<K>(after: Option<K>) -> (Bound<K>, Bound<K>) {
    (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)
}

fn matches<K: Ord + Copy>(index: &OrdSet<(K, PackId)>, key: K) -> impl Iterator<Item = PackId> {
    let all = (key, PackId([0; 16]))..=(key, PackId([0xff; 16]));
    index.range(all).map(|&(_, pack)| pack)
}
