//! What a job was sent at each place, according to the trees themselves.

use std::collections::BTreeMap;

use ahash::AHashMap;
use kiln_client::Client;
use kiln_driver::Inputs;
use kiln_files::LocalFiles;
use kiln_types::{Item, Object};
use parking_lot::RwLock;

use crate::{
    disk::State,
    error::{Result, from_cluster},
    paths::{self, Mapping},
};

pub struct Sent {
    files: LocalFiles,
    /// By their places.
    trees: BTreeMap<String, Object>,
    /// The places that have been looked up.
    known: RwLock<AHashMap<String, State>>,
}

impl Sent {
    pub fn new(client: &Client, inputs: &Inputs, mapping: &Mapping) -> Self {
        let folders = inputs.folders.iter().map(|it| (mapping.inward(&it.0), it.1.clone()));
        let trees = folders.chain([("/".into(), inputs.image.clone())]).collect();
        Self { files: client.files(), trees, known: RwLock::default() }
    }

    /// `None` if the place has not been looked up.
    pub fn state(&self, place: &str) -> Option<State> {
        self.known.read().get(place).cloned()
    }

    pub fn knows(&self, place: &str) -> bool {
        self.known.read().contains_key(place)
    }

    pub async fn look_up(&self, place: &str) -> Result<Option<Item>> {
        let tree = paths::ancestors(place).find_map(|it| self.trees.get_key_value(it));
        let Some((top, tree)) = tree else { return Ok(None) };
        let path = place[top.len()..].trim_start_matches('/');
        let item = self.files.item_in(tree, path).await.map_err(from_cluster)?;
        self.known.write().insert(place.into(), item.as_ref().map_or(State::Missing, State::from));
        Ok(item)
    }

    /// Looks up `place` and all that was sent below it, and returns those places.
    pub async fn look_up_all(&self, place: &str) -> Result<Vec<String>> {
        let Some(item) = self.look_up(place).await? else { return Ok(Vec::new()) };
        let all = self.files.with_all_below(place.as_ref(), item).await.map_err(from_cluster)?;
        let all = all.iter().map(|it| (it.0.to_string_lossy().into_owned(), State::from(&it.1)));
        self.known.write().extend(all.clone());
        Ok(all.map(|it| it.0).collect())
    }
}

impl From<&Item> for State {
    fn from(item: &Item) -> Self {
        match item {
            &Item::File { ref object, executable } => {
                Self::File { handle: object.handle, executable }
            }
            Item::Folder(_) => Self::Folder,
            Item::Symlink(target) => Self::Symlink(target.clone()),
        }
    }
}
