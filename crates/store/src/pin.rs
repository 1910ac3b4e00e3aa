//! Pins objects for users, as long as everything that a user's pins keep alive fits in their quota.
//!
//! Data that another user wrote costs a pin nothing while that user needs it too. But they may
//! release it at any time, and pinned data is never taken away. So the quota must have room for it
//! from the start, and that room is then set aside. A user's own data may be unpaid for too, as a finished job's arguments are.
//!
//! The check comes first, and the pin is then committed once. Nothing here ever removes a pin.

use std::{sync::Arc, time::UNIX_EPOCH};

use futures::future::try_join_all;
use kiln_catalog::{
    AccountCommand, Claim, Command, OverQuota, PackPart, Pin, PinNote, Reply, Statement,
    UNLIMITED_BYTES,
};
use kiln_format::Link;
use kiln_net::{Peer, Role};
use kiln_objects::{
    Result, StoreError,
    wire::{PinObject, VerifyError},
};
use kiln_types::{PackId, ShardId};

use super::{StoreNode, persist::OUTPUT_COPIES, verify_links::Reached};

/// While a user's unpaid pins come to less than this fraction of their room, none is set aside for them.
const UNRESERVED_DIVISOR: u64 = 8;

type ClaimIds = Vec<(ShardId, Vec<u64>)>;

impl StoreNode {
    pub(super) async fn on_pin(
        self: Arc<Self>,
        peer: Arc<Peer>,
        request: PinObject,
    ) -> Result<(), VerifyError> {
        let root = Link::root(request.handle, request.pack);
        let reached = self.walk(&peer.name, vec![root], None).await?;
        self.ensure_second_copies(&reached.pack_ids()).await?;
        let packs = self.pin(&peer, request, reached).await?;
        // The client found it by its name, but may have stalled for longer than that hold lasted.
        let (cluster, name) = (&self.cluster, vec![(root.pack, PackPart::Name(root.handle()))]);
        let (held, ()) = futures::try_join!(
            cluster.catalog.hold_parts(Some(&peer.name), name),
            cluster.raise_copies_of_needed(packs, OUTPUT_COPIES)
        )?;
        if held.missing.is_empty() { Ok(()) } else { Err(VerifyError::Missing(root.pack)) }
    }

    /// Pins an object, holds the records that its walk has `reached`, and returns their packs.
    pub(super) async fn pin(
        &self,
        peer: &Peer,
        PinObject { handle, pack, left_ms, label, seen_version }: PinObject,
        reached: Reached,
    ) -> Result<Vec<PackId>, VerifyError> {
        let catalog = &self.cluster.catalog;
        let user = (peer.role == Role::User).then(|| peer.name.clone());
        let shared_bytes = user.as_ref().map_or(0, |user| reached.bytes_of_others(user));
        let own_bytes = reached.size_bytes() - shared_bytes;
        let claim = match &user {
            Some(user) => {
                self.claim_room(user, Claim { handle, pack, shared_bytes, own_bytes }).await?
            }
            None => None,
        };
        let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let note = PinNote::new(&label.text, label.is_given, &peer.name, unix_ms).into();
        let pin = Pin { handle, left_ms, packs: vec![pack], shared_bytes, note };
        let command = Command::Pin { pin, user, seen_version, claim };
        if catalog.write(catalog.shard_of(&handle.hash), command).await? == Reply::Outdated {
            return Err(VerifyError::Outdated);
        }
        // The hold comes after the pin, so that the records are protected without a gap however
        // long the pin took.
        self.hold_reached(&peer.name, reached).await
    }

    /// Checks that a pin fits in its user's quota. Returns the id of its claim, if it needs one.
    /// That is made before the check, so that concurrent pins see each other.
    async fn claim_room(&self, user: &str, claim: Claim) -> Result<Option<u64>, VerifyError> {
        let catalog = &self.cluster.catalog;
        // The room that is set aside for pins is counted afresh below.
        let statement = Statement { reserved_bytes: 0, ..catalog.statement(user).await? };
        if statement.quota_bytes == UNLIMITED_BYTES {
            return Ok(None);
        }
        statement.settled().room_after(0).map_err(VerifyError::OverQuota)?;
        let shard = catalog.shard_of(&claim.handle.hash);
        let id = catalog.claim(shard, user, claim).await?;
        let checked = self.check_pins(&statement, claim).await;
        if checked.is_err() {
            _ = catalog.end_claims(shard, user, vec![id]).await;
        }
        checked.map(|()| Some(id))
    }

