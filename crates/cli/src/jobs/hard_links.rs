//! Finds the files that have several names among a command's mounts.

use std::{collections::HashMap, path::PathBuf};

use kiln_command::{LinkedPaths, MAX_LIST_BYTES, encode_hard_links};
use kiln_files::LinkedName;

use crate::output::note;

/// More than a list counts for a path's NUL and pointer, and for its share of those after a file.
const PATH_OVERHEAD_BYTES: usize = 16;

/// Makes the list for a command's settings, given each mount's place and the names found in it.
pub(super) fn list(mounts: &[(PathBuf, Vec<LinkedName>)]) -> String {
    let mut files = HashMap::<_, LinkedPaths>::new();
    for (place, names) in mounts {
        let places = mounts.iter().map(|it| &it.0);
        let inner = Vec::from_iter(places.filter(|it| *it != place && it.starts_with(place)));
        for name in names {
            let path = PathBuf::from_iter(place.iter().chain(&name.path));
            if !inner.iter().any(|it| path.starts_with(it)) {
                files.entry(name.file).or_default().push(path.to_string_lossy().into());
            }
        }
    }
    let mut files = Vec::from_iter(files.into_values().filter(|paths| paths.len() > 1));
    files.iter_mut().for_each(|paths| paths.sort_unstable());
    files.sort_unstable();
    let (count, mut list_bytes) = (files.len(), 0);
    files.retain(|paths| {
        list_bytes += paths.iter().map(|it| (it.len() + PATH_OVERHEAD_BYTES) as u64).sum::<u64>();
        list_bytes <= MAX_LIST_BYTES
    });
    if files.len() < count {
        note(format!("note: it sees the names of {} files as copies", count - files.len()));
    }
    encode_hard_links(&files)
}
