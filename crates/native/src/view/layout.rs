//! Where a command's objects are in its view.

use std::{collections::BTreeMap, sync::Arc};

use kiln_command::OWN_SCRATCH;
use kiln_format::{hard_links::check_mount, image, modes};
use kiln_observation::{ObjectId, Recorder};
use kiln_types::ObjectKind;

use super::{ROOT, STDIN};
use crate::{Command, Error, MAX_PATH_BYTES, Mount};

/// Folders of the root that the sandbox mounts over.
const RESERVED: [&str; 2] = ["dev", "proc"];
const SCRATCH: &str = "tmp";
/// This is scratch too, and shows through the sandbox's own `/dev`.
const SHARED_MEMORY: [&str; 3] = [ROOT, "dev", "shm"];
const MAX_NAME_BYTES: usize = 255;
/// A layout is dropped recursively.
const MAX_DEPTH: usize = 255;

/// A path at which something is mounted, or one that leads to such a path.
#[derive(Clone, Default)]
pub(super) struct Layout {
    pub(super) content: Content,
    pub(super) inner: BTreeMap<String, Arc<Layout>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Content {
    /// The folder that the mount above has here, or else an empty one.
    #[default]
    Inherited,
    /// An empty folder. Lookups in it are not recorded, and what is written there is not kept.
    Scratch,
    /// Nothing, whatever the mount above has here.
    Hidden,
    Mounted {
        object: ObjectId,
        terms: Terms,
    },
}

/// What holds for all that is in one mount.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Terms {
    pub(super) times: Option<ObjectId>,
    pub(super) notes_reads: bool,
    /// Whether the table of modes applies, as it does to all but the image.
    pub(super) has_modes: bool,
}

impl Layout {
    /// The layout of a view's top folder.
    pub(super) fn of(command: &Command, recorder: &Recorder) -> Result<Self, Error> {
        let is_a = |id, kind| recorder.granted(id).is_some_and(|it| it.handle.kind == kind);
        let mut top = Self::default();
        for name in RESERVED.into_iter().chain([SCRATCH]) {
            top.at(&[ROOT, name]).content = Content::Scratch;
        }
        top.at(&SHARED_MEMORY).content = Content::Scratch;
        if command.env.iter().any(|it| it.0 == "TMPDIR" && it.1 == OWN_SCRATCH) {
            top.at(&[ROOT, &OWN_SCRATCH[1..]]).content = Content::Scratch;
        }
        top.at(&[ROOT, image::FOLDER]).content = Content::Hidden;
        if let Some(object) = command.stdin {
            if !is_a(object, ObjectKind::Blob) {
                return Err(Error::Invalid("standard input must be a blob".into()));
            }
            let of_file = Terms { times: command.stdin_times, notes_reads: false, has_modes: true };
            let terms = command.stdin_offset.map_or(Terms::default(), |_| of_file);
            top.at(&[STDIN]).content = Content::Mounted { object, terms };
        }
        let mut files = Vec::new();
        for &Mount { ref path, object, times, notes_reads } in &command.mounts {
            let refuse = |why| Error::Invalid(format!("cannot mount at {path:?}: {why}"));
            let names = names(path).map_err(refuse)?;
            let place = top.at(&names);
            if matches!(place.content, Content::Mounted { .. }) {
                return Err(refuse("something else is mounted there"));
            } else if recorder.granted(object).is_none() {
                return Err(refuse("the command does not hold that object"));
            } else if times.is_some_and(|it| !is_a(it, ObjectKind::Tree)) {
                return Err(refuse("its table of times is not a tree"));
            } else if names.get(1) == Some(&modes::TABLE)
                && (names.len() > 2 || !is_a(object, ObjectKind::Tree))
            {
                return Err(refuse("only a table of modes can be there"));
            }
            recorder
                .granted(object)
                .map_or(Ok(()), |it| check_mount(path, it.handle))
                .map_err(refuse)?;
            let terms = Terms { times, notes_reads, has_modes: names != [ROOT] };
            place.content = Content::Mounted { object, terms };
            files.extend(is_a(object, ObjectKind::Blob).then_some((path, names)));
        }
        match files.iter().find(|(_, names)| !top.at(names).inner.is_empty()) {
            Some((path, _)) => Err(Error::Invalid(format!("{path:?} must be a folder"))),
            None => Ok(top),
        }
    }

    /// Hides and returns the table that is mounted at this name in the root.
    pub(super) fn take_table(&mut self, name: &str) -> Option<ObjectId> {
        let Content::Mounted { object, .. } = self.inner.get(ROOT)?.inner.get(name)?.content else {
            return None;
        };
        *self.at(&[ROOT, name]) = Self { content: Content::Hidden, ..Self::default() };
        Some(object)
    }

    pub(super) fn has_mounts(&self) -> bool {
        matches!(self.content, Content::Mounted { .. })
            || self.inner.values().any(|it| it.has_mounts())
    }

    fn at(&mut self, names: &[&str]) -> &mut Self {
        names.iter().fold(self, |it, &name| Arc::make_mut(it.inner.entry(name.into()).or_default()))
    }
}

/// The names that lead from a view's top folder to a mount.
fn names(path: &str) -> Result<Vec<&str>, &'static str> {
    let names = path.split('/').filter(|name| !["", "."].contains(name));
    let names = Vec::from_iter([ROOT].into_iter().chain(names));
    let is_long = |name: &&str| name.len() > MAX_NAME_BYTES;
    if !path.starts_with('/') || path.contains('\0') || names.contains(&"..") {
        Err("use an absolute path, without `..`")
    } else if path.len() > MAX_PATH_BYTES || names.len() > MAX_DEPTH || names.iter().any(is_long) {
        Err("the path is too long")
    } else if names.get(1).is_some_and(|it| RESERVED.contains(it) || *it == image::FOLDER)
        && !names.starts_with(&SHARED_MEMORY)
    {
        Err("/dev, /proc and /.kiln-image belong to the sandbox")
    } else {
        Ok(names)
    }
}
