//! Keeps a step that falls back from destroying what the user has put in the project meanwhile.
//!
//! Such a step starts later than it seemed to. `overtaken` fails it if its try shows a clash, but a try
//! that failed or was lost may not show all that the step does. So each file that has arrived or changed since
//! the step was sent is copied before it starts here. The copy is dropped if the step leaves the file alone.

use std::{
    fs,
    io::ErrorKind::{InvalidInput, NotADirectory, NotFound, PermissionDenied},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use ahash::{AHashMap, AHashSet};
use kiln_ninja::EdgeId;
use rustix::fs::FileType;
use tempfile::TempDir;

use super::{
    image::homes,
    mirror::Stamp,
    paths::{Resolver, is_within},
};
use crate::{
    error::{At, Result},
    project::Project,
};

/// A step that comes back sooner is no later than it might have been under Ninja.
const LATE_AFTER: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Safekeeping {
    /// The steps that have yet to start here: the files' time when each was sent, and when it came back.
    late: AHashMap<EdgeId, (i64, Instant)>,
    /// When the last search began, and the files that it found, each with the time at which it arrived.
    search: Option<(Instant, Vec<(String, i64)>)>,
    /// The copies for each step that is running, and how their originals were.
    copies: AHashMap<EdgeId, (TempDir, Vec<(String, Stamp)>)>,
}

impl Safekeeping {
    /// Notes that a step which may do anything has come back, after being `away` since `sent_ns`.
    pub fn fall_back(&mut self, id: EdgeId, sent_ns: i64, away: Duration) {
        if away >= LATE_AFTER {
            self.late.insert(id, (sent_ns, Instant::now()));
        }
    }

    /// Call this before any step starts here.
    pub fn start(&mut self, project: &Project, id: EdgeId) -> Result<()> {
        let Some((sent_ns, back_at)) = self.late.remove(&id) else { return Ok(()) };
        // One search serves the steps that start together.
        self.search.take_if(|it| it.0 < back_at || it.0.elapsed() >= LATE_AFTER);
        let since_ns = self.late.values().map(|it| it.0).fold(sent_ns, i64::min);
        let found =
            &self.search.get_or_insert_with(|| (Instant::now(), arrivals(project, since_ns))).1;
        let places = found.iter().filter(|it| it.1 >= sent_ns).map(|it| &it.0);
        let files = Vec::from_iter(places.filter_map(|it| Some((it.clone(), Stamp::at(it)?))));
        if files.is_empty() {
            return Ok(());
        }
        let mut builder = tempfile::Builder::new();
        builder.prefix("kiln-saved-").permissions(fs::Permissions::from_mode(0o700));
        // In the project, a step that searches it would find the copies.
        let home = kiln_client::state_dir().unwrap_or_else(std::env::temp_dir).join("edits");
        let folder = fs::create_dir_all(&home).and_then(|()| builder.tempdir_in(&home));
        let folder = folder.at(&home)?;
        for (place, _) in &files {
            let to = copy_of(&folder, place);
            let made = to.parent().map_or(Ok(()), fs::create_dir_all);
            match made.and_then(|()| fs::copy(place, &to)) {
                // It has gone, is private, or has been replaced by something that is no file.
                Err(it)
                    if matches!(
                        it.kind(),
                        NotFound | PermissionDenied | InvalidInput | NotADirectory
                    ) => {}
                copied => _ = copied.at(place)?,
            }
        }
        self.copies.insert(id, (folder, files));
        Ok(())
    }

    /// Call this once any step has ended here. Returns what to tell the user, if it has kept a copy.
    pub fn end(&mut self, id: EdgeId) -> Option<String> {
        let (folder, files) = self.copies.remove(&id)?;
        let (intact, harmed): (Vec<_>, _) =
            files.into_iter().partition(|(place, stamp)| Stamp::at(place) == Some(*stamp));
        intact.iter().for_each(|it| _ = fs::remove_file(copy_of(&folder, &it.0)));
        let harmed = Vec::from_iter(harmed.iter().filter(|it| copy_of(&folder, &it.0).exists()));
        let others = match harmed.len() {
            0 => return None,
            1 => String::new(),
            count => format!(" and {} more", count - 1),
        };
        Some(format!(
            "{}{others} changed while a step was on the cluster, and again when that step ran here instead; \
             what you had is saved in {}",
            harmed[0].0,
            folder.keep().display()
        ))
    }
}

/// A build that ends with an error has not seen what its last steps did.
impl Drop for Safekeeping {
    fn drop(&mut self) {
        self.copies.drain().for_each(|(_, (folder, _))| drop(folder.keep()));
    }
}

fn copy_of(folder: &TempDir, place: &str) -> PathBuf {
    folder.path().join(place.trim_start_matches('/'))
}

/// The project's files that have changed or been moved since `since_ns`, and when. It leaves out what steps
/// make, Git's own files, build folders and tagged caches.
fn arrivals(project: &Project, since_ns: i64) -> Vec<(String, i64)> {
    let homes = project.top.clone().map_or_else(|| homes(project), |top| vec![top]);
    let is_outermost =
        |it: &&String| !homes.iter().any(|other| other != *it && is_within(it, other));
    let tops = homes.iter().filter(|it| *it != "/").filter(is_outermost);
    let (mut unvisited, mut found) = (Vec::from_iter(tops.map(|it| (it.clone(), 0))), Vec::new());
    while let Some((place, moved_ns)) = unvisited.pop() {
        let Some(stamp) = Stamp::at(&place) else { continue };
        match FileType::from_raw_mode(stamp.mode) {
            FileType::RegularFile if stamp.changed_ns.max(moved_ns) >= since_ns => {
                found.push((place, stamp.changed_ns.max(moved_ns)));
            }
            FileType::Directory if !is_no_ones_work(project, &place) => {
                // To move a folder changes its own time of change, and no other time.
                let own_ns =
                    if stamp.changed_ns == stamp.modified_ns { 0 } else { stamp.changed_ns };
                let entries = fs::read_dir(&place).into_iter().flatten().flatten();
                let entries = entries.map(|it| it.path().to_string_lossy().into_owned());
                unvisited.extend(entries.map(|it| (it, moved_ns.max(own_ns))));
            }
            _ => {}
        }
    }
    if !found.is_empty() {
        let mut resolver = Resolver::new(&project.folder);
        let outputs = project.steps().flat_map(|it| it.outputs());
        let made = AHashSet::<_>::from_iter(outputs.map(|it| resolver.place(it)));
        found.retain(|it| !made.contains(&it.0));
    }
    found
}

fn is_no_ones_work(project: &Project, folder: &str) -> bool {
    let is_build_folder =
        || !is_within(&project.folder, folder) && Path::new(folder).join(".ninja_log").exists();
    let is_cache = || Path::new(folder).join("CACHEDIR.TAG").exists();
    folder == project.folder || folder.ends_with("/.git") || is_build_folder() || is_cache()
}
