//! A client of the catalog. It sends each command and query to the right shards, splits large ones,
//! and retries.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{Stream, future::try_join_all, stream::FuturesUnordered};
use kiln_catalog::{
    AccountCommand, Allowances, Answer, Claim, Command, CopyOrders, CopyReport, Exemption,
    LiveNodes, Location, MAX_BATCH_LEN, MisreplicatedPack, PackFacts, PackPart, PackReport,
    PackSummary, Pin, Query, Reply, ShortCounts, Statement, UnusedParts, UserPin,
};
use kiln_format::PackManifest;
use kiln_net::{NetError, Patience};
use kiln_protocol::{LiveObjects, LiveObjectsCursor, LiveObjectsPage, RosterEntry};
use kiln_types::{Handle, HoldEpoch, NodeInfo, NodeRef, PackId, ShardId};
use serde::Serialize;
use tokio::time::sleep;

use crate::{Shards, StoreError, error::Result};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// A command ends at [`MAX_BATCH_LEN`] items, or with the item that takes it past this.
const BATCH_BYTES: usize = 256 << 10;

/// Even a tiny pack takes a block of each holder's disk.
const MIN_PACK_CHARGE_BYTES: u32 = 4096;

/// What the catalog records about the pack that has this manifest. The caller fills in the writer.
pub fn facts(manifest: &PackManifest) -> PackFacts {
    let PackManifest { id, copies, refs, .. } = manifest;
    let (digest, hooks) = (manifest.digest(), manifest.hooks());
    let size_bytes = manifest.size_bytes().max(MIN_PACK_CHARGE_BYTES);
    PackFacts {
        id: *id,
        digest,
        copies: *copies,
        size_bytes,
        writer: None,
        task: None,
        is_upload: false,
        refs: refs.clone(),
        hooks,
        dropped: manifest.dropped(),
    }
}

/// The outcome of a hold.
pub struct HoldOutcome {
    /// The packs that could not be held.
    pub missing: Vec<PackId>,
    /// How long the holds last, or `None` if the collector has not announced its period yet.
    pub valid: Option<Duration>,
    /// Whether a shard refused the command's epoch.
    pub has_lapsed: bool,
}

/// Reaches every shard's catalog as if they were one.
pub struct CatalogClient {
    shards: Arc<dyn Shards>,
    patience: Duration,
}

impl CatalogClient {
    /// A client that tries each call for as long as `patience`.
    pub fn new(shards: Arc<dyn Shards>, patience: Duration) -> Self {
        Self { shards, patience }
    }

