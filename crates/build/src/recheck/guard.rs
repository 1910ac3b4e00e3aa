//! Keeps the user's edits through rechecks on this machine, by copying them beforehand.

use std::{fs, io, mem::MaybeUninit, os::fd::OwnedFd, path::Path, time::SystemTime};

use ahash::{AHashMap, AHashSet};
use kiln_ninja::EdgeId;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use tempfile::TempDir;

use super::{copies::Files, last_run::LastRun};
use crate::{
    Event,
    build::Build,
    disk::{State, begins_as, just_now_ns, modified_ns},
    error::{At, Result},
    logs::{Entry, Logs},
    paths,
    record::Success,
};

pub struct Guard {
    /// It has each copy at the file's whole path. If Kiln is killed, it stays.
    folder: TempDir,
    edits: Vec<Edit>,
    /// Reports what is removed from their folders.
    events: OwnedFd,
    files: Files,
    filled: Vec<String>,
    began_ns: i64,
    steps: Vec<(EdgeId, Vec<Output>)>,
}

struct Edit {
    place: String,
    state: State,
    copy: Box<Path>,
    folder_born: Option<SystemTime>,
    watch: Option<i32>,
    is_output: bool,
}

/// An output as it was before its step ran.
struct Output {
    path: String,
    state: State,
    entry: Option<Entry>,
}

fn folder_born(place: &str) -> Option<SystemTime> {
    fs::metadata(paths::parent(place)).and_then(|it| it.created()).ok()
}

/// Each name that was removed, with the watch of its folder.
fn removals(events: &OwnedFd) -> AHashSet<(Option<i32>, String)> {
    let (mut buffer, mut all) = ([MaybeUninit::uninit(); 4096], AHashSet::new());
    let mut reader = inotify::Reader::new(events, &mut buffer);
    while let Ok(event) = reader.next() {
        all.extend(event.file_name().map(|it| (Some(event.wd()), it.to_string_lossy().into())));
    }
    all
}

impl Edit {
    /// Whether the file was removed, is in a new folder or has an old date. No editor's save does that.
    fn was_unpacked_over(&self, began_ns: i64, removed: &AHashSet<(Option<i32>, String)>) -> bool {
        removed.contains(&(self.watch, paths::split(&self.place).1.into()))
            || modified_ns(&self.place).is_none_or(|it| it < began_ns)
            || folder_born(&self.place) != self.folder_born
    }

    fn put_back(&self) -> io::Result<()> {
        let folder = paths::parent(&self.place);
        fs::create_dir_all(folder)?;
        let partial = tempfile::NamedTempFile::new_in(folder)?;
        fs::copy(&self.copy, &partial)?;
        Ok(partial.persist(&self.place).map(drop)?)
    }
}

impl Build<'_> {
    /// `filled` has the folders outside the project that these steps may write in.
    pub(super) fn guard(&self, lasts: &[LastRun], filled: &[String], logs: &Logs) -> Result<Guard> {
        let (top, began_ns) = (self.edits_folder("")?, just_now_ns());
        let (mut folder, mut edits) =
            (TempDir::with_prefix_in("before-", &top).at(&top)?, Vec::new());
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).at(&top)?;
        let files = Files::find(self, filled)?;
        let outputs =
            lasts.iter().flat_map(LastRun::edited_outputs).map(|it| (it.0.clone(), (it.1, true)));
        let others =
            files.clone().edited_since(self, lasts).into_iter().map(|it| (it.0, (it.1, false)));
        for (place, (state, is_output)) in AHashMap::from_iter(others.chain(outputs)) {
            let copy = folder.path().join(&place[1..]);
            if matches!(state, State::File { .. }) {
                let made = fs::create_dir_all(copy.with_file_name(""));
                made.and_then(|()| fs::copy(&place, &copy)).at(&copy)?;
                let folder_born = folder_born(&place);
                let watch =
                    inotify::add_watch(&events, paths::parent(&place), WatchFlags::DELETE).ok();
                edits.push(Edit { place, state, copy: copy.into(), folder_born, watch, is_output });
            }
        }
        let output = |path: &str| Output {
            path: path.into(),
            state: self.disk.state(&self.project.absolute(path)),
            entry: logs.commands.get(path).copied(),
        };
        let steps = lasts.iter().map(|it| (it.step.id, it.step.outputs().map(output).collect()));
        folder.disable_cleanup(true);
        Ok(Guard {
            folder,
            edits,
            events,
            files,
            filled: filled.into(),
            began_ns,
            steps: steps.collect(),
        })
    }

    /// To be called when the steps have `ended`. If they have undone an edit, they fail.
    pub(crate) fn lift(
        &mut self,
        mut guard: Guard,
        ended: &mut [(EdgeId, Option<Success>)],
        logs: &mut Logs,
    ) -> Result<()> {
        let undone = self.rescue(&guard)?;
        let succeeded =
            AHashSet::from_iter(ended.iter().filter(|it| it.1.is_some()).map(|it| it.0));
        if Files::find(self, &guard.filled)? != guard.files {
            self.rechecks.busy.extend(&succeeded);
        }
        let mut spoilt = None;
        for (id, outputs) in &guard.steps {
            let is_intact =
                |it: &Output| self.disk.state(&self.project.absolute(&it.path)) == it.state;
            if !succeeded.contains(id) && !outputs.iter().all(is_intact) {
                spoilt = outputs.first();
            } else if undone.is_some() || !succeeded.contains(id) {
                for (path, entry) in outputs.iter().filter_map(|it| Some((&it.path, it.entry?))) {
                    logs.commands.add(path, entry)?;
                }
            }
        }
        if let Some(output) = spoilt {
            let edits = guard.edits.iter().map(|it| (&*it.place, &it.state, &*it.copy));
            self.save_from_ninja(&output.path, edits)?;
        }
        let why =
            undone.map(|it| format!("your changes to {it} were undone, and have been put back"));
        for (id, success) in ended.iter_mut().filter(|it| why.is_some() || it.1.is_none()) {
            *success = None;
            if why.is_some() || !self.interrupt.is_cancelled() {
                self.refuse(*id, &[], Vec::from_iter(why.clone()));
            }
        }
        guard.folder.disable_cleanup(false);
        Ok(())
    }

    /// Saves each edit that is no longer in its place. Gives one that it has put back, if any.
    fn rescue<'a>(&self, guard: &'a Guard) -> Result<Option<&'a str>> {
        let is_lost =
            |it: &&Edit| self.disk.state(&it.place) != it.state && !begins_as(&it.place, &it.state);
        let (removed, mut undone) = (removals(&guard.events), None);
        for edit in guard.edits.iter().filter(is_lost) {
            let place = &*edit.place;
            let Some(copy) = self.save_copy(place, &edit.state, &edit.copy)? else { continue };
            if edit.is_output && paths::is_within(place, &self.project.folder) {
                self.tell_of_remake(place, &copy);
                continue;
            } else if edit.is_output || edit.was_unpacked_over(guard.began_ns, &removed) {
                self.save_file(place)?;
                if edit.put_back().is_ok() {
                    undone = Some(place);
                    continue;
                }
            }
            (self.tell)(Event::Warning(format!(
                "{place} was replaced while a step ran that Ninja would not have run; \
                 the old file is now {}",
                copy.display()
            )));
        }
        Ok(undone)
    }
}
