//! Makes what an attempt has written durable, before a spec or a result refers to it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
    time::Duration,
};

use futures::future::BoxFuture;
use kiln_catalog::{COLLECTED_PERIODS, PackPart, PackReport};
use kiln_format::Link;
use kiln_objects::{Result, StoreError, read::inline_bytes};
use kiln_types::{Handle, HoldEpoch, Home, Object, PackId, Receipt, WriterId};
use tokio::time::Instant;

use super::{
    Scratch, StoreNode,
    scratch::{ScratchState, Sealed, unsaved_object},
    ship::Shipped,
    waiting::WriteOwner,
};

pub(super) const OUTPUT_COPIES: u8 = 3;
/// If a pack was stored longer ago than this, its holders are asked whether they still have it.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// How often objects are held again, if their holds lapse on the way to the catalog.
const MAX_LAPSES: usize = 3;

/// How durable an object must be, and how it can be found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// For a child's arguments. What this attempt wrote has two holders, and is found by its
    /// location hints.
    Arguments,
    /// For the results of inner tasks. In addition, every pack of other writers that it refers to
    /// has two live holders.
    Result,
    /// For a job's results and published objects. In addition, it soon gets a third holder, and can
    /// be found by its handle alone.
    Output,
}

/// What keeps the objects that a scratch borrows from other writers. A plain hold on their packs
/// does not keep their records from being pruned.
#[derive(Clone)]
pub enum Lender {
    /// A job, for as long as this function says that the scratch's attempt is live.
    Job(Arc<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>),
    /// Holds that were made since this epoch opened.
    Holds(HoldEpoch),
}

/// What the catalog must be told about some objects before the ledger may refer to them.
struct PendingReport {
    /// The packs that this attempt wrote.
    own: Vec<PackReport>,
    /// When each of those was stored, and the epoch in which it was sealed.
    stored: BTreeMap<PackId, (Instant, HoldEpoch)>,
    /// Other writers' packs that the attempt's own packs refer to.
    borrowed: BTreeSet<PackId>,
    /// Outputs whose roots are in other writers' packs.
    names: Vec<(Handle, PackId)>,
    roots: Vec<Link>,
    writer: (WriterId, Weak<WriteOwner>),
    /// Packs whose holders have not just been heard from: other writers' packs, and the attempt's
    /// own that were stored a while ago.
    unconfirmed: BTreeSet<PackId>,
    receipts: BTreeSet<Receipt>,
}

impl Scratch {
    /// Waits until everything that `objects` refer to is durable. Returns the objects with hints
    /// that other nodes can use, and the receipts that the ledger will check.
    ///
    /// All that the objects need has then been held since any [`HoldDate`](super::HoldDate) that was
    /// taken before this call. So to renew a date, take another and call this again.
    pub async fn persist(
        &self,
        objects: &[Object],
        durability: Durability,
    ) -> Result<(Vec<Object>, Vec<Receipt>)> {
        let (mut objects, mut relocated) = (objects.to_vec(), BTreeSet::new());
        let mut lapses = 0;
        while lapses < MAX_LAPSES {
            self.use_found_copies(&mut objects);
            match self.persist_as_hinted(&mut objects, durability).await {
                Ok(Some(receipts)) => return Ok((objects, receipts)),
                Ok(None) => lapses += 1,
                Err(StoreError::Lost { handle })
                    if relocated.insert(handle)
                        && self.relocate_among(&objects, handle).await? => {}
                Err(error) => return Err(error),
            }
        }
        Err(StoreError::unavailable("the catalog takes longer to answer than a hold lasts"))
    }

    /// Whether [`Self::persist`] would have to store or confirm anything for this object.
    pub fn needs_persisting(&self, object: &Object, durability: Durability) -> bool {
        match &object.home {
            Home::Pack { pack, .. } => durability != Durability::Arguments || self.owns(*pack),
            _ if inline_bytes(object).is_some() => {
                durability == Durability::Output && object.handle.len_bytes > 0
            }
            _ => true,
        }
    }

    /// Seals packs as persisting `objects` for a child would, without waiting for their copies.
    pub fn seal_arguments(&self, objects: &[Object]) {
        let roots =
            Vec::from_iter(objects.iter().filter_map(|it| self.0.node.reader.hinted_root(it)));
        if !roots.is_empty() {
            self.seal(&roots, 2, Durability::Arguments);
        }
    }