    /// Every shard.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        ShardId::all(self.shards.count())
    }

    /// The shard that has a pack's entry or an object's pins.
    pub fn shard_of(&self, key: &[u8]) -> ShardId {
        ShardId::of(key, self.shards.count())
    }

    async fn retry<T, F: Future<Output = Result<T>>>(&self, call: impl Fn() -> F) -> Result<T> {
        let patience = Patience::new(self.patience);
        let tries = async {
            loop {
                match call().await {
                    Err(error)
                        if error.is_transient()
                            && patience.spent() + RETRY_PAUSE < self.patience =>
                    {
                        sleep(RETRY_PAUSE).await;
                    }
                    outcome => return outcome,
                }
            }
        };
        let outcome = Patience::within(self.patience, || false, patience.during(|| false, tries));
        outcome.await.unwrap_or_else(|| Err(self.blame("a shard has no leader that answers")))
    }

    /// The error for a wait that was in vain. It is `otherwise`, unless this process was not let in.
    pub fn blame(&self, otherwise: impl ToString) -> StoreError {
        match self.shards.is_crowded_out() {
            true => StoreError::Refused(NetError::TooManyConnections),
            false => StoreError::unavailable(otherwise),
        }
    }

    /// Commits a command. A denial is an error.
    pub async fn write(&self, shard: ShardId, command: Command) -> Result<Reply> {
        let reason = match self.retry(|| self.shards.write(shard, command.clone())).await? {
            Reply::Denied if matches!(command, Command::Pin { .. }) => {
                "you have too many pins; remove some with `kiln unpin`"
            }
            Reply::Denied => "a shard refused a change to its catalog, as too large or forbidden",
            reply => return Ok(reply),
        };
        Err(StoreError::Invalid(reason.into()))
    }

    /// Commits a command that says which version of the shard it saw, anew while it is outdated.
    pub async fn write_current(
        &self,
        shard: ShardId,
        command: impl Fn(u64) -> Command,
    ) -> Result<()> {
        let write = async || match self.write(shard, command(self.version(shard).await?)).await? {
            Reply::Outdated => Err(StoreError::unavailable("other commands keep changing it")),
            _ => Ok(()),
        };
        self.retry(write).await
    }

    /// What a change to a pin or a quota must say that it saw.
    pub async fn version(&self, shard: ShardId) -> Result<u64> {
        match self.read(shard, Query::Version).await? {
            Answer::Version(version) => Ok(version),
            _ => Err(mismatch()),
        }
    }

    /// Returns the claim's id in `shard`.
    pub async fn claim(&self, shard: ShardId, user: &str, claim: Claim) -> Result<u64> {
        match self.write(shard, Command::Claim { user: user.into(), claim }).await? {
            Reply::Claimed(id) => Ok(id),
            _ => Err(mismatch()),
        }
    }

    /// A user's claims in `shard`, with their ids.
    pub async fn claims(&self, shard: ShardId, user: &str) -> Result<Vec<(u64, Claim)>> {
        match self.read(shard, Query::Claims(user.into())).await? {
            Answer::Claims(claims) => Ok(claims),
            _ => Err(mismatch()),
        }
    }

    /// Ends claims, so that their pins cannot be made.
    pub async fn end_claims(&self, shard: ShardId, user: &str, ids: Vec<u64>) -> Result<()> {
        self.write(shard, Command::EndClaims { user: user.into(), ids }).await.map(drop)
    }

    /// Changes users' accounts.
    pub async fn account(&self, command: AccountCommand) -> Result<Reply> {
        self.write(ShardId(0), Command::Account(command)).await
    }

    /// Returns the recount's round.
    pub async fn begin_recount(&self, is_periodic: bool) -> Result<u64> {
        match self.account(AccountCommand::BeginRecount { is_periodic }).await? {
            Reply::Round(round) => Ok(round),
            _ => Err(mismatch()),
        }
    }

    /// Whether a request waits for a recount.
    pub async fn is_recount_wanted(&self) -> Result<bool> {
        Ok(self.read(ShardId(0), Query::IsRecountWanted).await? == Answer::IsRecountWanted(true))
    }

    /// What a node may admit for each user without asking.
    pub async fn allowances(&self) -> Result<Allowances> {
        match self.read(ShardId(0), Query::Allowances).await? {
            Answer::Allowances(allowances) => Ok(allowances),
            _ => Err(mismatch()),
        }
    }

    /// Every account that the caller may see.
    pub async fn statements(&self) -> Result<Vec<Statement>> {
        match self.read(ShardId(0), Query::Accounts(None)).await? {
            Answer::Accounts(statements) => Ok(statements),
            _ => Err(mismatch()),
        }
    }

    /// One user's account.
    pub async fn statement(&self, user: &str) -> Result<Statement> {
        match self.read(ShardId(0), Query::Accounts(Some(user.into()))).await? {
            Answer::Accounts(mut statements) => statements.pop().ok_or_else(mismatch),
            _ => Err(mismatch()),
        }
    }

    /// The bytes of a user's pins and claims in `shard` that their account may not include.
    pub async fn shared_bytes(&self, shard: ShardId, user: &str) -> Result<u64> {
        match self.read(shard, Query::SharedBytes(user.into())).await? {
            Answer::Bytes(shared_bytes) => Ok(shared_bytes),
            _ => Err(mismatch()),
        }
    }

    async fn read(&self, shard: ShardId, query: Query) -> Result<Answer> {
        match self.retry(|| self.shards.read(shard, query.clone())).await? {
            Answer::Denied => Err(StoreError::Invalid("only an operator may list packs".into())),
            answer => Ok(answer),
        }
    }

    /// Every node that may have copies, even those that are down or draining. The store learns of
    /// nodes only here and as partners, so it neither chooses nor counts a transient one.
    pub async fn full_roster(&self) -> Result<Vec<RosterEntry>> {
        self.full_roster_of(ShardId(0)).await
    }

    /// The same, as the leader of `shard` sees it.
    pub async fn full_roster_of(&self, shard: ShardId) -> Result<Vec<RosterEntry>> {
        let mut roster = self.retry(|| self.shards.roster(shard)).await?;
        roster.retain(|it| !it.info.is_transient);
        Ok(roster)
    }

    /// Every node that is not draining.
    pub async fn roster(&self) -> Result<Vec<RosterEntry>> {
        Ok(self.full_roster().await?.into_iter().filter(|it| !it.draining).collect())
    }

    /// The nodes that may be given copies now. Only their copies count.
    pub async fn keepers(&self) -> Result<Vec<NodeInfo>> {
        Ok(only(RosterEntry::is_keeping, self.full_roster().await?))
    }

    /// The nodes that can be read from: those that are up, even if they are draining.
    pub async fn sources(&self) -> Result<Vec<NodeInfo>> {
        Ok(only(RosterEntry::is_up, self.full_roster().await?))
    }

    /// The shards whose recovery has ever been forced, each with how many times.
    pub async fn forcings(&self) -> Result<BTreeMap<ShardId, u64>> {
        let ask = |shard| self.retry(move || self.shards.generation(shard));
        let generations = try_join_all(self.shards().map(ask)).await?;
        Ok(self.shards().zip(generations).filter(|it| it.1 > 0).collect())
    }

    /// Hands each page of a shard's live objects to `take`. Each has its own deadline, since a week
    /// of finished jobs takes thousands of them.
    pub async fn live_objects(&self, shard: ShardId, take: impl Fn(LiveObjectsPage)) -> Result<()> {
        let mut from = None;
        loop {
            let page = self.page_of_live_objects(shard, from).await?;
            from = page.next;
            take(page);
            if from.is_none() {
                return Ok(());
            }
        }
    }

    /// One of those pages.
    pub async fn page_of_live_objects(
        &self,
        shard: ShardId,
        from: Option<LiveObjectsCursor>,
    ) -> Result<LiveObjectsPage> {
        self.retry(|| self.shards.live_objects(LiveObjects { shard, from, takes_leftovers: true }))
            .await
    }

    /// Sends each item to its pack's shard, in batches. The outcome's `missing` has all the packs
    /// that the replies list, whose meaning depends on the command.
    async fn scatter<T: Serialize>(
        &self,
        items: Vec<T>,
        pack_of: impl Fn(&T) -> PackId,
        command: impl Fn(ShardId, Vec<T>) -> Command,
    ) -> Result<HoldOutcome> {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for item in items {
            by_shard.entry(self.shard_of(&pack_of(&item).0)).or_default().push(item);
        }
        let command = &command;
        let writes = by_shard.into_iter().map(|(shard, items)| async move {
            let mut replies = Vec::new();
            for batch in batches(items) {
                replies.push(self.write(shard, command(shard, batch)).await?);
            }
            Ok::<_, StoreError>(replies)
        });
        let mut held = HoldOutcome { missing: Vec::new(), valid: None, has_lapsed: false };
        for reply in try_join_all(writes).await?.into_iter().flatten() {
            let (packs, valid_ms) = match reply {
                Reply::Packs(packs) => (packs, 0),
                Reply::Held { missing, valid_ms } => (missing, valid_ms),
                Reply::Lapsed => {
                    held.has_lapsed = true;
                    continue;
                }
                _ => return Err(mismatch()),
            };
            held.missing.extend(packs);
            let valid = (valid_ms > 0).then(|| Duration::from_millis(valid_ms));
            held.valid = held.valid.into_iter().chain(valid).min();
        }
        Ok(held)
    }

    /// Reports `holder`'s copies of one shard's packs, under the numbers after `last_number`.
    pub async fn report(
        &self,
        shard: ShardId,
        (holder, last_number): (NodeRef, &mut u64),
        copies: Vec<CopyReport>,
    ) -> Result<CopyOrders> {
        let mut orders = CopyOrders::default();
        for copies in batches(copies) {
            let CopyOrders { delete, prune } = loop {
                *last_number += 1;
                let report =
                    Command::Report { holder, number: *last_number, copies: copies.clone() };
                match self.write(shard, report).await? {
                    Reply::Orders(orders) => break orders,
                    // An earlier try was committed, and its reply lost.
                    Reply::Outdated => {}
                    _ => return Err(mismatch()),
                }
            };
            orders.delete.extend(delete);
            orders.prune.extend(prune);
        }
        Ok(orders)
    }

    /// Lists packs, and their holders as hearsay. Those that have been collected count as missing.
    pub async fn add(&self, packs: Vec<PackReport>) -> Result<HoldOutcome> {
        self.scatter(packs, |it| it.facts.id, |_, packs| Command::Add(packs)).await
    }

    /// Keeps packs from being collected for a period.
    pub async fn hold(&self, packs: Vec<PackId>) -> Result<HoldOutcome> {
        self.scatter(packs, |&pack| pack, |_, packs| Command::Hold(packs)).await
    }

    /// A node that holds parts at a user's request must name that user, who then pays for them.
    pub async fn hold_parts(
        &self,
        user: Option<&str>,
        parts: Vec<(PackId, PackPart)>,
    ) -> Result<HoldOutcome> {
        let hold = |_, parts| Command::HoldParts { parts, user: user.map(Into::into) };
        self.scatter(parts, |it| it.0, hold).await
    }

    /// Sends [`Command::Condemn`]. Returns the packs for which it was refused.
    pub async fn condemn(&self, unused: Vec<UnusedParts>, round: u64) -> Result<Vec<PackId>> {
        let condemn = |_, unused| Command::Condemn { unused, round };
        Ok(self.scatter(unused, |it| it.pack, condemn).await?.missing)
    }

    /// Sends [`Command::Prune`]. Returns the packs that may have kept some of the parts.
    pub async fn prune(&self, unused: Vec<UnusedParts>) -> Result<Vec<PackId>> {
        Ok(self.scatter(unused, |it| it.pack, |_, unused| Command::Prune(unused)).await?.missing)
    }

    /// Makes objects findable by handle, which have been held since `epoch` opened. Returns the
    /// packs that the catalog does not have, or `None` if that epoch is closed.
    pub async fn name(
        &self,
        names: Vec<(Handle, PackId)>,
        epoch: HoldEpoch,
    ) -> Result<Option<Vec<PackId>>> {
        let held = self.scatter(names, |it| it.1, |_, names| Command::Name(names, epoch)).await?;
        Ok((!held.has_lapsed).then_some(held.missing))
    }

    /// The latest epoch that has been opened on `shard`.
    pub async fn epoch(&self, shard: ShardId) -> Result<HoldEpoch> {
        match self.read(shard, Query::Epoch).await? {
            Answer::Epoch(epoch) => Ok(epoch),
            _ => Err(mismatch()),
        }
    }

    /// Raises the replication factor of `packs`, and of every pack reachable from them, to
    /// `copies`. Repair then makes the copies.
    pub async fn raise_copies(&self, mut packs: Vec<PackId>, copies: u8) -> Result<()> {
        // The catalog returns a pack's references only the first time that it is raised, so this
        // loop ends.
        while !packs.is_empty() {
            packs = self.raise_copies_of_layer(packs, copies).await?;
        }
        Ok(())
    }

    /// Raises the replication factor of just these packs, and returns the packs to raise next.
    pub async fn raise_copies_of_layer(
        &self,
        packs: Vec<PackId>,
        copies: u8,
    ) -> Result<Vec<PackId>> {
        let raise_copies = |_, packs| Command::Raise { packs, copies };
        Ok(self.scatter(packs, |&pack| pack, raise_copies).await?.missing)
    }

    /// Has packs archived for `user` when they are collected.
    pub async fn mark_reusable(&self, packs: Vec<PackId>, user: Arc<str>) -> Result<()> {
        let mark = |_, packs| Command::MarkReusable { packs, user: user.clone() };
        self.scatter(packs, |&pack| pack, mark).await.map(drop)
    }

    /// Sets whether packs are let off their writers' quotas.
    pub async fn exempt(&self, packs: Vec<PackId>, exemption: Exemption) -> Result<()> {
        let exempt = |_, packs| Command::Exempt { packs, exemption };
        self.scatter(packs, |&pack| pack, exempt).await.map(drop)
    }

    /// Collects the packs that nobody has held since their shard's clock reading in `since_ms`.
    /// Returns the packs that are gone.
    pub async fn collect(&self, packs: Vec<PackId>, since_ms: &[u64]) -> Result<Vec<PackId>> {
        let since_ms = |shard: ShardId| since_ms.get(usize::from(shard.0)).copied().unwrap_or(0);
        let collect = |shard, packs| Command::Collect { packs, since_ms: since_ms(shard) };
        Ok(self.scatter(packs, |&pack| pack, collect).await?.missing)
    }

    /// Returns the packs that have been held, and so keep their names.
    pub async fn unname(&self, packs: Vec<PackId>, since_ms: &[u64]) -> Result<Vec<PackId>> {
        let since_ms = |shard: ShardId| since_ms.get(usize::from(shard.0)).copied().unwrap_or(0);
        let unname = |shard, packs| Command::Unname { packs, since_ms: since_ms(shard) };
        Ok(self.scatter(packs, |&pack| pack, unname).await?.missing)
    }

    /// Announces the collector's period or, given the clock's last reading, advances it by that.
    /// Returns its reading.
    pub async fn tick(
        &self,
        shard: ShardId,
        period: Duration,
        from_ms: Option<u64>,
    ) -> Result<u64> {
        let period_ms = period.as_millis() as u64;
        let command = match from_ms {
            Some(from_ms) => Command::Advance { period_ms, from_ms },
            None => Command::Announce { period_ms },
        };
        match self.write(shard, command).await? {
            Reply::Clock(now_ms) => Ok(now_ms),
            _ => Err(mismatch()),
        }
    }

    async fn locations(&self, shard: ShardId, query: Query) -> Result<Vec<Location>> {
        match self.read(shard, query).await? {
            Answer::Locations(locations) => Ok(locations),
            _ => Err(mismatch()),
        }
    }

    /// Where a pack is, and some of those that it refers to.
    pub async fn locate(&self, pack: PackId) -> Result<Vec<Location>> {
        self.locations(self.shard_of(&pack.0), Query::Locate(pack)).await
    }

    /// Sends a query to every shard, and yields the answers as they arrive.
    pub fn search(&self, query: Query) -> impl Stream<Item = Result<Vec<Location>>> + Unpin {
        let answers = self.shards().map(|shard| self.locations(shard, query.clone()));
        answers.collect::<FuturesUnordered<_>>()
    }

    /// The packs that have any of `hooks`, each with one that it has.
    pub async fn hooked(&self, hooks: Vec<u64>) -> Result<Vec<(u64, Location)>> {
        let ask = async |shard| match self.read(shard, Query::Hooked(hooks.clone())).await? {
            Answer::Hooked(found) => Ok(found),
            _ => Err(mismatch()),
        };
        Ok(try_join_all(self.shards().map(ask)).await?.concat())
    }

    /// Hands each page of a shard's packs to `take`.
    pub async fn scan(&self, shard: ShardId, take: impl Fn(Vec<PackSummary>)) -> Result<()> {
        let mut after = None;
        loop {
            let packs = self.page_of_packs(shard, after).await?;
            let Some(last) = packs.last() else { return Ok(()) };
            after = Some(last.location.pack);
            take(packs);
        }
    }

    /// One of those pages, in order of id. It is empty at the end.
    pub async fn page_of_packs(
        &self,
        shard: ShardId,
        after: Option<PackId>,
    ) -> Result<Vec<PackSummary>> {
        match self.read(shard, Query::Scan { after }).await? {
            Answer::Scanned { packs, .. } => Ok(packs),
            _ => Err(mismatch()),
        }
    }

    /// Returns the summaries of those of `packs` that the catalog lists.
    pub async fn inspect(&self, packs: &[PackId]) -> Result<Vec<PackSummary>> {
        let inspect = |shard| async move {
            let mine = packs.iter().copied().filter(|pack| self.shard_of(&pack.0) == shard);
            let (mine, mut found) = (Vec::from_iter(BTreeSet::from_iter(mine)), Vec::new());
            let mut rest = &mine[..];
            while !rest.is_empty() {
                let asked = &rest[..rest.len().min(MAX_BATCH_LEN)];
                let answer = self.read(shard, Query::Inspect(asked.to_vec())).await?;
                let Answer::Scanned { packs: page, is_truncated } = answer else {
                    return Err(mismatch());
                };
                let cut = page.last().filter(|_| is_truncated).map(|it| it.location.pack);
                let answered =
                    cut.map_or(asked.len(), |last| asked.partition_point(|it| *it <= last));
                rest = &rest[answered.max(1)..];
                found.extend(page);
            }
            Ok(found)
        };
        Ok(try_join_all(self.shards().map(inspect)).await?.into_iter().flatten().collect())
    }

    /// One user's pins in `shard`, or all that the caller may see.
    pub async fn pins(&self, shard: ShardId, user: Option<&str>) -> Result<Vec<Pin>> {
        let mut all = Vec::<Pin>::new();
        loop {
            let after = all.last().map(|it| it.handle);
            match self.read(shard, Query::Pins { user: user.map(Into::into), after }).await? {
                Answer::Pins(page) if page.is_empty() => return Ok(all),
                Answer::Pins(page) => all.extend(page),
                _ => return Err(mismatch()),
            }
        }
    }

    /// A page of everyone's pins in `shard`. It is empty at the end.
    pub async fn page_of_pins(
        &self,
        shard: ShardId,
        after: Option<Handle>,
    ) -> Result<Vec<UserPin>> {
        match self.read(shard, Query::UserPins { after }).await? {
            Answer::UserPins(page) => Ok(page),
            _ => Err(mismatch()),
        }
    }

    /// A shard's packs that have too few copies on `live_nodes`.
    pub async fn under_replicated(
        &self,
        shard: ShardId,
        live_nodes: &LiveNodes,
    ) -> Result<Vec<MisreplicatedPack>> {
        self.select(shard, |after| Query::Short { live_nodes: live_nodes.clone(), after }).await
    }

    /// Counts those. `readable` also has the nodes that are draining.
    pub async fn count_short(
        &self,
        shard: ShardId,
        live_nodes: &Arc<LiveNodes>,
        readable: &Arc<LiveNodes>,
    ) -> Result<ShortCounts> {
        let (mut total, mut after) = (ShortCounts::default(), None);
        loop {
            let page = Query::CountShort {
                live_nodes: live_nodes.clone(),
                readable: readable.clone(),
                after,
            };
            let Answer::Counts { counts, next } = self.read(shard, page).await? else {
                return Err(mismatch());
            };
            total += counts;
            if next.is_none() {
                return Ok(total);
            }
            after = next;
        }
    }

    /// A shard's packs that have more copies than they need.
    pub async fn surpluses(
        &self,
        shard: ShardId,
        live_nodes: &LiveNodes,
    ) -> Result<Vec<MisreplicatedPack>> {
        self.select(shard, |after| Query::Surplus { live_nodes: live_nodes.clone(), after }).await
    }

    async fn select(
        &self,
        shard: ShardId,
        page: impl Fn(Option<PackId>) -> Query,
    ) -> Result<Vec<MisreplicatedPack>> {
        let (mut all, mut after) = (Vec::new(), None);
        loop {
            let answer = self.read(shard, page(after)).await?;
            let Answer::Short { packs, next } = answer else { return Err(mismatch()) };
            all.extend(packs);
            if next.is_none() {
                return Ok(all);
            }
            after = next;
        }
    }
}

fn only(is_wanted: fn(&RosterEntry) -> bool, roster: Vec<RosterEntry>) -> Vec<NodeInfo> {
    roster.into_iter().filter(is_wanted).map(|it| it.info).collect()
}

/// Splits `items` into what one command each can take.
fn batches<T: Serialize>(items: Vec<T>) -> Vec<Vec<T>> {
    let (mut batches, mut size_bytes) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        let item_bytes = postcard::experimental::serialized_size(&item).unwrap_or(BATCH_BYTES);
        match batches.last_mut().filter(|it| it.len() < MAX_BATCH_LEN && size_bytes < BATCH_BYTES) {
            Some(batch) => batch.push(item),
            None => {
                batches.push(vec![item]);
                size_bytes = 0;
            }
        }
        size_bytes += item_bytes;
    }
    batches
}

fn mismatch() -> StoreError {
    StoreError::unavailable("the catalog sent a reply of the wrong kind")
}
