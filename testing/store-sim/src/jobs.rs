//! As much of the ledger as the store depends on: which objects each job keeps.

use std::sync::Arc;

use kiln_protocol::{LiveObjectsPage, ObjectOwner};
use kiln_types::{Home, Object, PackId, ShardId};

/// Its shard, and a number.
pub type JobId = (ShardId, u32);

#[derive(Clone, Default)]
pub struct Job {
    pub user: Arc<str>,
    pub is_finished: bool,
    /// Its arguments and its tasks' results or, once it has finished, its own result.
    pub needed: Vec<Object>,
    /// Those that came as arguments.
    pub arguments: Vec<Object>,
    /// The others, once it has finished.
    pub spare: Vec<Object>,
    /// The results that later jobs may reuse.
    pub reusable: Vec<Object>,
}

impl Job {
    pub fn finish(&mut self, result: Vec<Object>) {
        self.spare = std::mem::replace(&mut self.needed, result);
        self.arguments.clear();
        self.is_finished = true;
    }

    pub fn page(&self) -> LiveObjectsPage {
        let owner = ObjectOwner { user: self.user.clone(), is_live: !self.is_finished };
        LiveObjectsPage {
            objects: vec![(owner, self.needed.clone())],
            spare: self.spare.clone(),
            reusable: vec![(self.user.clone(), self.reusable.iter().filter_map(pack_of).collect())],
            ..LiveObjectsPage::default()
        }
    }
}

pub fn pack_of(object: &Object) -> Option<PackId> {
    if let Home::Pack { pack, .. } = object.home { Some(pack) } else { None }
}
