//! Keeps the user's edits through rechecks on this machine, by copying them beforehand.

use std::{
    fs::{self, File},
    mem::MaybeUninit,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
};

use ahash::{AHashMap, AHashSet};
use kiln_ninja::{Deps, EdgeId};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use tempfile::TempDir;

use super::{
    blame::Blame,
    copies::{Files, Kind},
    kept::{Edit, Kept, Output, PREFIX, folder_born, restore_entries},
    last_run::LastRun,
    repositories::{Repository, is_at_risk},
};
use crate::{
    build::Build,
    disk::{State, just_now_ns, modified_ns, now_ns},
    error::{At, Result},
    logs::Logs,
    paths::{self, Resolver},
    project::Step,
    record::Success,
};

/// How much longer than last time the steps are expected to take.
const SLACK_NS: i64 = 10_000_000_000;

pub struct Guard {
    /// It has each copy at the file's whole path. If Kiln is killed, it stays.
    folder: TempDir,
    kept: Kept,
    _list: File,
    /// Reports what is removed from the edits' folders.
    events: OwnedFd,
    blame: Blame,
    files: Files,
    filled: Vec<String>,
    ids: Vec<EdgeId>,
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

fn copy_into(folder: &Path, place: &str) -> Result<PathBuf> {
    let copy = folder.join(&place[1..]);
    if !copy.exists() {
        let made = fs::create_dir_all(copy.with_file_name(""));
        made.and_then(|()| fs::copy(place, &copy)).at(&copy)?;
    }
    Ok(copy)
}

impl Build<'_> {
    /// `filled` has the folders outside the project that these steps may write in.
    pub(super) fn guard(&self, lasts: &[LastRun], filled: &[String], logs: &Logs) -> Result<Guard> {
        let (top, began_ns) = (self.edits_folder("")?, just_now_ns());
        let mut folder = TempDir::with_prefix_in(PREFIX, &top).at(&top)?;
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).at(&top)?;
        let files = Files::find(self, filled)?;
        let blame = Blame::new(self, lasts, &files, filled);
        let edits = self.keep_edits(lasts, (&files, &blame), folder.path(), &events)?;
        let at_risk =
            files.repositories.iter().filter(|it| is_at_risk(it, lasts, &self.project.folder));
        let keep = |it: &String| Repository::keep(it.clone(), folder.path().join(&it[1..])).at(it);
        let repositories = at_risk.map(keep).collect::<Result<Vec<_>>>()?;
        let copies = Some(folder.path()).filter(|_| !edits.is_empty() || !repositories.is_empty());
        let outputs = lasts.iter().map(|it| self.keep_outputs(it.step, copies, logs));
        let outputs = outputs.collect::<Result<_>>()?;
        let durations_ns = lasts.iter().map(|it| it.ran_ns.end() - it.ran_ns.start());
        let expected_end_ns = durations_ns.fold(just_now_ns() + SLACK_NS, i64::saturating_add);
        let kept = Kept { began_ns, expected_end_ns, edits, repositories, outputs };
        let _list = self.write_list(&kept, folder.path()).at(&top)?;
        folder.disable_cleanup(true);
        let ids = lasts.iter().map(|it| it.step.id).collect();
        Ok(Guard { folder, kept, _list, events, blame, files, filled: filled.into(), ids })
    }

    fn keep_edits(
        &self,
        lasts: &[LastRun],
        (files, blame): (&Files, &Blame),
        folder: &Path,
        events: &OwnedFd,
    ) -> Result<Vec<Edit>> {
        let with = |kind| move |(place, state): (&String, State)| (place.clone(), (state, kind));
        let outputs = lasts.iter().flat_map(LastRun::edited_outputs).map(with(Kind::Output));
        let reworked = lasts.iter().flat_map(LastRun::reworked_outputs).map(with(Kind::Doubtful));
        let others = files.edited_since(self, lasts).into_iter();
        let possible = AHashSet::from_iter(lasts.iter().flat_map(LastRun::possible_outputs));
        let all = AHashMap::from_iter(others.chain(reworked).chain(outputs)).into_iter();
        let keep = |(place, (state, kind)): (String, _)| {
            Ok(Edit {
                copy: copy_into(folder, &place)?,
                folder_born: folder_born(&place),
                watch: inotify::add_watch(events, paths::parent(&place), WatchFlags::DELETE).ok(),
                may_be_output: possible.contains(&place),
                is_claimed: blame.claims(&place)
                    || lasts.iter().any(|it| it.has_unpacked(paths::parent(&place))),
                place,
                state,
                kind,
            })
        };
        all.filter(|(_, (state, _))| matches!(state, State::File { .. })).map(keep).collect()
    }

    /// Copies them into `folder`, if there is one.
    fn keep_outputs(&self, step: Step, folder: Option<&Path>, logs: &Logs) -> Result<Vec<Output>> {
        let depfile = step.command.depfile.as_deref().filter(|_| step.command.deps == Deps::None);
        let mut resolver = Resolver::new(&self.project.folder);
        let keep = |path: &str| {
            let place = resolver.place(path);
            let (state, entry) = (self.disk.state(&place), logs.commands.get(path).copied());
            let folder = folder.filter(|_| matches!(state, State::File { .. }));
            let copy = folder.map(|it| copy_into(it, &place)).transpose()?;
            Ok(Output { path: path.into(), state, entry, copy: copy.zip(modified_ns(&place)) })
        };
        step.outputs().chain(depfile).map(keep).collect()
    }

    /// To be called when the steps have `ended`. If they have undone an edit, they fail.
    pub(crate) fn lift(
        &mut self,
        mut guard: Guard,
        ended: &mut [(EdgeId, Option<Success>)],
        logs: &mut Logs,
    ) -> Result<()> {
        let succeeded =
            AHashSet::from_iter(ended.iter().filter(|it| it.1.is_some()).map(|it| it.0));
        let has_all_succeeded = succeeded.len() == guard.ids.len();
        let repository = self.rescue_repositories(&guard.kept, has_all_succeeded)?;
        let undone = repository.or(self.rescue(&guard)?);
        if Files::find(self, &guard.filled)?.differ_from(&guard.files) {
            self.rechecks.busy.extend(&succeeded);
        }
        let mut spoilt = None;
        for (id, outputs) in guard.ids.iter().zip(&guard.kept.outputs) {
            if !succeeded.contains(id) && !self.restore_outputs(outputs)? {
                spoilt = outputs.first();
            } else if undone.is_some() || !succeeded.contains(id) {
                restore_entries(outputs, logs)?;
            }
        }
        if let Some(output) = spoilt {
            let edits = guard
                .kept
                .edits
                .iter()
                .filter(|it| it.kind != Kind::Doubtful)
                .map(|it| (&*it.place, &it.state, &*it.copy));
            self.save_from_ninja(&output.path, edits)?;
        }
        let why =
            undone.map(|it| format!("your changes to {it} were undone, and have been put back"));
        for (id, success) in ended.iter_mut().filter(|it| why.is_some() || it.1.is_none()) {
            *success = None;
            let name = self.project.step(*id).map(|it| it.name.to_owned());
            name.inspect(|it| self.note_undone(it, guard.kept.began_ns..=now_ns()));
            if why.is_some() || !self.interrupt.is_cancelled() {
                self.refuse(*id, &[], Vec::from_iter(why.clone()));
            }
        }
        guard.folder.disable_cleanup(false);
        Ok(())
    }

    /// Saves each edit that is no longer in its place. Gives one that it has put back, if any.
    fn rescue<'a>(&self, guard: &'a Guard) -> Result<Option<&'a str>> {
        let (removed, mut undone) = (removals(&guard.events), None);
        let lost = guard.kept.edits.iter().filter(|it| it.is_lost(self));
        let (doubtful, edits): (Vec<_>, Vec<_>) = lost.partition(|it| it.kind == Kind::Doubtful);
        self.save_all(
            "a step that Ninja would not have run has replaced files that last changed during a build",
            doubtful.iter().map(|it| (&*it.place, &it.state, &*it.copy)),
        )?;
        for edit in edits {
            let place = &*edit.place;
            let Some(copy) = self.save_copy(place, &edit.state, &edit.copy)? else { continue };
            // No editor's save looks like these.
            let was_unpacked_over = removed.contains(&(edit.watch, paths::split(place).1.into()))
                || edit.is_gone_or_old(guard.kept.began_ns)
                || edit.is_in_new_folder();
            let is_steps = (edit.may_be_output || was_unpacked_over)
                && guard.blame.is_steps(edit, guard.kept.began_ns);
            let is_output = edit.kind == Kind::Output;
            if is_output && paths::is_within(place, &self.project.folder) {
                self.tell_of_remake(place, &copy);
            } else if (is_output || is_steps) && self.restore_edit(edit)? {
                undone = Some(place);
            } else {
                self.tell_of_loss(place, &copy);
            }
        }
        Ok(undone)
    }

    /// The same for repositories. A step that did not succeed may have removed only a part of one.
    fn rescue_repositories<'a>(&self, kept: &'a Kept, succeeded: bool) -> Result<Option<&'a str>> {
        let mut undone = None;
        for repository in &kept.repositories {
            let place = &*repository.place;
            if repository.is_displaced() {
                if self.disk.state(place) != State::Missing {
                    self.tell_of_replacement(place, &self.save_folder(place.as_ref())?);
                }
                repository.put_back().at(place)?;
                undone = Some(place);
            } else if !succeeded && repository.lacks_a_file() {
                self.tell_of_loss(place, &self.save_folder(&repository.copy)?);
            }
        }
        Ok(undone)
    }
}
