//! Says which files are sources, by where they are and what version control knows. It looks at no times.
//!
//! - In a Git checkout, a source is a file that Git tracks, or a new one: Git does not ignore it, and the
//!   last commit does not have its name.
//! - Elsewhere, it is a file that no `.gitignore` names.
//! - In a build folder, of this project or another, only a tracked file is a source.
//!
//! A folder that is ignored, or is in a build folder, starts afresh if it holds this project, or a project
//! or packages that were unpacked there, or if `--dir` names it.

use std::{fs, rc::Rc};

use ahash::AHashMap;
use kiln_files::{IgnoreFile, ignored_by};

use super::checkout::Checkout;
use crate::{
    farm::{
        list::is_broad,
        mirror::Stamp,
        paths::{self, is_within, names_in},
    },
    project::TOP_FILES,
};

/// Generators leave one of these at the top of a build folder.
const BUILD_MARKS: [&str; 4] = ["CMakeCache.txt", "build.ninja", "config.status", "meson-private"];
/// Python's and conda's environments have one of these, or a name that ends so.
const PACKAGE_MARKS: [&str; 3] = [".dist-info", "conda-meta", "pyvenv.cfg"];

const IGNORED: &str = "Git ignores it";
const IN_BUILD_FOLDER: &str = "it is in a build folder";
const EXPECTED: &str = "the last commit names it, but Git does not track it";

pub struct Sources {
    build_folder: String,
    /// Whether the build folder has the project's sources in it.
    is_in_source: bool,
    /// The top of the project's sources.
    top: String,
    /// The places that `--dir` names.
    requested: Vec<String>,
    areas: AHashMap<String, Rc<Area>>,
}

/// What holds in one folder.
#[derive(Clone, Default)]
struct Area {
    checkout: Option<Rc<Checkout>>,
    /// The `.gitignore` files in it and above it, outermost first. Git has the say in a checkout.
    ignore_files: Vec<Rc<IgnoreFile>>,
    /// Why only tracked files are sources here.
    refusal: Option<&'static str>,
    /// Whether a package manager has filled it.
    is_installed: bool,
}

impl Area {
    fn ignores(&self, place: &str, is_folder: bool) -> bool {
        let files = Vec::from_iter(self.ignore_files.iter().map(|it| &**it));
        ignored_by(&files, place.as_ref(), is_folder).is_some()
    }
}

impl Sources {
    pub fn new(build_folder: &str, is_in_source: bool, top: &str, requested: Vec<String>) -> Self {
        let (build_folder, top) = (build_folder.into(), top.into());
        Self { build_folder, is_in_source, top, requested, areas: AHashMap::new() }
    }

    /// Fails with a clause that says why the file at `place` is not a source.
    pub fn check(&mut self, place: &str) -> Result<(), &'static str> {
        let area = self.area(paths::parent(place));
        match (&area.checkout, area.refusal) {
            (Some(checkout), _) if checkout.tracks(place) => Ok(()),
            (_, Some(why)) => Err(why),
            (Some(checkout), None) if !checkout.is_untracked(place) => Err(IGNORED),
            (Some(checkout), None) if checkout.expects(place) => Err(EXPECTED),
            (None, None) if area.ignores(place, false) => Err(IGNORED),
            _ => Ok(()),
        }
    }

    /// Whether the file has the bytes of its checkout's last commit, so that it does not matter who wrote it.
    pub fn is_committed(&mut self, place: &str, stamp: Stamp) -> bool {
        let area = self.area(paths::parent(place));
        area.checkout.as_ref().is_some_and(|it| it.tracks(place) && it.is_committed(place, stamp))
    }

    /// Whether a folder may have sources in it.
    pub fn may_be_in(&mut self, folder: &str) -> bool {
        self.area(folder).refusal.is_none()
    }

    fn area(&mut self, folder: &str) -> Rc<Area> {
        if let Some(area) = self.areas.get(folder) {
            return area.clone();
        }
        let mut area = match Checkout::open(folder) {
            Some(checkout) => Area { checkout: Some(checkout.into()), ..Area::default() },
            None if folder == "/" => Area::default(),
            None => {
                let above = self.area(paths::parent(folder));
                self.enter(Area::clone(&above), folder)
            }
        };
        let path = paths::join(folder, ".gitignore");
        if !area.is_installed && fs::metadata(&path).is_ok_and(|it| it.is_file()) {
            match fs::read(path).and_then(|it| IgnoreFile::parse(folder.as_ref(), &it)) {
                Ok(file) => area.ignore_files.push(file.into()),
                Err(_) if area.checkout.is_some() => {}
                Err(_) => area.refusal = Some("a .gitignore above it cannot be read"),
            }
        }
        let area = Rc::new(area);
        self.areas.insert(folder.into(), area.clone());
        area
    }

    /// What holds in `folder`, given the `area` above it.
    fn enter(&self, mut area: Area, folder: &str) -> Area {
        let is_top = is_within(&self.top, folder) || self.requested.iter().any(|it| it == folder);
        if self.is_build_folder(folder, is_top) {
            return Area { refusal: Some(IN_BUILD_FOLDER), ..area };
        } else if area.checkout.as_ref().is_some_and(|it| it.tracks_below(folder)) {
            return area;
        }
        // A checkout that has nothing of a project only happens to be above it.
        area.checkout.take_if(|_| is_top);
        let is_ignored = || match &area.checkout {
            Some(checkout) => !checkout.has_untracked_below(folder),
            None => area.ignores(folder, true),
        };
        let is_mark = |name: String| PACKAGE_MARKS.iter().any(|it| name.ends_with(it));
        if has_any(folder, &PACKAGE_MARKS[1..]) {
            Area { is_installed: true, ..Area::default() }
        } else if area.refusal.is_none() && !is_ignored() {
            area
        } else if is_top || has_any(folder, &TOP_FILES) {
            Area::default()
        } else if names_in(folder).any(is_mark) {
            Area { is_installed: true, ..Area::default() }
        } else {
            Area { refusal: area.refusal.or(Some(IGNORED)), ..area }
        }
    }

    fn is_build_folder(&self, folder: &str, is_top: bool) -> bool {
        if is_within(&self.build_folder, folder) {
            return folder == self.build_folder && !self.is_in_source;
        }
        !is_top
            && has_any(folder, &BUILD_MARKS)
            && !has_any(folder, &TOP_FILES)
            && !has_any(folder, &["configure"])
            && !is_broad(folder)
    }
}

fn has_any(folder: &str, names: &[&str]) -> bool {
    names.iter().any(|it| Stamp::at(&paths::join(folder, it)).is_some())
}
