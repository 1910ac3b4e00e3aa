//! Notices when it is too late to run a step here.
//!
//! A step that falls back starts later than it seemed to. Say that it begins by emptying a folder of the
//! project, and that the user then moves a file there. Under Ninja the file would stay, and a late start
//! would delete it. A try on the farm shows what the step would touch, so such a step fails instead.

use std::fs;

use super::{
    accept::Terms,
    mirror::{Mirror, Node, Stamp},
    outputs::{Change, Effects},
    paths,
};

/// Something here that has changed since a step was sent, and that the step would undo.
pub struct Clash {
    pub place: String,
    /// Whether it is a file that has new bytes, as one that several steps add to has.
    pub is_edit: bool,
}

/// `mirror` is what the try saw. Nobody keeps work in the build folder, and steps share much there.
pub fn clashes(terms: &Terms, effects: &Effects, mirror: &Mirror) -> Vec<Clash> {
    let is_users =
        |it: &&String| !paths::is_within(it, &terms.build_folder) && !terms.may_write(it);
    let mut clashes = Vec::new();
    let written = effects.changes.iter().filter(|it| !matches!(it.1, Change::Removed));
    for place in written.map(|it| &it.0).filter(is_users) {
        let now = Stamp::at(place);
        if matches!(mirror.get(place), Some(Node::File { stamp, .. } | Node::Blank { stamp, .. }) if now != Some(*stamp))
            && now.is_none_or(|it| it.changed_ns >= terms.began_ns)
        {
            clashes.push(Clash { place: place.clone(), is_edit: now.is_some() });
        }
    }
    // To move a folder changes its own time, and none of its files'.
    let removed = effects.removed.iter().filter(is_users);
    let mut unvisited = Vec::from_iter(removed.map(|it| (it.clone(), false)));
    while let Some((place, is_in_moved_folder)) = unvisited.pop() {
        let Ok(metadata) = fs::symlink_metadata(&place) else { continue };
        let stamp = Stamp::at(&place).unwrap_or_default();
        let is_new = is_in_moved_folder || stamp.changed_ns >= terms.began_ns;
        if !metadata.is_dir() {
            clashes.extend(is_new.then_some(Clash { place, is_edit: false }));
            continue;
        }
        // A folder whose entries have changed has a new time of modification too.
        let is_moved = is_in_moved_folder || is_new && stamp.modified_ns < terms.began_ns;
        let entries = fs::read_dir(&place).into_iter().flatten().flatten();
        unvisited.extend(entries.map(|it| (it.path().to_string_lossy().into(), is_moved)));
    }
    clashes
}
