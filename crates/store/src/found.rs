//! Holds the objects that an attempt has found by their handles, which its job does not keep: the
//! modules of its children, and other copies of what it was given and cannot read.

use std::collections::BTreeMap;

use kiln_catalog::PackPart;
use kiln_format::Link;
use kiln_objects::{Result, StoreError};
use kiln_types::{FIRST_OPERATOR, Handle, HoldEpoch, Home, Object, PackId, RecordSet};

use super::Scratch;

/// A guest that spawns from its own blobs could find any number of modules.
const MAX_FOUND: usize = 16_384;

#[derive(Default)]
pub(super) struct Found {
    /// Each copy that is held by its name, with the epoch of its latest hold.
    held: BTreeMap<(Handle, PackId), HoldEpoch>,
    /// The copy that is to be used of each object.
    chosen: BTreeMap<Handle, PackId>,
    /// The records of earlier attempts that may be linked to, with the epoch of their latest hold.
    pub earlier: BTreeMap<PackId, (RecordSet, HoldEpoch)>,
}

impl Found {
    /// The holds that were not made since `epoch` opened.
    pub fn older_than(&self, epoch: HoldEpoch) -> Vec<(PackId, PackPart)> {
        let older = self.held.iter().filter(|(_, held)| **held < epoch);
        let names = older.map(|(&(handle, pack), _)| (pack, PackPart::Name(handle)));
        let earlier = self.earlier.iter().filter(|(_, (_, held))| *held < epoch);
        names.chain(earlier.map(|(&pack, it)| (pack, PackPart::Records(it.0.clone())))).collect()
    }
}

impl Scratch {
    /// Like [`Reader::resolve`](crate::Reader::resolve), but the object stays held while this scratch lives.
    pub async fn resolve(&self, handle: Handle) -> Result<Option<Object>> {
        let node = &self.0.node;
        if let Some(&pack) = self.0.state.lock().found.chosen.get(&handle) {
            return Ok(Some(node.cluster.hinted(handle, pack)));
        }
        let epoch = node.cluster.epoch();
        let found = node.reader.resolve(handle).await?;
        if let Some(Object { home: Home::Pack { pack, .. }, .. }) = found {
            self.note_found(handle, pack, epoch)?;
        }
        Ok(found)
    }

    /// Whether it holds anything that it did not write.
    pub fn has_found_any(&self) -> bool {
        let found = &self.0.state.lock().found;
        !(found.held.is_empty() && found.earlier.is_empty())
    }

    /// Call this after reading a tree. If the read had to go on to another copy of it, the entries
    /// link into that copy, so this holds it.
    pub async fn hold_stand_in(&self, tree: &Object) -> Result<()> {
        let (reader, handle) = (&self.0.node.reader, tree.handle);
        let Some(pack) = reader.stand_in(tree) else { return Ok(()) };
        if self.0.state.lock().found.held.contains_key(&(handle, pack)) {
            return Ok(());
        }
        if !self.hold_copy(handle, pack).await? {
            reader.forget_stand_in(tree);
            return Err(StoreError::Unavailable(format!("a copy of {handle} has just gone")));
        }
        Ok(())
    }

    /// Points the hints of any of `objects` that cannot be read whole at a copy that can.
    pub async fn relocate_unreadable(&self, objects: &mut [Object]) -> Result<()> {
        for object in &*objects {
            let Some(root) = self.0.node.reader.hinted_root(object) else { continue };
            self.relocate(root, true).await?;
        }
        self.use_found_copies(objects);
        Ok(())
    }

    /// Looks for a copy of an object, other than the one under `root`, whose holders vouch for all
    /// its links now. Returns whether it found one. If `may_be_whole`, `root` is tried first.
    pub(super) async fn relocate(&self, root: Link, may_be_whole: bool) -> Result<bool> {
        let (node, user) = (self.0.node.clone(), self.0.user.clone());
        let find = async move {
            let user = user.as_deref().unwrap_or(FIRST_OPERATOR);
            node.other_whole_copy(user, root, may_be_whole).await
        };
        match self.0.node.reader.on_runtime(|_| find).await? {
            Some(pack) => self.hold_copy(root.handle(), pack).await,
            None => Ok(false),
        }
    }

    /// Points hints at the copies that this scratch has found.
    pub(super) fn use_found_copies(&self, objects: &mut [Object]) {
        let state = self.0.state.lock();
        for object in objects {
            if let Home::Pack { pack: hinted, .. } = object.home
                && let Some(&pack) = state.found.chosen.get(&object.handle)
                && !self.owns(hinted)
            {
                *object = self.0.node.cluster.hinted(object.handle, pack);
            }
        }
    }

    /// Makes sure that all that it has found has been held since `epoch` opened.
    pub(super) async fn hold_found(&self, epoch: HoldEpoch) -> Result<()> {
        let parts = self.0.state.lock().found.older_than(epoch);
        if parts.is_empty() {
            return Ok(());
        }
        if !self.hold_names(parts.clone()).await? {
            return Err(StoreError::unavailable("what the attempt had found has been collected"));
        }
        let Found { held, earlier, .. } = &mut self.0.state.lock().found;
        for (pack, part) in parts {
            if let PackPart::Name(handle) = part {
                held.entry((handle, pack)).and_modify(|it| *it = epoch.max(*it));
            } else {
                earlier.entry(pack).and_modify(|it| it.1 = epoch.max(it.1));
            }
        }
        Ok(())
    }

    /// Holds a named copy, and uses it from now on. Returns false if it has lost its name.
    async fn hold_copy(&self, handle: Handle, pack: PackId) -> Result<bool> {
        let epoch = self.0.node.cluster.epoch();
        let is_held = self.hold_names(vec![(pack, PackPart::Name(handle))]).await?;
        if is_held {
            self.note_found(handle, pack, epoch)?;
        }
        Ok(is_held)
    }

    async fn hold_names(&self, parts: Vec<(PackId, PackPart)>) -> Result<bool> {
        let reader = &self.0.node.reader;
        let held = reader.on_runtime(|it| async move { it.catalog.hold_parts(None, parts).await });
        Ok(held.await?.missing.is_empty())
    }

    fn note_found(&self, handle: Handle, pack: PackId, epoch: HoldEpoch) -> Result<()> {
        let mut state = self.0.state.lock();
        if state.found.held.len() >= MAX_FOUND {
            let reason = format!("one task may use at most {MAX_FOUND} embedded modules");
            return Err(StoreError::Invalid(reason));
        }
        state.found.held.insert((handle, pack), epoch);
        state.found.chosen.insert(handle, pack);
        self.list(&mut state);
        Ok(())
    }
}