    /// Waits until each pack that it has persisted has three copies, and fails if one cannot. Fewer
    /// will do only if the cluster has no three nodes that store, or no three that are up.
    pub async fn await_third_copies(&self) -> Result<()> {
        let (node, sealed) = (self.0.node.clone(), self.0.state.lock().sealed.clone());
        let copy = async move {
            for (pack, Sealed { receipts, .. }) in sealed {
                let holders = receipts.await?.holders;
                if holders.len() < OUTPUT_COPIES.into() {
                    let whole = node.clone().reassemble(pack).await?;
                    node.ship_widely(whole, &holders, OUTPUT_COPIES).await?;
                }
            }
            Ok(())
        };
        self.0.node.reader.on_runtime(|_| copy).await
    }

    /// Moves inline blobs into a pack, persists that, and gives them hints in place of their bytes.
    pub async fn spill(
        &self,
        blobs: Vec<&mut Object>,
        durability: Durability,
    ) -> Result<Vec<Receipt>> {
        let mut packed = Vec::new();
        for blob in &blobs {
            packed.push(unsaved_object(self.root(blob).await?));
        }
        let (stored, receipts) = self.persist(&packed, durability).await?;
        blobs.into_iter().zip(stored).for_each(|(blob, stored)| *blob = stored);
        Ok(receipts)
    }

    /// Finds another stored copy of the lost one of `objects`. Returns whether there is one.
    async fn relocate_among(&self, objects: &[Object], handle: Handle) -> Result<bool> {
        let lost = objects.iter().find(|object| object.handle == handle);
        match lost.and_then(|object| self.0.node.reader.hinted_root(object)) {
            Some(root) => self.relocate(root, false).await,
            None => Ok(false),
        }
    }

    /// Returns `None` if the holds lapsed before the objects could be named.
    async fn persist_as_hinted(
        &self,
        objects: &mut [Object],
        durability: Durability,
    ) -> Result<Option<Vec<Receipt>>> {
        let (node, is_output) = (&self.0.node, durability == Durability::Output);
        let mut roots = Vec::new();
        for (index, object) in objects.iter().enumerate() {
            if self.needs_persisting(object, durability) {
                roots.push((index, self.root(object).await?));
            }
        }
        if roots.is_empty() {
            return self.hold_found(node.cluster.epoch()).await.map(|()| Some(Vec::new()));
        }
        let mut pending =
            self.await_packs(roots.iter().map(|it| it.1).collect(), durability).await?;
        // Nothing reads a recomputation's result, and what it borrows may be lost until it has ended.
        if durability == Durability::Arguments || self.is_recomputation() {
            let old = Vec::from_iter(pending.unconfirmed.extract_if(.., |&it| self.owns(it)));
            if !old.is_empty() {
                let confirm = node.clone().confirm_own_copies(old, self.owner());
                pending.receipts.extend(node.reader.on_runtime(|_| confirm).await?);
            }
        } else if !pending.unconfirmed.is_empty() {
            let node = node.clone();
            pending =
                self.0.node.reader.on_runtime(|_| pending.with_copies_confirmed(node)).await?;
        }
        self.admit_own(&pending.own).await?;
        let receipts = std::mem::take(&mut pending.receipts);
        let epoch = node.cluster.epoch();
        self.hold_found(epoch).await?;
        pending
            .own
            .iter_mut()
            .filter(|it| !it.names.is_empty())
            .for_each(|it| it.held = Some(epoch));

        // A pack that refers to no other can wait for the next batch of reports. Hints lead to it,
        // the collector cannot drop a pack that it has not heard of, and each holder reports it
        // even if this node dies.
        if !is_output
            && pending.aged(node, epoch).is_empty()
            && pending.own.iter().all(|it| it.facts.refs.is_empty())
        {
            pending.own.into_iter().for_each(|report| node.inventory.report_soon(report));
            // Only this node can say whose the packs are, which the task's next attempt must know.
            if durability == Durability::Arguments {
                node.inventory.report_now();
            }
        } else {
            let lender = self.0.lender.get().cloned();
            let report = pending.report_to_catalog(node.clone(), is_output, epoch, lender);
            if !node.reader.on_runtime(|_| report).await? {
                return Ok(None);
            }
        }
        for (index, root) in roots {
            objects[index] = node.cluster.hinted(root.handle(), root.pack);
        }
        Ok(Some(receipts.into_iter().collect()))
    }

