//! Judges files by what they are: by their names, their modes and `.kilnignore` files.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path, sync::Arc};

use ahash::AHashMap;
use kiln_files::{IGNORE_FILE, IgnoreFile, ignored_by, is_below_strangers_file};
use kiln_image::capture::is_named_like_a_secret;
use rustix::fs::FileType;

use super::Why;
use crate::{
    Options,
    farm::paths::{self, HOME, Resolver, is_within},
};

pub const OTHERS_MAY_READ: u32 = 0o044;
const STICKY: u32 = 0o1000;

pub struct Rules {
    build_folder: String,
    /// The places that `--dir` names. The user has said that these may go.
    pub requested: Vec<String>,
    /// What may not, whatever the user says.
    forbidden: Vec<String>,
    folders: AHashMap<String, Result<Arc<FolderRules>, Why>>,
}

/// What holds in a folder that is not private.
#[derive(Default)]
struct FolderRules {
    /// The ignore files in it and above it, outermost first.
    ignore_files: Vec<Arc<IgnoreFile>>,
    /// Whether it is usual there that others may read. Under a umask of 077 it is not, so a closed
    /// file says nothing.
    is_open: bool,
    /// Whether it is like `/tmp` or `/home`, where each user has a closed folder.
    is_shared: bool,
}

impl Rules {
    pub fn new(options: &Options, build_folder: &str) -> Self {
        let mut resolver = Resolver::new(build_folder);
        let forbidden = options.private.iter().filter_map(|it| it.canonicalize().ok());
        Self {
            build_folder: build_folder.into(),
            requested: options.dirs.iter().map(|it| resolver.route(it).end).collect(),
            forbidden: forbidden.map(|it| it.to_string_lossy().into()).collect(),
            folders: AHashMap::new(),
        }
    }

    /// Whether what is at `place`, with this `st_mode`, may be sent.
    pub fn check(&mut self, place: &str, mode: u32) -> Result<(), Why> {
        if self.is_kilns_own(place) {
            return Err(format!("{place} is part of Kiln's own state").into());
        } else if self.is_requested(place) {
            return Ok(());
        }
        let around = self.folder(paths::parent(place))?;
        self.check_in(&around, place, mode)
    }

    fn is_kilns_own(&self, place: &str) -> bool {
        self.forbidden.iter().any(|it| is_within(place, it))
    }

    /// The rules of a source folder may name the build folder, but are not meant to stop a build.
    fn is_requested(&self, place: &str) -> bool {
        self.requested.iter().chain([&self.build_folder]).any(|it| is_within(it, place))
    }

    /// Judges an entry of a folder that is not private.
    fn check_in(&self, around: &FolderRules, place: &str, mode: u32) -> Result<(), Why> {
        let kind = FileType::from_raw_mode(mode);
        // A line such as `vendor/` is meant for a symlink to a folder too.
        let is_folder = kind.is_dir() || kind.is_symlink() && Path::new(place).is_dir();
        let why = |clause: &str| Err(format!("{place} {clause}").into());
        let ignore_files = Vec::from_iter(around.ignore_files.iter().map(|it| &**it));
        if self.is_requested(place) {
            Ok(())
        } else if let Some(file) = ignored_by(&ignore_files, place.as_ref(), is_folder) {
            why(&format!("is named in {}", file.folder.join(IGNORE_FILE).display()))
        } else if is_named_like_a_secret(paths::split(place).1, is_folder) {
            why("is named like a key or a credential")
        } else if mode & OTHERS_MAY_READ == 0
            && around.is_open
            && !(is_folder && (around.is_shared || is_usually_closed(place)))
        {
            why("may be read only by its owner")
        } else {
            Ok(())
        }
    }

    fn folder(&mut self, place: &str) -> Result<Arc<FolderRules>, Why> {
        if let Some(rules) = self.folders.get(place) {
            return rules.clone();
        }
        // What does not exist yet is judged again once it does.
        let mode = fs::metadata(place).map_err(|error| format!("{place}: {error}"))?.mode();
        let above = self.check(place, mode).and_then(|()| match place {
            "/" => Ok(Arc::default()),
            _ => self.folder(paths::parent(place)),
        });
        let rules = above.and_then(|it| self.enter(&it, place, mode)).map(Arc::new);
        self.folders.insert(place.into(), rules.clone());
        rules
    }

    /// What holds in the folder at `place`, given what holds `above` it.
    fn enter(&self, above: &FolderRules, place: &str, mode: u32) -> Result<FolderRules, Why> {
        let mut ignore_files = above.ignore_files.clone();
        let path = paths::join(place, IGNORE_FILE);
        let is_a_strangers = || {
            let mut below = paths::ancestors(&self.build_folder);
            let below = below.find(|it| paths::parent(it) == place).unwrap_or(&self.build_folder);
            is_within(below, place) && is_below_strangers_file(below.as_ref())
        };
        if Path::new(&path).symlink_metadata().is_ok() && !is_a_strangers() {
            // The files that it names would be sent, so all of them stay.
            let file =
                read_ignore_file(place, &path).map_err(|error| format!("{path}: {error}"))?;
            ignore_files.push(Arc::new(file));
        }
        let is_open = mode & OTHERS_MAY_READ != 0 || has_mostly_open_files(place);
        Ok(FolderRules { ignore_files, is_open, is_shared: mode & STICKY != 0 || place == "/home" })
    }
}

/// Whether it is a folder that is closed on most machines, and in which tools are installed.
fn is_usually_closed(folder: &str) -> bool {
    let below_home = HOME.as_deref().and_then(|home| folder.strip_prefix(home));
    below_home.is_some_and(|it| ["", "/.cache", "/.local", "/.local/share"].contains(&it))
}

fn read_ignore_file(folder: &str, path: &str) -> io::Result<IgnoreFile> {
    if !fs::metadata(path)?.is_file() {
        return Err(io::Error::other("not a file"));
    }
    IgnoreFile::parse(folder.as_ref(), &fs::read(path)?)
}

fn has_mostly_open_files(folder: &str) -> bool {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let files = entries.filter_map(|it| it.metadata().ok()).filter(fs::Metadata::is_file);
    files.map(|it| if it.mode() & OTHERS_MAY_READ != 0 { 1 } else { -1 }).sum::<i64>() > 0
}
