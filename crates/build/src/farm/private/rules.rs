//! Says which files are private: by `.kilnignore` files, by their names and by their modes.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use ahash::AHashMap;
use kiln_files::{Exclusion, Ignores};
use kiln_image::capture::is_named_like_a_secret;
use rustix::fs::FileType;

use super::Why;
use crate::{
    Options,
    error::{Error, Result},
    farm::{
        image::Territory,
        mirror::Stamp,
        paths::{self, HOME, Resolver, is_within},
    },
    project::Project,
};

pub const OTHERS_MAY_READ: u32 = 0o044;
const STICKY: u32 = 0o1000;

pub struct Rules {
    build_folder: String,
    /// The project's top, if the build folder is elsewhere. Its ignore files then speak of that too.
    distant_top: Option<String>,
    /// The folders that hold the project. Their names and modes, and those above them, say nothing of it.
    homes: Vec<String>,
    /// The places that `--dir` names.
    pub requested: Vec<String>,
    /// Kiln's own state, such as the cluster's credential.
    forbidden: Vec<String>,
    ignores: Ignores,
    /// The first ignore file that could not be read. All that is below it is private.
    pub error: Option<String>,
    folders: AHashMap<String, Folder>,
}

pub enum Verdict {
    Open,
    /// It is in the build folder, and a line that is about that folder or about the sources excludes it. It is
    /// never uploaded, but steps may use what the farm itself has made there.
    OnlyFromFarm(Why),
    Private(Why),
}

#[derive(Clone)]
struct Folder {
    /// Why all that is in it is private, by its name or mode or those of a folder above it.
    closed: Option<Why>,
    /// Whether it is usual there that others may read. Under a umask of 077 it is not, so a closed
    /// file says nothing.
    is_open: bool,
    /// Whether it is like `/tmp` or `/home`, where each user has a closed folder.
    is_shared: bool,
}

impl Rules {
    pub fn new(options: &Options, project: &Project, territory: &Territory) -> Self {
        let mut resolver = Resolver::new(&project.folder);
        let forbidden = options.private.iter().filter_map(|it| it.canonicalize().ok());
        Self {
            build_folder: project.folder.clone(),
            distant_top: project.top.clone().filter(|it| !is_within(&project.folder, it)),
            homes: territory.homes.clone(),
            requested: options.dirs.iter().map(|it| resolver.route(it).end).collect(),
            forbidden: forbidden.map(|it| it.to_string_lossy().into()).collect(),
            ignores: Ignores::default(),
            error: None,
            folders: AHashMap::new(),
        }
    }

    /// Refuses a build whose own ignore files are wrong, or whose `--dir` names something private.
    pub fn check_options(mut self, project: &Project) -> Result<()> {
        for folder in [project.top_or_folder(), &project.folder] {
            _ = self.exclusion(&paths::join(folder, "any"), false);
        }
        for place in self.requested.clone() {
            if let Some(Verdict::Private(why) | Verdict::OnlyFromFarm(why)) =
                Stamp::at(&place).map(|it| self.judge(&place, it.mode))
            {
                return Err(Error::Refused(format!("--dir cannot send what is private: {why}")));
            }
        }
        self.error.map_or(Ok(()), |it| Err(Error::Refused(it)))
    }