    /// Ships the packs that are still open, and waits until every pack of this attempt's that is
    /// reachable from `roots` is stored.
    async fn await_packs(&self, roots: Vec<Link>, durability: Durability) -> Result<PendingReport> {
        let copies = if durability == Durability::Output { OUTPUT_COPIES } else { 2 };
        let (needed, borrowed) = self.seal(&roots, copies, durability);
        let (mut names_by_pack, mut names) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let mut unconfirmed = borrowed.clone();
        for root in &roots {
            if self.owns(root.pack) {
                names_by_pack.entry(root.pack).or_default().push(root.handle());
            } else {
                unconfirmed.insert(root.pack);
                if durability == Durability::Output {
                    names.push((root.handle(), root.pack));
                }
            }
        }
        let mut pending = PendingReport {
            own: Vec::new(),
            stored: BTreeMap::new(),
            borrowed,
            names,
            roots,
            writer: (self.0.writer, self.owner()),
            unconfirmed,
            receipts: BTreeSet::new(),
        };
        for (pack, Sealed { facts, receipts, epoch }) in needed {
            let Shipped { mut holders, since: at } = receipts.await?;
            holders.sort();
            if at.elapsed() < FRESH_FOR {
                pending.receipts.insert(Receipt { holders: holders.clone() });
            } else {
                pending.unconfirmed.insert(pack);
            }
            pending.stored.insert(pack, (at, epoch));
            pending.own.push(PackReport {
                facts,
                holders,
                names: names_by_pack.remove(&pack).unwrap_or_default(),
                held: None,
            });
        }
        // This frees the packs' memory, which matters in a parent that now waits for children.
        self.ship_sealed(&mut self.0.state.lock(), copies);
        Ok(pending)
    }

    /// Seals and ships the open packs. Returns this attempt's packs that are reachable from
    /// `roots`, and the other writers' packs that those refer to.
    fn seal(&self, roots: &[Link], copies: u8, durability: Durability) -> Reachable {
        let mut state = self.0.state.lock();
        if durability == Durability::Arguments {
            if !self.has_open_packs(&state, roots) {
                return self.reachable(&state, roots);
            }
            state.cuts.note();
        }
        state.packer.flush();
        self.ship_sealed(&mut state, copies);
        self.reachable(&state, roots)
    }

    /// Whether any of this attempt's packs that are reachable from `roots` is not sealed yet.
    pub(super) fn has_open_packs(&self, state: &ScratchState, roots: &[Link]) -> bool {
        self.reachable(state, roots).1.into_iter().any(|pack| self.owns(pack))
    }

    pub(super) fn reachable(&self, state: &ScratchState, roots: &[Link]) -> Reachable {
        let (mut needed, mut borrowed) = (BTreeMap::new(), BTreeSet::new());
        let mut stack: Vec<_> =
            roots.iter().map(|root| root.pack).filter(|&pack| self.owns(pack)).collect();
        while let Some(pack) = stack.pop() {
            match state.sealed.get(&pack) {
                Some(sealed) if needed.insert(pack, sealed.clone()).is_none() => {
                    stack.extend(&sealed.facts.refs)
                }
                Some(_) => {}
                None => _ = borrowed.insert(pack),
            }
        }
        (needed, borrowed)
    }
}

/// An attempt's sealed packs, and the other packs that they refer to.
type Reachable = (BTreeMap<PackId, Sealed>, BTreeSet<PackId>);

impl PendingReport {
    /// Waits until the unconfirmed packs, and all that they lead to, have enough live holders.
    async fn with_copies_confirmed(mut self, node: Arc<StoreNode>) -> Result<Self> {
        let (start, own) = (std::mem::take(&mut self.unconfirmed), self.own.iter());
        let fresh = own.map(|it| it.facts.id).filter(|pack| !start.contains(pack)).collect();
        let survey =
            node.confirm_copies(self.roots.clone(), self.writer.clone(), start, fresh).await?;
        self.borrowed.retain(|pack| !survey.missing.contains_key(pack));
        if survey.covers_all_packs {
            self.receipts.clear();
        }
        self.receipts.extend(survey.receipts);
        Ok(self)
    }

    async fn hold_borrowed(&self, node: &StoreNode) -> Result<Vec<PackId>> {
        let packs = self.borrowed.iter().copied().chain(self.names.iter().map(|&(_, pack)| pack));
        node.cluster.hold_hinted(Vec::from_iter(BTreeSet::from_iter(packs))).await
    }

