//! What a checkout's `.gitignore` files name.

use std::{
    collections::HashMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;

use super::ignore::IgnoreFile;

/// The files that apply in a folder, nearest first.
type Rules = Arc<[Arc<IgnoreFile>]>;

/// Reads each folder's rules once.
#[derive(Default)]
pub struct GitIgnores(Mutex<HashMap<PathBuf, Rules>>);

impl GitIgnores {
    /// Whether a rule names this absolute path itself, and not only a folder above it.
    pub fn has(&self, path: &Path, is_folder: bool) -> bool {
        let rules = path.parent().map(|it| self.rules_in(it)).unwrap_or_default();
        rules.iter().find_map(|it| it.ignores(path, is_folder)) == Some(true)
    }

    fn rules_in(&self, folder: &Path) -> Rules {
        if let Some(rules) = self.0.lock().get(folder) {
            return rules.clone();
        }
        let above = folder.parent().filter(|_| !folder.join(".git").exists());
        let above = above.map(|it| self.rules_in(it)).unwrap_or_default();
        let files = [".gitignore", ".git/info/exclude"].map(|it| folder.join(it));
        let texts = files.iter().filter(|it| it.is_file()).flat_map(fs::read);
        let own = texts.flat_map(|it| IgnoreFile::parse_as_git(folder, &it)).map(Arc::new);
        let rules = Rules::from_iter(own.chain(above.iter().cloned()));
        self.0.lock().insert(folder.into(), rules.clone());
        rules
    }
}
