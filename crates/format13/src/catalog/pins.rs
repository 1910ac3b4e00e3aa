//! Keeps pins in the order in which their users asked, however late their commands arrive.
//!
//! A client reads the catalog's *version* before its first try, and every try carries it. A pin is
//! refused if the object has been unpinned since that version, and an unpin if it has been pinned.
//! A client that is still there reads the version again. A try that has outlived its client cannot.
//!
//! A pin that must fit in a quota is preceded by a [`Claim`], so that concurrent pins see each other
//! before any of them is made.

use crate::catalog::{
    Catalog, Pin, Reply,
    state::{OwnPins, Pinned},
};
use crate::types::{Handle, PackId};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};
/// The most pins that one user may have in one shard. A pin need not name anything that is stored.
pub(crate) const MAX_USER_PINS: usize = 100_000;

/// How many of each user's unpins are remembered. A command that is older than those is refused.
pub(crate) const MAX_UNPINS: usize = 512;

/// A user's oldest claim makes way for a further one, and any ends after this long.
const MAX_CLAIMS: usize = 256;

const CLAIM_LASTS_MS: u64 = 600_000;

/// A recount has seen a pin once this many periods have passed, besides the one in which it was made.
const PERIODS_TO_BILL: u64 = 2;

/// Room in a user's quota for a pin that is being checked. It keeps nothing alive, and is not listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The object.
    pub handle: Handle,
    /// The copy of its root that is to be pinned.
    pub pack: PackId,
    /// As in [`Pin`].
    pub shared_bytes: u64,
    /// The rest of its bytes. They count like shared ones until a recount must have charged them.
    pub own_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claimed {
    pub claim: Claim,
    until_ms: u64,
}

/// One user's latest unpins.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Unpins {
    /// Each with the version that it made, oldest first.
    latest: VecDeque<(u64, Handle)>,
    /// The version of the last that has been forgotten.
    forgotten_version: u64,
}

impl Catalog {
    /// The unpins that can end a pin of `user`'s: their own and the operators'.
    fn unpins_of(&self, user: &Option<String>) -> impl Iterator<Item = &Unpins> {
        [self.unpins.get(user), self.unpins.get(&None)].into_iter().flatten()
    }

    pub(crate) fn was_unpinned(&self, handle: Handle, user: &Option<String>, since: u64) -> bool {
        let mut unpins = self.unpins_of(user).flat_map(|it| &it.latest);
        unpins.any(|&(version, other)| version > since && other == handle)
    }

    fn has_forgotten_unpins(&self, user: &Option<String>, since: u64) -> bool {
        self.unpins_of(user).any(|it| it.forgotten_version > since)
    }

    /// Whether an unpin that saw this version could end a pin that was asked for after it.
    pub(crate) fn may_be_repinned(
        &self,
        handle: Handle,
        user: &Option<String>,
        since: u64,
    ) -> bool {
        let pins = self.pins.get(&handle).into_iter().flatten();
        let mut ended = pins.filter(|(owner, _)| user.is_none() || *owner == user);
        self.has_forgotten_unpins(user, since) || ended.any(|(_, it)| it.version > since)
    }

    pub(crate) fn claim(&mut self, user: String, claim: Claim) -> Reply {
        let (id, until_ms) = (self.next_version(), self.clock_ms.saturating_add(CLAIM_LASTS_MS));
        let claims = &mut self.pins_by_user.entry(user).or_default().claims;
        claims.insert(id, Claimed { claim, until_ms });
        if claims.len() > MAX_CLAIMS {
            claims.pop_first();
        }
        Reply::Claimed(id)
    }

    /// Ends a claim, and returns it if it still stood.
    pub(crate) fn end_claim(&mut self, user: &str, id: u64) -> Option<Claim> {
        Some(self.pins_by_user.get_mut(user)?.claims.remove(&id)?.claim)
    }

    pub(crate) fn pin(
        &mut self,
        pin: Pin,
        user: Option<String>,
        seen_version: u64,
        claim: Option<u64>,
    ) -> Reply {
        let claimed = user.as_ref().zip(claim).map(|(user, id)| self.end_claim(user, id));
        let has_room = claimed.is_none_or(|it| it.is_some());
        let old = self.pins.get(&pin.handle).and_then(|pins| pins.get(&user));
        // A repeat has used up its claim, and needs none.
        let is_repeat = old.is_some_and(|old| old.pack.as_ref() == pin.packs.first());
        if !(has_room || is_repeat)
            || self.was_unpinned(pin.handle, &user, seen_version)
            || self.has_forgotten_unpins(&user, seen_version)
        {
            return Reply::Outdated;
        }
        let own = user.as_ref().and_then(|user| self.pins_by_user.get(user));
        if old.is_none() && own.is_some_and(|own| own.handles.len() >= MAX_USER_PINS) {
            return Reply::Denied;
        }
        let own_bytes = claimed.flatten().map(|it| it.own_bytes);
        self.add_pin(pin, user, seen_version.min(self.version), own_bytes);
        Reply::Done
    }