    /// Those of the attempt's own packs that cannot rely on the hold that a new pack starts with.
    fn aged(&self, node: &StoreNode, epoch: HoldEpoch) -> Vec<PackId> {
        let is_aged = |&(at, sealed): &(Instant, HoldEpoch)| {
            sealed < epoch || at.elapsed() > node.cluster.tuning.hold() / 2
        };
        self.stored.iter().filter(|it| is_aged(it.1)).map(|it| *it.0).collect()
    }

    /// Holds and registers the packs, and then names the objects. Fails if any pack was collected or
    /// pruned before that. Returns false if `epoch`, which dates the holds, was closed first.
    async fn report_to_catalog(
        mut self,
        node: Arc<StoreNode>,
        is_output: bool,
        epoch: HoldEpoch,
        lender: Option<Lender>,
    ) -> Result<bool> {
        let (cluster, catalog) = (node.cluster.clone(), &node.cluster.catalog);
        let lender = lender.filter(|_| !(self.borrowed.is_empty() && self.names.is_empty()));
        let mut to_raise: Vec<_> = self.names.iter().map(|&(_, pack)| pack).collect();
        if is_output {
            self.own.iter_mut().for_each(|report| report.facts.copies = OUTPUT_COPIES);
        }
        let (epoch, is_registered, unfound) = futures::try_join!(
            epoch_of_loan(lender, epoch),
            self.register_own(&node, epoch),
            self.hold_borrowed(&node)
        )?;
        if !is_registered {
            return Ok(false);
        }
        if !unfound.is_empty() {
            self.unconfirmed.extend(unfound);
            self = self.with_copies_confirmed(node.clone()).await?;
            if let Some(pack) = self.hold_borrowed(&node).await?.first() {
                return Err(StoreError::Unavailable(format!("no holder of pack {pack} answers")));
            }
        }
        let Self { own, borrowed, mut names, .. } = self;
        // The other packs' names went in their reports.
        for report in own.into_iter().filter(|it| !it.facts.refs.is_empty()) {
            names.extend(report.names.into_iter().map(|handle| (handle, report.facts.id)));
        }
        let Some(missing) = catalog.name(names, epoch).await? else { return Ok(false) };
        if !missing.is_empty() {
            return Err(collected());
        }
        to_raise.extend(borrowed.into_iter().filter(|_| is_output));
        if !to_raise.is_empty() {
            tokio::spawn(
                async move { cluster.catalog.raise_copies(to_raise, OUTPUT_COPIES).await },
            );
        }
        Ok(true)
    }

    /// Has the catalog list the attempt's own packs, and hold them whole. Returns false if `epoch`
    /// was closed first.
    async fn register_own(&self, node: &StoreNode, epoch: HoldEpoch) -> Result<bool> {
        let catalog = &node.cluster.catalog;
        let hold_whole = |packs: Vec<PackId>| {
            catalog.hold_parts(None, packs.into_iter().map(|pack| (pack, PackPart::All)).collect())
        };
        let unheld = hold_whole(self.aged(node, epoch)).await?.missing;
        // A pack that the catalog does not have may only have been slow to reach a disk. If it was
        // collected, `add` says so, but only for as long as the catalog remembers collected packs;
        // two periods of that are left as a margin. If it was pruned, the second hold fails.
        let remembered = node.cluster.tuning.hold() * (COLLECTED_PERIODS as u32 - 2);
        let may_be_forgotten =
            |pack| self.stored.get(pack).is_none_or(|(at, _)| at.elapsed() > remembered);
        if unheld.iter().any(may_be_forgotten) {
            return Err(collected());
        }
        let added = catalog.add(self.own.clone()).await?;
        if added.has_lapsed {
            return Ok(false);
        }
        let is_gone = !added.missing.is_empty() || !hold_whole(unheld).await?.missing.is_empty();
        if is_gone { Err(collected()) } else { Ok(true) }
    }
}

/// The epoch since whose opening the borrowed objects are known to have been kept. A job that still
/// refers to them after `epoch` has opened keeps them as long as a hold of that epoch would.
async fn epoch_of_loan(lender: Option<Lender>, epoch: HoldEpoch) -> Result<HoldEpoch> {
    match lender {
        Some(Lender::Job(is_live)) if !is_live().await => {
            Err(StoreError::unavailable("the attempt's leader does not confirm that it is live"))
        }
        Some(Lender::Holds(held)) => Ok(held.min(epoch)),
        _ => Ok(epoch),
    }
}

fn collected() -> StoreError {
    StoreError::unavailable("what the attempt wrote was collected while it was cut off")
}
