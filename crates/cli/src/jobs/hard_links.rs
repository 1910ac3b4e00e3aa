//! Finds the files that have names in several of a command's mounts. No tree holds all of those
//! names, so their table is mounted at the command's root.

use std::{
    collections::{BTreeMap, HashMap},
    path::PathBuf,
};

use kiln_files::LinkedName;
use kiln_format::hard_links::{Table, add_file};

/// It is given each mount's place, and the names that were found in it.
pub(super) fn between(mounts: &[(PathBuf, Vec<LinkedName>)]) -> Table {
    let mut files = HashMap::<_, BTreeMap<String, _>>::new();
    for (place, names) in mounts {
        let places = mounts.iter().map(|it| &it.0);
        let inner = Vec::from_iter(places.filter(|it| *it != place && it.starts_with(place)));
        for name in names {
            let path = PathBuf::from_iter(place.iter().chain(&name.path));
            if !inner.iter().any(|it| path.starts_with(it)) {
                files.entry(name.file).or_default().insert(path.to_string_lossy().into(), place);
            }
        }
    }
    let mut table = Table::new();
    for names in files.values().filter(|it| it.values().min() != it.values().max()) {
        add_file(&mut table, names.keys().map(String::as_str));
    }
    table
}