    /// Judges what is at `place`, with this `st_mode`.
    pub fn judge(&mut self, place: &str, mode: u32) -> Verdict {
        if self.forbidden.iter().any(|it| is_within(place, it)) {
            return Verdict::Private(format!("{place} is part of Kiln's own state").into());
        } else if is_within(&self.build_folder, place) {
            // Only its name is sent, which every command has. Its other entries get nothing from this.
            return Verdict::Open;
        }
        let kind = FileType::from_raw_mode(mode);
        // A line such as `vendor/` is meant for a symlink to a folder too.
        let is_folder = kind.is_dir() || kind.is_symlink() && Path::new(place).is_dir();
        let is_on_the_way = self.homes.iter().any(|it| is_within(it, place));
        if let Some(why) = self.closed(place, mode, is_folder).filter(|_| !is_on_the_way) {
            return Verdict::Private(why);
        }
        let is_inside = is_within(place, &self.build_folder);
        match self.exclusion(place, is_folder) {
            Err(why) => Verdict::Private(why),
            Ok(Some(it)) if is_inside && Path::new(&self.build_folder).starts_with(&it.path) => {
                Verdict::OnlyFromFarm(it.to_string().into())
            }
            Ok(Some(it)) => Verdict::Private(it.to_string().into()),
            Ok(None) if is_inside => self.judge_from_top(place, is_folder),
            Ok(None) => Verdict::Open,
        }
    }

    /// Judges an entry of a distant build folder as if it were in the project's top.
    fn judge_from_top(&mut self, place: &str, is_folder: bool) -> Verdict {
        let Some(top) = self.distant_top.as_deref().filter(|it| !is_within(place, it)) else {
            return Verdict::Open;
        };
        match self.exclusion(&[top, &place[self.build_folder.len()..]].concat(), is_folder) {
            Ok(None) => Verdict::Open,
            Ok(Some(it)) => {
                Verdict::OnlyFromFarm(format!("{} excludes {place}", it.file.display()).into())
            }
            Err(why) => Verdict::Private(why),
        }
    }

    fn exclusion(&mut self, place: &str, is_folder: bool) -> Result<Option<Exclusion>, Why> {
        self.ignores.exclusion_at(place.as_ref(), is_folder).map_err(|error| {
            self.error.get_or_insert_with(|| error.to_string());
            error.to_string().into()
        })
    }

    /// Why `place` is private by its name or its mode, or by those of a folder above it.
    fn closed(&mut self, place: &str, mode: u32, is_folder: bool) -> Option<Why> {
        if place == "/" || self.homes.iter().any(|it| it == place) {
            return None;
        } else if is_named_like_a_secret(paths::split(place).1, is_folder) {
            return Some(format!("{place} is named like a key or a credential").into());
        } else if is_folder && self.requested.iter().any(|it| it == place) {
            return None;
        }
        let around = self.folder(paths::parent(place));
        let is_closed = mode & OTHERS_MAY_READ == 0
            && around.is_open
            && !(is_folder && (around.is_shared || is_usually_closed(place)));
        let own = || is_closed.then(|| format!("{place} may be read only by its owner").into());
        around.closed.or_else(own)
    }

    fn folder(&mut self, place: &str) -> Folder {
        if let Some(folder) = self.folders.get(place) {
            return folder.clone();
        }
        // What does not exist yet is judged again once it does.
        let mode = match fs::metadata(place) {
            Ok(metadata) => metadata.mode(),
            Err(error) => {
                let closed = Some(format!("{place}: {error}").into());
                return Folder { closed, is_open: false, is_shared: false };
            }
        };
        let folder = Folder {
            closed: self.closed(place, mode, true),
            is_open: mode & OTHERS_MAY_READ != 0 || has_mostly_open_files(place),
            is_shared: mode & STICKY != 0 || place == "/home",
        };
        self.folders.insert(place.into(), folder.clone());
        folder
    }
}

/// Whether it is a folder that is closed on most machines, and in which tools are installed.
fn is_usually_closed(folder: &str) -> bool {
    let below_home = HOME.as_deref().and_then(|home| folder.strip_prefix(home));
    below_home.is_some_and(|it| ["", "/.cache", "/.local", "/.local/share"].contains(&it))
}

fn has_mostly_open_files(folder: &str) -> bool {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let files = entries.filter_map(|it| it.metadata().ok()).filter(fs::Metadata::is_file);
    files.map(|it| if it.mode() & OTHERS_MAY_READ != 0 { 1 } else { -1 }).sum::<i64>() > 0
}
