//! Makes what an attempt has written durable, before a spec or a result refers to it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
    time::Duration,
};

use kiln_catalog::{COLLECTED_PERIODS, PackPart, PackReport};
use kiln_format::Link;
use kiln_types::{Handle, Home, Object, PackId, Receipt, WriterId};
use tokio::time::Instant;

use super::{
    Scratch, StoreNode,
    scratch::{Sealed, unsaved_object},
    ship::Shipped,
    waiting::WriteOwner,
};
use crate::{StoreError, error::Result, read::inline_bytes};

pub(super) const OUTPUT_COPIES: u8 = 3;
/// If a pack was stored longer ago than this, its holders are asked whether they still have it.
const FRESH_FOR: Duration = Duration::from_secs(1);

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

/// What the catalog must be told about some objects before the ledger may refer to them.
struct PendingReport {
    /// The packs that this attempt wrote.
    own: Vec<PackReport>,
    /// Those of the attempt's own packs that are old enough to depend on renewed holds, and when
    /// each was stored.
    aged: BTreeMap<PackId, Instant>,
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
    pub async fn persist(
        &self,
        objects: &[Object],
        durability: Durability,
    ) -> Result<(Vec<Object>, Vec<Receipt>)> {
        let (mut objects, mut relocated) = (objects.to_vec(), BTreeSet::new());
        loop {
            match self.persist_as_hinted(&mut objects, durability).await {
                Err(StoreError::Lost { handle })
                    if relocated.insert(handle) && self.relocate(&mut objects, handle).await? => {}
                outcome => return outcome.map(|receipts| (objects, receipts)),
            }
        }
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

    /// Points the hints of a lost object at another stored copy of it, if there is one. Returns
    /// whether any hint changed.
    async fn relocate(&self, objects: &mut [Object], handle: Handle) -> Result<bool> {
        let reader = &self.0.node.reader;
        let found = reader.on_runtime(|it| async move { it.hold_root(handle).await }).await?;
        let Some(pack) = found else { return Ok(false) };
        let mut has_changed = false;
        for object in objects.iter_mut().filter(|object| object.handle == handle) {
            has_changed |= reader.hinted_root(object).is_some_and(|root| root.pack != pack);
            *object = reader.cluster().hinted(handle, pack);
        }
        Ok(has_changed)
    }

    async fn persist_as_hinted(
        &self,
        objects: &mut [Object],
        durability: Durability,
    ) -> Result<Vec<Receipt>> {
        let (node, is_output) = (&self.0.node, durability == Durability::Output);
        let mut roots = Vec::new();
        for (index, object) in objects.iter().enumerate() {
            let needs_work = match &object.home {
                Home::Pack { pack, .. } => durability != Durability::Arguments || self.owns(*pack),
                _ if inline_bytes(object).is_some() => is_output && object.handle.len_bytes > 0,
                _ => true,
            };
            if needs_work {
                roots.push((index, self.root(object).await?));
            }
        }
        if roots.is_empty() {
            return Ok(Vec::new());
        }
        let mut pending =
            self.await_packs(roots.iter().map(|it| it.1).collect(), durability).await?;
        if durability == Durability::Arguments {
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
        let receipts = std::mem::take(&mut pending.receipts);

        // A pack that refers to no other can wait for the next batch of reports. Hints lead to it,
        // the collector cannot drop a pack that it has not heard of, and each holder reports it
        // even if this node dies.
        if !is_output
            && pending.aged.is_empty()
            && pending.own.iter().all(|it| it.facts.refs.is_empty())
        {
            pending.own.into_iter().for_each(|report| node.inventory.report_soon(report));
        } else {
            node.reader.on_runtime(|_| pending.report_to_catalog(node.clone(), is_output)).await?;
        }
        for (index, root) in roots {
            objects[index] = node.cluster.hinted(root.handle(), root.pack);
        }
        Ok(receipts.into_iter().collect())
    }

    /// Ships the packs that are still open, and waits until every pack of this attempt's that is
    /// reachable from `roots` is stored.
    async fn await_packs(&self, roots: Vec<Link>, durability: Durability) -> Result<PendingReport> {
        let copies = if durability == Durability::Output { OUTPUT_COPIES } else { 2 };
        let (needed, borrowed) = self.seal(&roots, copies);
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
            aged: BTreeMap::new(),
            borrowed,
            names,
            roots,
            writer: (self.0.writer, self.owner()),
            unconfirmed,
            receipts: BTreeSet::new(),
        };
        for (pack, Sealed { facts, receipts }) in needed {
            let Shipped { mut holders, since: at } = receipts.await?;
            holders.sort();
            if at.elapsed() < FRESH_FOR {
                pending.receipts.insert(Receipt { holders: holders.clone() });
            } else {
                pending.unconfirmed.insert(pack);
            }
            if at.elapsed() > self.0.node.cluster.tuning.hold() / 2 {
                pending.aged.insert(pack, at);
            }
            pending.own.push(PackReport {
                facts,
                holders,
                names: names_by_pack.remove(&pack).unwrap_or_default(),
            });
        }
        // This frees the packs' memory, which matters in a parent that now waits for children.
        self.ship_sealed(&mut self.0.state.lock(), copies);
        Ok(pending)
    }

    /// Seals and ships the open packs. Returns this attempt's packs that are reachable from
    /// `roots`, and the other writers' packs that those refer to.
    fn seal(&self, roots: &[Link], copies: u8) -> (BTreeMap<PackId, Sealed>, BTreeSet<PackId>) {
        let mut state = self.0.state.lock();
        state.packer.flush();
        self.ship_sealed(&mut state, copies);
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

    /// Holds and registers the packs. Fails if any was collected or pruned before that.
    async fn report_to_catalog(mut self, node: Arc<StoreNode>, is_output: bool) -> Result<()> {
        let (cluster, catalog) = (node.cluster.clone(), &node.cluster.catalog);
        let hold_whole = |packs: Vec<PackId>| {
            catalog.hold_parts(None, packs.into_iter().map(|pack| (pack, PackPart::All)).collect())
        };
        let hold_aged = hold_whole(self.aged.keys().copied().collect());
        let (held, unfound) = futures::try_join!(hold_aged, self.hold_borrowed(&node))?;
        if !unfound.is_empty() {
            self.unconfirmed.extend(unfound);
            self = self.with_copies_confirmed(node.clone()).await?;
            if let Some(pack) = self.hold_borrowed(&node).await?.first() {
                return Err(StoreError::Unavailable(format!("no holder of pack {pack} answers")));
            }
        }
        let Self { mut own, aged, borrowed, names, .. } = self;
        let mut to_raise: Vec<_> = names.iter().map(|&(_, pack)| pack).collect();
        if is_output {
            own.iter_mut().for_each(|report| report.facts.copies = OUTPUT_COPIES);
            to_raise.extend(borrowed);
        }
        // A pack that the catalog does not have may only have been slow to reach a disk. If it was
        // collected, `add` says so, but only for as long as the catalog remembers collected packs;
        // two periods of that are left as a margin. If it was pruned, the second hold fails.
        let remembered = cluster.tuning.hold() * (COLLECTED_PERIODS as u32 - 2);
        let may_be_forgotten = |pack| aged.get(pack).is_none_or(|at| at.elapsed() > remembered);
        if held.missing.iter().any(may_be_forgotten)
            || !catalog.add(own).await?.is_empty()
            || !hold_whole(held.missing).await?.missing.is_empty()
            || !catalog.name(names).await?.is_empty()
        {
            return Err(StoreError::unavailable(
                "what the attempt wrote was collected while it was cut off",
            ));
        }
        if !to_raise.is_empty() {
            tokio::spawn(
                async move { cluster.catalog.raise_copies(to_raise, OUTPUT_COPIES).await },
            );
        }
        Ok(())
    }
}
