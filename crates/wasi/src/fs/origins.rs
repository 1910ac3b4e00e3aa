//! Remembers where each stored or mounted entry first was, so that what a command has moved can keep
//! its permissions on the user's disk. Trees have none.

use super::{FileSystem, FsNodeId, Pages, paths::MAX_PATH_BYTES};
use crate::{Halt, WasiHost};

/// An index into [`FileSystem::origins`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct OriginId(u32);

pub(super) struct Origin {
    /// None for an entry of the root.
    folder: Option<OriginId>,
    name: Box<str>,
    /// Whether the guest has read, moved or linked what was there.
    is_taken: bool,
}

impl FileSystem {
    /// An origin outlives its node, since what has been moved out of a folder outlives the folder.
    pub(super) fn add_origin(
        &mut self,
        host: &mut impl WasiHost,
        folder: FsNodeId,
        name: &str,
    ) -> Result<OriginId, Halt> {
        self.account.charge(host, (2 * size_of::<Origin>() + name.len()) as u64)?;
        self.origins.push(Origin {
            folder: self[folder].origin,
            name: name.into(),
            is_taken: false,
        });
        Ok(OriginId(self.origins.len() as u32 - 1))
    }

    /// Adds the path that `id` has now and its first one to `moves`, each ending with a NUL. It adds
    /// nothing if the guest made it, or if it came from deeper than a user's disk could hold.
    pub(super) fn note_move<'a>(
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
        path: impl Iterator<Item = &'a str>,
        moves: &mut Pages,
    ) -> Result<(), Halt> {
        if let Some(first_path) = self.first_path(id, None) {
            let pair = format!("{}\0{first_path}\0", Vec::from_iter(path).join("/"));
            self.account.charge(host, pair.len() as u64)?;
            moves.write(moves.len(), pair.as_bytes());
        }
        Ok(())
    }

    /// The first path of each entry that the guest removed, replaced or moved, each ending with a NUL.
    pub(crate) fn removals(&mut self, host: &mut impl WasiHost) -> Result<Pages, Halt> {
        let displaced = std::mem::take(&mut self.displaced);
        self.list_of(host, displaced)
    }

    pub(super) fn note_taken(&mut self, id: FsNodeId) {
        if let Some(origin) = self[id].origin {
            self.origins[origin.0 as usize].is_taken = true;
        }
    }

    /// If the guest has left data in its scratch folder: the first path of each entry that it read,
    /// moved or linked, each ending with a NUL.
    pub(crate) fn scratch_sources(
        &mut self,
        host: &mut impl WasiHost,
    ) -> Result<Option<Pages>, Halt> {
        let taken = self.origins.iter().zip(0..).filter(|it| it.0.is_taken);
        let taken = taken.map(|it| OriginId(it.1)).collect();
        self.has_scratch_data().then(|| self.list_of(host, taken)).transpose()
    }

    fn list_of(&mut self, host: &mut impl WasiHost, origins: Vec<OriginId>) -> Result<Pages, Halt> {
        let mut list = Pages::default();
        for origin in origins {
            if let Some(path) = self.path_of(Some(origin), None) {
                self.account.charge(host, path.len() as u64 + 1)?;
                list.write(list.len(), (path + "\0").as_bytes());
            }
        }
        Ok(list)
    }

    /// The path that `id` first had, from a folder that was above it or else from the root.
    pub(super) fn first_path(&self, id: FsNodeId, from: Option<OriginId>) -> Option<String> {
        self.path_of(self[id].origin, from)
    }

    fn path_of(&self, last: Option<OriginId>, from: Option<OriginId>) -> Option<String> {
        let origin =
            |id: Option<OriginId>| Some(&self.origins[id.filter(|_| id != from)?.0 as usize]);
        let upwards = std::iter::successors(origin(last), |it| origin(it.folder));
        let (mut names, mut path_bytes) = (Vec::new(), 0);
        for origin in upwards {
            path_bytes += origin.name.len() + 1;
            if path_bytes > 2 * MAX_PATH_BYTES {
                return None;
            }
            names.push(&*origin.name);
        }
        names.reverse();
        (!names.is_empty()).then(|| names.join("/"))
    }
}
