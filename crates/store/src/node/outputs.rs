//! Checks a job's outputs against its user's quota, where they need data that had become free.
//!
//! Nobody pays for a finished job's arguments and inner results. But an output that refers to them
//! keeps them for as long as its job, so they must fit in the quota as if they were written again.

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
};

use kiln_catalog::{Exemption, MAX_BATCH_LEN};
use kiln_format::Link;
use kiln_types::{Object, PackId};

use super::{Scratch, StoreNode, waiting::WriteOwner};
use crate::error::Result;

impl Scratch {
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
    /// Charges `user` for the exempt packs of theirs that `roots` need. It looks for them from
    /// `seen`, by the references that a recount would follow.
    async fn end_exemptions(
        self: Arc<Self>,
        user: Arc<str>,
        roots: Vec<Link>,
        mut seen: BTreeSet<PackId>,
        owner: Weak<WriteOwner>,
    ) -> Result<()> {
        let (catalog, mut layer) = (&self.cluster.catalog, Vec::from_iter(seen.iter().copied()));
        let (mut exempt, mut has_ended) = (Vec::new(), false);
        while !layer.is_empty() {
            let found = catalog.inspect(&std::mem::take(&mut layer)).await?;
            for summary in found.into_iter().filter(|it| it.writer.as_ref() == Some(&user)) {
                layer.extend(summary.refs.iter().filter(|&&pack| seen.insert(pack)));
                match summary.exemption {
                    Exemption::None => {}
                    Exemption::Exempt => exempt.push((summary.location.pack, summary.size_bytes)),
                    Exemption::Ended => has_ended = true,
                }
            }
        }
        // Those are in the account already, so all that matters is whether it has any room.
        if has_ended {
            self.charge_older(&user, 1, &owner).await?;
        }
        // References also lead to what was only stored beside the outputs.
        if exempt.len() > 1
            && let Ok(reached) = self.measure(&user, roots).await
            && reached.gap.is_none()
        {
            exempt.retain(|&(pack, _)| reached.has(pack));
        }
        for packs in exempt.chunks(MAX_BATCH_LEN) {
            self.take_up(&user, packs.to_vec(), &owner).await?;
        }
        catalog.exempt(exempt.into_iter().map(|(pack, _)| pack).collect(), Exemption::Ended).await
    }
}
