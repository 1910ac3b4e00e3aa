//! The times that files would have if no recheck had written them.
//!
//! A step is due only by those times. They are kept beside the user's saved edits, and not in the
//! cache, for as long as any step has yet to follow the files.
//!
//! Plain Ninja goes by real times. So between builds the files have those times again, if a step that
//! has yet to follow them could replace an edit.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use ahash::{AHashMap, AHashSet};

use super::last_run::LastRun;
use crate::{
    Options,
    build::Build,
    disk::modified_ns,
    error::{At, Result},
    logs::Logs,
    paths,
    write::set_time,
};

/// A place, its time for Ninja, and the time that a recheck has left on it, once that is known.
type Row = (String, i64, Option<i64>);

#[derive(Default)]
pub struct Renewals {
    /// Where rows are added, unless the build is to change nothing.
    file: Option<PathBuf>,
    /// By a file's time, and then by its inode, since a build file may reach it by any link.
    ninja_ns: AHashMap<i64, AHashMap<u64, i64>>,
    /// The places that are being written.
    open: AHashMap<String, i64>,
    /// Both times of each place.
    pairs_ns: AHashMap<String, [i64; 2]>,
}

impl Renewals {
    /// The build folder must be locked.
    pub fn load(options: &Options, build_folder: &str) -> Result<Self> {
        let Some(edits) = &options.edits_folder else { return Ok(Self::default()) };
        let name = blake3::hash(build_folder.as_bytes()).to_hex();
        let file = edits.with_file_name("rechecks").join(name.as_str());
        let bytes = if file.exists() { fs::read(&file).at(&file)? } else { Vec::new() };
        let rows = bytes.split(|&it| it == b'\n').flat_map(serde_json::from_slice::<Row>);
        let mut all = Self { file: (!options.is_dry_run).then_some(file), ..Self::default() };
        for (place, times) in AHashMap::from_iter(rows.map(|it| (it.0, (it.1, it.2)))) {
            match times {
                (ninja_ns, Some(left_ns)) => all.note(&place, ninja_ns, left_ns),
                (ninja_ns, None) => _ = all.open.insert(place, ninja_ns),
            }
        }
        all.end()?;
        all.redate(|[ninja_ns, left_ns]| (ninja_ns, left_ns));
        Ok(all)
    }

    /// Gives each file that has the first of the times that `choose` returns the second.
    fn redate(&self, choose: impl Fn([i64; 2]) -> (i64, i64)) {
        for (place, &pair_ns) in self.pairs_ns.iter().filter(|_| self.file.is_some()) {
            let (from_ns, to_ns) = choose(pair_ns);
            if from_ns != to_ns && modified_ns(place) == Some(from_ns) {
                // Only its owner may date a folder.
                _ = set_time(place.as_ref(), to_ns);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.ninja_ns.is_empty() && self.open.is_empty()
    }

    /// Whether a recheck has left some file with this time.
    pub fn has_left(&self, time_ns: i64) -> bool {
        self.ninja_ns.contains_key(&time_ns)
    }

    /// What the time of the file at `path` would be under Ninja, given what it is.
    pub fn ninja_ns(&self, path: impl FnOnce() -> String, time_ns: i64) -> i64 {
        let files = self.ninja_ns.get(&time_ns);
        *files.and_then(|it| it.get(&fs::metadata(path()).ok()?.ino())).unwrap_or(&time_ns)
    }

    /// To be called before a recheck writes these places.
    pub fn begin<'a>(&mut self, places: impl Iterator<Item = &'a String>) -> Result<()> {
        let places = AHashSet::from_iter(places.flat_map(|it| paths::ancestors(it).take(2)));
        let row = |it: &str| Some((it.into(), self.ninja_ns(|| it.into(), modified_ns(it)?), None));
        let new = places.into_iter().filter(|it| !self.open.contains_key(*it));
        let rows: Vec<Row> = new.filter_map(row).collect();
        self.add(&rows)?;
        self.open.extend(rows.into_iter().map(|it| (it.0, it.1)));
        Ok(())
    }

    /// To be called once they have been written.
    pub fn end(&mut self) -> Result<()> {
        let mut rows = Vec::new();
        for (place, ninja_ns) in std::mem::take(&mut self.open) {
            let left_ns = modified_ns(&place).unwrap_or(ninja_ns);
            self.note(&place, ninja_ns, left_ns);
            rows.push((place, ninja_ns, Some(left_ns)));
        }
        self.add(&rows)
    }

    fn note(&mut self, place: &str, ninja_ns: i64, left_ns: i64) {
        self.pairs_ns.insert(place.into(), [ninja_ns, left_ns]);
        let inode = fs::metadata(place).map(|it| (it.ino(), ninja_ns));
        self.ninja_ns.entry(left_ns).or_default().extend(inode);
    }

    fn add(&self, rows: &[Row]) -> Result<()> {
        let Some(file) = self.file.as_ref().filter(|_| !rows.is_empty()) else { return Ok(()) };
        append(file, rows).at(file)
    }
}

/// Each row begins a line, so one that was cut short spoils no other.
fn append(file: &Path, rows: &[Row]) -> io::Result<()> {
    let mut bytes = Vec::new();
    for row in rows {
        bytes.push(b'\n');
        serde_json::to_writer(&mut bytes, row)?;
    }
    fs::create_dir_all(file.with_file_name(""))?;
    File::options().append(true).create(true).open(file)?.write_all(&bytes)
}

impl Build<'_> {
    /// Ends a build. Plain Ninja goes by real times, so it would run the steps that have yet to
    /// follow a recheck. If one of those could replace an edit, this hides the rechecks from it.
    pub(crate) fn hand_over(&mut self) -> Result<()> {
        self.rechecks.renewals = Renewals::load(self.options, &self.project.folder)?;
        self.rechecks.left.take();
        let (logs, renewals) = (Logs::load(&self.project.log_folder())?, &self.rechecks.renewals);
        // A cycle or a bad depfile among other targets is no fault of this build.
        let Ok(behind) = self.left_behind(&logs) else { return Ok(()) };
        if behind.is_empty() {
            renewals.file.iter().for_each(|it| _ = fs::remove_file(it));
        }
        let is_risky = |it: LastRun| {
            !self.is_compile(it.step) && !it.made_only_outputs()
                || it.edited_outputs().next().is_some()
        };
        if behind.into_iter().map(|it| LastRun::of(self, it, None, &logs)).any(is_risky) {
            renewals.redate(|[ninja_ns, left_ns]| (left_ns, ninja_ns));
        }
        Ok(())
    }
}
