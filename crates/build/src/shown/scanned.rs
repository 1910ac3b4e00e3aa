//! What each folder held when it was sent, including what was left out.

use ahash::AHashMap;
use parking_lot::Mutex;

use crate::{
    disk::{PYTHON_CACHE, is_bookkeeping},
    listing::Entry,
    paths,
};

#[derive(Default)]
pub struct Scanned {
    folders: Mutex<AHashMap<String, Vec<Entry>>>,
    /// The files that were sent, and have several names.
    pub(super) linked: Mutex<Vec<String>>,
}

impl Scanned {
    pub fn add_folder(&self, place: &str) {
        self.folders.lock().entry(place.into()).or_default();
    }

    /// Notes an entry, whether or not it is sent. It passes over what a listing leaves out.
    pub fn add_entry(&self, place: &str, mode: u32) {
        let (folder, name) = paths::split(place);
        if !is_bookkeeping(name)
            && name != PYTHON_CACHE
            && let Some(folder) = self.folders.lock().get_mut(folder)
        {
            folder.push(Entry::new(name, mode));
        }
    }

    pub fn names(&self, folder: &str) -> Option<Vec<Entry>> {
        self.folders.lock().get(folder).cloned()
    }
}
