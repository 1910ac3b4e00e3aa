//! Finds the steps that wanted what Ninja or Python keeps for itself, which is never sent.

use std::{fs, path::Path};

use ahash::AHashSet;

use super::{
    Job,
    observed::{LISTED, MISSING},
};
use crate::{disk::PYTHON_CACHE, logs, paths};

impl Job<'_, '_> {
    /// `rows` are the sandbox's list of what a step looked at.
    pub(super) fn lacks_a_kept_file(&self, rows: &[u8]) -> bool {
        let (rows, shown) = (String::from_utf8_lossy(rows), &self.fetcher.shown);
        if !logs::NAMES.iter().chain([&PYTHON_CACHE]).any(|it| rows.contains(it)) {
            return false;
        }
        let rows = rows.split('\0').filter_map(|it| it.split_at_checked(1));
        let inward = |path| self.build.mapping.inward(&format!("/{path}"));
        let rows = Vec::from_iter(rows.map(|(kind, path)| (kind.as_bytes()[0], inward(path))));
        let found = AHashSet::from_iter(rows.iter().filter(|it| it.0 != MISSING).map(|it| &it.1));
        let is_pythons = |it: fs::DirEntry| shown.is_pythons(&it.path().to_string_lossy());
        let mut sent = rows.iter().filter(|it| shown.choice.has(&it.1));
        sent.any(|(kind, place)| match (*kind, paths::split(place)) {
            (LISTED, (_, PYTHON_CACHE)) => {
                fs::read_dir(place).is_ok_and(|it| it.flatten().any(is_pythons))
            }
            // Python does the same with a module's source alone, and has just found that.
            (MISSING, (folder, name)) if shown.is_pythons(place) => {
                let module = name.split('.').next().unwrap_or(name);
                let source = paths::join(paths::parent(folder), &format!("{module}.py"));
                !found.contains(&source) && Path::new(place).exists()
            }
            (MISSING, (_, name)) => logs::NAMES.contains(&name) && Path::new(place).exists(),
            _ => false,
        })
    }
}
