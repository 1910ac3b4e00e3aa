//! Makes what an attempt has written durable, before a spec or a result refers to it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kiln_catalog::{Added, COLLECTED_PERIODS};
use kiln_types::{Handle, Home, Object, PackId, Receipt};
use tokio::time::Instant;

use super::{Scratch, scratch::Sealed};
use crate::{StoreError, cluster::Cluster, error::Result, read::inline_bytes};

pub(super) const OUTPUT_COPIES: u8 = 3;

/// How well an object is to be kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// For arguments and inner results: two holders, and found by its hints.
    Result,
    /// For what people will ask for: three holders soon, and found by its handle alone.
    Output,
}

/// What the catalog must know before the ledger does.
struct News {
    own: Vec<Added>,
    /// Own packs so old that only renewed holds have kept them, and when each was sealed.
    aged: BTreeMap<PackId, Instant>,
    /// Others' packs that own ones refer to.
    borrowed: BTreeSet<PackId>,
    /// Outputs that others wrote.
    names: Vec<(Handle, PackId)>,
}

impl Scratch {
    /// Returns once all that `objects` refer to is durable, with the objects as they should be
    /// sent on, and receipts for whatever of it this scratch wrote.
    pub async fn persist(
        &self,
        objects: &[Object],
        durability: Durability,
    ) -> Result<(Vec<Object>, Vec<Receipt>)> {
        let is_output = durability == Durability::Output;
        let mut roots = Vec::new();
        for (index, object) in objects.iter().enumerate() {
            let needs_work = match &object.home {
                Home::Pack { pack, .. } => is_output || self.owns(*pack),
                _ if inline_bytes(object).is_some() => is_output && object.handle.len_bytes > 0,
                _ => true,
            };
            if needs_work {
                roots.push((index, object.handle, self.root(object).await?.pack));
            }
        }
        let mut objects = objects.to_vec();
        if roots.is_empty() {
            return Ok((objects, Vec::new()));
        }
        let names: Vec<_> = roots.iter().map(|&(_, handle, pack)| (handle, pack)).collect();
        let news = self.await_packs(&names, if is_output { OUTPUT_COPIES } else { 2 }).await?;
        let receipts = news.own.iter().map(|added| {
            let mut holders = added.holders.clone();
            holders.sort();
            Receipt { holders }
        });
        let receipts: BTreeSet<_> = receipts.collect();

        let node = &self.0.node;
        // A lone pack can wait for the next report: hints lead to it, the collector cannot drop
        // what it has not heard of, and each holder reports it even if this node dies.
        if !is_output && news.aged.is_empty() && news.own.iter().all(|it| it.facts.refs.is_empty())
        {
            news.own.into_iter().for_each(|added| node.inventory.report_soon(added));
        } else {
            node.reader.on_runtime(|cluster| news.tell(cluster, is_output)).await?;
        }
        for (index, handle, pack) in roots {
            objects[index] = node.cluster.hinted(handle, pack);
        }
        Ok((objects, receipts.into_iter().collect()))
    }

    /// Ships what is still open, and waits for every own pack that `roots` lead to.
    async fn await_packs(&self, roots: &[(Handle, PackId)], copies: u8) -> Result<News> {
        let (needed, borrowed) = self.seal(roots, copies);
        let names = roots.iter().copied().filter(|&(_, pack)| !self.owns(pack)).collect();
        let mut news = News { own: Vec::new(), aged: BTreeMap::new(), borrowed, names };
        let mut names_by_pack = BTreeMap::<_, Vec<_>>::new();
        roots
            .iter()
            .for_each(|&(handle, pack)| names_by_pack.entry(pack).or_default().push(handle));
        for (pack, Sealed { facts, at, receipts }) in needed {
            let holders = receipts.await?;
            if at.elapsed() > self.0.node.cluster.tuning.hold() / 2 {
                news.aged.insert(pack, at);
            }
            news.own.push(Added {
                facts,
                holders,
                names: names_by_pack.remove(&pack).unwrap_or_default(),
            });
        }
        // This frees the packs' memory, which matters in a parent that now waits for children.
        self.ship_sealed(&mut self.0.state.lock(), copies);
        Ok(news)
    }

    fn seal(
        &self,
        roots: &[(Handle, PackId)],
        copies: u8,
    ) -> (BTreeMap<PackId, Sealed>, BTreeSet<PackId>) {
        let mut state = self.0.state.lock();
        state.packer.flush();
        self.ship_sealed(&mut state, copies);
        let (mut needed, mut borrowed) = (BTreeMap::new(), BTreeSet::new());
        let mut stack: Vec<_> =
            roots.iter().map(|it| it.1).filter(|&pack| self.owns(pack)).collect();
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

impl News {
    async fn tell(self, cluster: Arc<Cluster>, is_output: bool) -> Result<()> {
        let (Self { mut own, aged, mut borrowed, names }, catalog) = (self, &cluster.catalog);
        let mut to_raise: Vec<_> = names.iter().map(|&(_, pack)| pack).collect();
        if is_output {
            own.iter_mut().for_each(|added| added.facts.copies = OUTPUT_COPIES);
            to_raise.extend(&borrowed);
        }
        borrowed.extend(names.iter().map(|&(_, pack)| pack));
        let hold_borrowed = async {
            let deadline = Instant::now() + cluster.tuning.patience();
            let mut unfound: Vec<_> = borrowed.into_iter().collect();
            loop {
                unfound = cluster.hold_hinted(unfound).await?;
                match unfound.first() {
                    None => return Ok(()),
                    Some(pack) if Instant::now() > deadline => {
                        return Err(StoreError::Unavailable(format!(
                            "no holder of pack {pack} answers"
                        )));
                    }
                    Some(_) => tokio::time::sleep(cluster.tuning.report_delay()).await,
                }
            }
        };
        let hold_aged = catalog.hold(aged.keys().copied().collect());
        let (held, ()) = futures::try_join!(hold_aged, hold_borrowed)?;
        // A missing pack may only have been slow to reach a disk. If it was collected, `add` says
        // so for as long as the catalog remembers. Two periods of that are left as slack.
        let remembered = cluster.tuning.hold() * (COLLECTED_PERIODS as u32 - 2);
        let may_be_forgotten = |pack| aged.get(pack).is_none_or(|at| at.elapsed() > remembered);
        if held.missing.iter().any(may_be_forgotten)
            || !catalog.add(own).await?.is_empty()
            || !catalog.name(names).await?.is_empty()
        {
            return Err(StoreError::unavailable(
                "what the attempt wrote was collected while it was cut off",
            ));
        }
        if !to_raise.is_empty() {
            tokio::spawn(async move { cluster.catalog.raise(to_raise, OUTPUT_COPIES).await });
        }
        Ok(())
    }
}