    fn add_pin(
        &mut self,
        pin: Pin,
        user: Option<String>,
        seen_version: u64,
        own_bytes: Option<u64>,
    ) {
        let (Pin { handle, left_ms, packs, shared_bytes, mut note }, version) =
            (pin, self.next_version());
        let until_ms = left_ms.map_or(u64::MAX, |left_ms| self.clock_ms.saturating_add(left_ms));
        let pinned = self.pins.entry(handle).or_default().entry(user.clone()).or_default();
        (pinned.version, pinned.until_ms) = (version, until_ms.max(pinned.until_ms));
        if seen_version < pinned.seen_version {
            return;
        }
        let old_bytes = pinned.unpaid_bytes();
        pinned.pack = packs.first().copied().or(pinned.pack);
        (pinned.seen_version, pinned.shared_bytes) = (seen_version, shared_bytes);
        if let Some(own_bytes) = own_bytes {
            (pinned.unbilled_bytes, pinned.renewed_ms) = (own_bytes, self.clock_ms);
        }
        if let Some(user) = user {
            let own = self.pins_by_user.entry(user).or_default();
            own.handles.insert(handle);
            own.unpaid_bytes =
                own.unpaid_bytes.saturating_sub(old_bytes).saturating_add(pinned.unpaid_bytes());
        }
        let (old, has_label) = (&pinned.note, !pinned.note.label.is_empty());
        if note.is_label_automatic
            && has_label
            && (note.label.is_empty() || !old.is_label_automatic)
        {
            let note = Arc::make_mut(&mut note);
            (note.label, note.is_label_automatic) = (old.label.clone(), old.is_label_automatic);
        }
        pinned.note = note;
    }

    pub(crate) fn unpin(
        &mut self,
        handle: Handle,
        user: Option<String>,
        seen_version: u64,
    ) -> Reply {
        // What it was to end has ended, perhaps by its own first try. Any pin there now is newer.
        if self.was_unpinned(handle, &user, seen_version) {
            return Reply::Done;
        }
        if self.may_be_repinned(handle, &user, seen_version) {
            return Reply::Outdated;
        }
        if let Some(pins) = self.pins.get_mut(&handle) {
            let ended = pins.extract_if(.., |owner, _| user.is_none() || *owner == user);
            ended.for_each(|pin| unlist(&mut self.pins_by_user, handle, pin));
            if pins.is_empty() {
                self.pins.remove(&handle);
            }
        }
        let version = self.next_version();
        let unpins = self.unpins.entry(user).or_default();
        unpins.latest.push_back((version, handle));
        if unpins.latest.len() > MAX_UNPINS
            && let Some((oldest, _)) = unpins.latest.pop_front()
        {
            unpins.forgotten_version = oldest;
        }
        Reply::Done
    }

    /// Call this before the clock moves. A pin may have been made at the very end of a period, so
    /// that period does not count toward its time.
    pub(crate) fn expire_pins(&mut self) {
        let (now_ms, billed_after_ms) =
            (self.clock_ms, self.period_ms.saturating_mul(PERIODS_TO_BILL));
        self.pins.retain(|&handle, pins| {
            let ended = pins.extract_if(.., |_, pinned| pinned.until_ms <= now_ms);
            ended.for_each(|pin| unlist(&mut self.pins_by_user, handle, pin));
            for (user, pinned) in pins.iter_mut() {
                if pinned.unbilled_bytes > 0
                    && now_ms - pinned.renewed_ms >= billed_after_ms
                    && let Some(own) = user.as_ref().and_then(|it| self.pins_by_user.get_mut(it))
                {
                    let billed_bytes = std::mem::take(&mut pinned.unbilled_bytes);
                    own.unpaid_bytes = own.unpaid_bytes.saturating_sub(billed_bytes);
                }
            }
            !pins.is_empty()
        });
        for own in self.pins_by_user.values_mut() {
            own.claims.retain(|_, claimed| claimed.until_ms > now_ms);
        }
    }
}

impl Pinned {
    /// What its user's account may not include.
    fn unpaid_bytes(&self) -> u64 {
        self.shared_bytes.saturating_add(self.unbilled_bytes)
    }
}

fn unlist(
    by_user: &mut BTreeMap<String, OwnPins>,
    handle: Handle,
    (user, pinned): (Option<String>, Pinned),
) {
    if let Some(own) = user.and_then(|user| by_user.get_mut(&user)) {
        own.handles.remove(&handle);
        own.unpaid_bytes = own.unpaid_bytes.saturating_sub(pinned.unpaid_bytes());
    }
}
