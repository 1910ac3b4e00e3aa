//! Which folder was at each place when it was sent, and what it held.
//!
//! The sandbox does not say which bytes a step read, and moving a folder changes no time of the
//! files in it. So only this shows that what is here now is not what the step saw.

use ahash::AHashMap;
use parking_lot::Mutex;
use rustix::fs::{Stat, stat};

use crate::{
    disk::{PYTHON_CACHE, is_bookkeeping},
    paths,
};

#[derive(Default)]
pub struct Scanned {
    folders: Mutex<AHashMap<String, Folder>>,
    /// The files that were sent, and have several names.
    pub(super) linked: Mutex<Vec<String>>,
}

struct Folder {
    stat: Stat,
    names: Vec<String>,
}

impl Scanned {
    pub fn add_folder(&self, place: &str, stat: Stat) {
        self.folders.lock().entry(place.into()).or_insert(Folder { stat, names: Vec::new() });
    }

    /// Notes an entry, whether or not it is sent. It passes over what a listing leaves out.
    pub fn add_entry(&self, place: &str) {
        let (folder, name) = paths::split(place);
        if !is_bookkeeping(name)
            && name != PYTHON_CACHE
            && let Some(folder) = self.folders.lock().get_mut(folder)
        {
            folder.names.push(name.into());
        }
    }

    /// To be called when the build removes or replaces what is at `place`.
    pub fn forget(&self, place: &str) {
        let mut folders = self.folders.lock();
        if folders.contains_key(place) {
            folders.retain(|it, _| !paths::is_within(it, place));
        }
    }

    pub fn names(&self, folder: &str) -> Option<Vec<String>> {
        self.folders.lock().get(folder).map(|it| it.names.clone())
    }

    /// Whether something else is now where this folder was. `None` if it was not scanned.
    pub fn is_replaced(&self, folder: &str) -> Option<bool> {
        let then = self.folders.lock().get(folder)?.stat;
        Some(stat(folder).is_ok_and(|it| (it.st_dev, it.st_ino) != (then.st_dev, then.st_ino)))
    }
}
