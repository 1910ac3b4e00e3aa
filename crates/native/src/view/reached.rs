//! Says where a command's names led, so that its caller can tell what it really ran and opened.

use kiln_types::Object;

use super::{Found, found::Body};

/// What a command found. Each thing is given with its own name, without its folder.
#[derive(Default)]
pub struct Reached {
    /// The symlinks, with their targets.
    pub symlinks: Vec<(String, String)>,
    /// The regular files.
    pub files: Vec<ReachedFile>,
    /// Whether it listed `/`.
    pub has_listed_root: bool,
    /// Whether it is a compile, and was seen to draw random bytes other than seeds.
    pub has_drawn: bool,
    /// Whether it looked for the time zone, or may have used it unseen. A compiler does so only to write the date, as for `__TIME__`.
    pub has_sought_time_zone: bool,
    /// The whole paths of the mounted files and folders whose extended attributes it, or the overlay, asked for.
    pub attributes_listed: Vec<String>,
}

/// A file that a command found.
pub struct ReachedFile {
    /// Its last name.
    pub name: String,
    /// Its bytes.
    pub object: Object,
    /// Whether the command could have run it.
    pub is_executable: bool,
}

impl Found {
    pub(crate) fn reached(&self, has_drawn: bool) -> Reached {
        let root = self.root().and_then(|it| self.nodes.get(it));
        let has_listed_root = root.is_some_and(|it| it.listing.is_some());
        let has_sought_time_zone = self.time_zone.may_have_been_used();
        let mut reached =
            Reached { has_listed_root, has_drawn, has_sought_time_zone, ..Reached::default() };
        reached.attributes_listed = self.attributes_listed();
        for (name, &index) in self.nodes.iter().flat_map(|it| &it.names) {
            let Some(node) = self.nodes.get(index) else { continue };
            match &node.body {
                Body::Symlink(target) => reached.symlinks.push((name.to_string(), target.clone())),
                Body::File(object, _) => reached.files.push(ReachedFile {
                    name: name.to_string(),
                    object: object.clone(),
                    is_executable: node.attributes.mode & 0o111 != 0,
                }),
                _ => {}
            }
        }
        reached
    }
}
