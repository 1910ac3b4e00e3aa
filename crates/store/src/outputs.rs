//! The door at which what a task has written meets its user's quota: just before a job keeps it.
//!
//! Nobody pays for a finished job's arguments and inner results. But an output that refers to them
//! keeps them for as long as its job, so they must fit in the quota as if they were written again.

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
};

use kiln_catalog::{Exemption, PackReport, Purpose};
use kiln_format::Link;
use kiln_objects::Result;
use kiln_types::{Object, PackId};
use parking_lot::Mutex;

use super::{Scratch, StoreNode, waiting::WriteOwner};

impl Scratch {
    /// Checks that those of its `packs` that have not passed before fit in the quota.
    pub(super) async fn admit_own(&self, packs: &[PackReport]) -> Result<()> {
        let user = self.0.user.clone().filter(|_| !self.terms().may_use_margin);
        let (Some(user), false) = (user, packs.is_empty()) else { return Ok(()) };
        let (node, owner) = (self.0.node.clone(), self.owner());
        let sizes = Vec::from_iter(packs.iter().map(|it| (it.facts.id, it.facts.size_bytes)));
        let admitted = self.0.admitted.clone();
        // The lock belongs to the spawned task. A caller may leave this future unpolled while it awaits another
        // call, as a buffered stream does, and that call would wait for ever for a lock that was held here.
        let admit = async move {
            let mut admitted = admitted.lock().await;
            let new = sizes.iter().filter(|(pack, _)| !admitted.contains(pack));
            let size_bytes = new.map(|&(_, size_bytes)| u64::from(size_bytes)).sum();
            // The next recount replaces what shard 0 has admitted, so it must find the packs.
            if node.admit(&user, (Purpose::Keep, size_bytes), &owner).await? {
                node.inventory.report_now();
            }
            admitted.extend(sizes.iter().map(|&(pack, _)| pack));
            Ok(size_bytes)
        };
        let size_bytes = self.0.node.reader.on_runtime(|_| admit).await?;
        self.0.state.lock().loose_bytes -= size_bytes;
        Ok(())
    }

    /// Call this with outputs that [`Self::persist`] has returned.
    pub async fn charge_outputs(&self, outputs: &[Object]) -> Result<()> {
        let node = self.0.node.clone();
        let roots = Vec::from_iter(outputs.iter().filter_map(|it| node.reader.hinted_root(it)));
        let Some(user) = self.0.user.clone().filter(|_| !roots.is_empty()) else { return Ok(()) };
        let (_, mut borrowed) = self.reachable(&self.0.state.lock(), &roots);
        borrowed.extend(roots.iter().map(|root| root.pack).filter(|&pack| !self.owns(pack)));
        if borrowed.is_empty() {
            return Ok(());
        }
        let charge = node.end_exemptions(user, roots, borrowed, self.owner());
        self.0.node.reader.on_runtime(|_| charge).await
    }
}

impl StoreNode {
    /// Admits the exempt packs of `user`'s that `roots` need, and ends their exemption.
    async fn end_exemptions(
        self: Arc<Self>,
        user: Arc<str>,
        roots: Vec<Link>,
        start: BTreeSet<PackId>,
        owner: Weak<WriteOwner>,
    ) -> Result<()> {
        let exempt = Mutex::default();
        let measure = || async {
            let (packs, size_bytes) = self.find_exempt(&user, &roots, start.clone()).await?;
            *exempt.lock() = packs;
            Ok(size_bytes)
        };
        self.admit_measured(&user, Purpose::Keep, measure, &owner).await?;
        self.cluster.catalog.exempt(exempt.into_inner(), Exemption::Ended).await
    }

    /// The exempt packs of `user`'s that `roots` need, and the room that they take. It looks for
    /// them from `seen`, by the references that a recount would follow.
    async fn find_exempt(
        &self,
        user: &Arc<str>,
        roots: &[Link],
        mut seen: BTreeSet<PackId>,
    ) -> Result<(Vec<PackId>, u64)> {
        let mut layer = Vec::from_iter(seen.iter().copied());
        let (mut exempt, mut has_ended) = (Vec::new(), false);
        while !layer.is_empty() {
            let found = self.cluster.catalog.inspect(&std::mem::take(&mut layer)).await?;
            for summary in found.into_iter().filter(|it| it.writer.as_ref() == Some(user)) {
                layer.extend(summary.refs.iter().filter(|&&pack| seen.insert(pack)));
                match summary.exemption {
                    Exemption::None => {}
                    Exemption::Exempt => exempt.push((summary.location.pack, summary.size_bytes)),
                    Exemption::Ended => has_ended = true,
                }
            }
        }
        // References also lead to what was only stored beside the outputs.
        if exempt.len() > 1
            && let Ok(reached) = self.measure(user, roots.to_vec()).await
            && reached.gap.is_none()
        {
            exempt.retain(|&(pack, _)| reached.has(pack));
        }
        // Those that have ended are in the account already, so it need only have some room.
        let size_bytes = exempt.iter().map(|it| u64::from(it.1)).sum::<u64>();
        Ok((exempt.into_iter().map(|(pack, _)| pack).collect(), size_bytes.max(has_ended.into())))
    }
}