    /// Checks that all of a user's pins and claims fit in their quota. The cheap sum counts data
    /// twice if two share it, so if that sum is too large, the objects are walked for the exact size.
    /// They are also walked to set room aside for what others wrote, unless that is little.
    async fn check_pins(&self, statement: &Statement, claim: Claim) -> Result<(), VerifyError> {
        let (newest, is_shared) = (Link::root(claim.handle, claim.pack), claim.shared_bytes > 0);
        let (catalog, user) = (&self.cluster.catalog, &*statement.user);
        let sums = try_join_all(catalog.shards().map(|it| catalog.shared_bytes(it, user))).await?;
        let unpaid_bytes = sums.into_iter().fold(0, u64::saturating_add);
        let fits = |times| statement.room_after(unpaid_bytes.saturating_mul(times)).is_ok();
        if fits(if is_shared { UNRESERVED_DIVISOR } else { 1 }) {
            return Ok(());
        }
        for _ in 0..2 {
            // Claims are read first, so that one that becomes a pin meanwhile is seen as either.
            let (rivals, claimed) = self.other_claims(user, newest).await?;
            let pins =
                try_join_all(catalog.shards().map(|it| catalog.pins(it, Some(user)))).await?;
            let roots = |pin: Pin| pin.packs.into_iter().map(move |it| Link::root(pin.handle, it));
            // An older pin of the same object is about to be replaced, perhaps because it is lost.
            let others = pins.into_iter().flatten().filter(|pin| pin.handle != claim.handle);
            let pinned = Vec::from_iter(others.flat_map(roots).chain([newest]));
            let all = [&pinned[..], &claimed].concat();
            let check = async |roots| {
                let reached = self.measure(user, roots).await.map_err(|it| unmeasured(&it))?;
                if !fits(1) {
                    check_size(statement, &reached, is_shared)?;
                }
                // Claims that came after the sum may not fit, and then need no room.
                let most_bytes = if fits(1) { unpaid_bytes } else { u64::MAX };
                Ok::<_, StoreError>(reached.bytes_of_others(user).min(most_bytes))
            };
            match check(all).await {
                Ok(_) if !is_shared => return Ok(()),
                Ok(size_bytes) => {
                    let borrow = AccountCommand::Borrow { user: user.into(), size_bytes };
                    return Ok(catalog.account(borrow).await.map(drop)?);
                }
                Err(error) if rivals.is_empty() => return Err(error.into()),
                Err(_) => check(pinned).await?,
            };
            // Only pins are a reason to refuse. A claim may be that of a try which has died, so the
            // others are ended, and any that is alive tries again.
            let end = |(shard, ids)| catalog.end_claims(shard, user, ids);
            try_join_all(rivals.into_iter().map(end)).await?;
        }
        Err(VerifyError::Outdated)
    }

    /// A user's claims to other roots than `own`: their ids in each shard, and those roots.
    async fn other_claims(&self, user: &str, own: Link) -> Result<(ClaimIds, Vec<Link>)> {
        let (catalog, mut ids, mut roots) = (&self.cluster.catalog, Vec::new(), Vec::new());
        let all = try_join_all(catalog.shards().map(|it| catalog.claims(it, user))).await?;
        for (shard, claims) in catalog.shards().zip(all) {
            let claims = claims.into_iter().map(|(id, it)| (id, Link::root(it.handle, it.pack)));
            let (its_ids, its_roots): (Vec<_>, Vec<_>) = claims.filter(|it| it.1 != own).unzip();
            ids.extend((!its_ids.is_empty()).then_some((shard, its_ids)));
            roots.extend(its_roots);
        }
        Ok((ids, roots))
    }
}

/// Checks that all that a user's pins have `reached` fits in their quota, beside their jobs' data.
/// If the new object has only their own data, which may be those jobs', only the pins count.
fn check_size(statement: &Statement, reached: &Reached, is_shared: bool) -> Result<()> {
    let &Statement { ref user, usage, quota_bytes, .. } = statement;
    let jobs_bytes = if is_shared { usage.finished_bytes + usage.running_bytes } else { 0 };
    let used_bytes = reached.size_bytes() + jobs_bytes;
    // A default quota is half of the space that other users leave. So it grows by half of the
    // shared bytes if they release those.
    let growth_bytes = if statement.is_default { reached.bytes_of_others(user) / 2 } else { 0 };
    if used_bytes > quota_bytes.saturating_add(growth_bytes) {
        let user = user.clone();
        return Err(StoreError::OverQuota(OverQuota { user, used_bytes, quota_bytes }));
    }
    // A pin that is lost or out of reach must not stop its user from storing new data.
    reached.gap.as_ref().filter(|_| is_shared).map_or(Ok(()), |gap| Err(unmeasured(gap)))
}

fn unmeasured(error: &VerifyError) -> StoreError {
    StoreError::Unavailable(format!(
        "cannot tell whether the object fits beside your other pins: {error}"
    ))
}
