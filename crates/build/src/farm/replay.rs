//! Gives the farm what steps have made on this machine, without uploading it.
//!
//! Before a step that needs a made file is sent, the farm *replays* the step that made it, from files that
//! it may have. If the bytes come out the same, the farm has the file, and nothing private went into it.
//! Otherwise the file stays here, and so do the steps that read it. What a replay writes is only compared.

use std::{fs::File, io::Read, sync::Arc};

use ahash::{AHashMap, AHashSet};
use futures::TryStreamExt;
use kiln_client::Client;
use kiln_ninja::{EdgeId, PathId};
use kiln_types::Object;
use tokio::task::spawn_blocking;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{
    Answer, Farm, Link, News,
    accept::Terms,
    command::{Command, Kind, is_library},
    image::Territory,
    list::{List, is_source},
    mirror::Stamp,
    outputs::{Change, Effects},
    paths,
    session::Download,
    sharing,
    trip::Phase,
    variables::Variables,
};
use crate::project::{Project, Step, timed_inputs};

/// A file of this machine, and the stored blob that has its bytes, unless `--share` has changed those.
pub struct Proof {
    pub place: String,
    pub stamp: Stamp,
    pub object: Option<Object>,
}

#[derive(Default)]
pub struct Replays {
    /// The steps that wait for each replay that is out.
    waiting: AHashMap<EdgeId, Vec<EdgeId>>,
    /// One for each replay whose step is still running here. It is dropped when that ends.
    running: AHashMap<EdgeId, DropGuard>,
    /// The steps that make sources or headers, and all that go into those.
    feeders: Option<AHashSet<EdgeId>>,
    /// Why each replay that has ended has left a file here, if it has.
    ended: AHashMap<EdgeId, Option<String>>,
    /// The makers of the files that are still here behind each phony edge: of all, or only of the sources.
    behind: AHashMap<(EdgeId, bool), Arc<[EdgeId]>>,
    /// Whether each step does more than compile, link or archive, and so may write what it does not declare.
    scripts: AHashMap<EdgeId, bool>,
}

impl Replays {
    pub fn is_out(&self, id: EdgeId) -> bool {
        self.waiting.contains_key(&id)
    }

    pub fn has_failed(&self, id: EdgeId) -> bool {
        matches!(self.ended.get(&id), Some(Some(_)))
    }

    fn is_script(&mut self, step: Step, build_folder: &str) -> bool {
        let judge = || !step.command.generator && !Command::of(step, build_folder).is_compile();
        *self.scripts.entry(step.id).or_insert_with(judge)
    }

    /// The replays that wait for this one, directly or not. Depfiles can close a cycle.
    fn waiting_for(&self, id: EdgeId) -> AHashSet<EdgeId> {
        let (mut found, mut unvisited) = (AHashSet::new(), vec![id]);
        while let Some(id) = unvisited.pop() {
            let waiters = self.waiting.get(&id).into_iter().flatten().copied();
            unvisited.extend(waiters.filter(|&it| self.is_out(it) && found.insert(it)));
        }
        found
    }

    /// Whether compiles are likely to wait for this step's replay, if it runs here.
    pub fn feeds_compiles(&mut self, project: &Project, id: EdgeId) -> bool {
        let find = || {
            let makers = project.steps().filter(|it| it.outputs().any(is_source));
            let mut unvisited = Vec::from_iter(makers.map(|it| it.id));
            let mut found = AHashSet::from_iter(unvisited.iter().copied());
            while let Some(id) = unvisited.pop() {
                let before = timed_inputs(project.manifest.edge(id));
                let before = before.filter_map(|it| project.manifest.producer(it));
                unvisited.extend(before.filter(|&it| found.insert(it)));
            }
            found
        };
        self.feeders.get_or_insert_with(find).contains(&id)
    }

    /// Call this when a step has ended, and may have written its outputs anew.
    pub fn forget(&mut self, id: EdgeId) {
        self.running.remove(&id);
        self.ended.remove(&id);
    }

    /// Call this when the farm has been lost, with all that was out.
    pub fn abandon(&mut self) {
        self.waiting.clear();
    }
}

impl Farm<'_> {
    /// To be called as a step starts here. If the farm is in use and will want its files, the replay runs
    /// beside it, and is compared once both have ended.
    pub fn starts_here(&mut self, project: &Project, step: Step) {
        let is_in_use = self.list.is_some() && !matches!(self.link, Link::Down(_));
        if !is_in_use
            || self.replays.is_out(step.id)
            || !self.replays.feeds_compiles(project, step.id)
        {
            return;
        }
        self.replays.waiting.insert(step.id, Vec::new());
        self.start_replays(project, vec![step.id]);
        if let Some(trip) = self.trips.get_mut(&step.id) {
            let ended = trip.ended_here.insert(CancellationToken::new());
            self.replays.running.insert(step.id, ended.clone().drop_guard());
        }
    }

    /// Queues a new trip, once the made files that its step is likely to read have been replayed.
    pub(super) fn depart(&mut self, project: &Project, step: Step, deps: &[&str]) {
        // Chains of steps may be longer than the stack is deep.
        let mut unsent = Vec::new();
        self.await_inputs(project, step, deps, &mut unsent);
        self.start_replays(project, unsent);
    }

    fn await_inputs(
        &mut self,
        project: &Project,
        step: Step,
        deps: &[&str],
        new: &mut Vec<EdgeId>,
    ) {
        let makers = self.makers_of_inputs(project, step, deps);
        let trip = &self.trips[&step.id];
        let is_link = trip.kind == Kind::Compile && !trip.command.words().any(|it| it == "-c");
        // To link here is quicker than to compile again there.
        if is_link && !trip.is_replay && !self.sends_all() && !makers.is_empty() {
            self.trips.remove(&step.id);
            let reason = "some of its inputs were made on this machine".into();
            return self.news.push_back(News::Answer(step.id, Answer::Kept(reason)));
        }
        if !self.await_replays(step.id, makers, new) {
            self.resume(project, step.id);
        }
    }

    /// Has a step that has missed these made files wait for the replays that may supply them. If there are
    /// none left to try, it says why the first file stays here.
    pub(super) fn await_missed(
        &mut self,
        project: &Project,
        step: Step,
        places: &[String],
    ) -> Result<(), String> {
        let privacy = &self.list.as_ref().expect("a step has been sent").privacy;
        let declared = Vec::from_iter(places.iter().map(|it| privacy.producer(it)));
        let followed = project.with_ancestors(step.id);
        let mut makers = Vec::from_iter(declared.iter().flatten().copied());
        if declared.contains(&None) {
            let steps = followed.iter().filter_map(|&it| project.step(it));
            let scripts = steps.filter(|&it| self.replays.is_script(it, &project.folder));
            makers.extend(scripts.map(|it| it.id));
        }
        // A compile stops at the first header that it lacks, and generated ones come in dozens.
        for place in places {
            let folder = paths::parent(place);
            let alike =
                paths::names_in(folder).filter(|it| paths::ending(it) == paths::ending(place));
            let alike = alike.map(|it| paths::join(folder, &it));
            let alike = Vec::from_iter(alike.filter_map(|it| self.maker_if_withheld(&it)));
            makers.extend(alike.into_iter().filter(|it| followed.contains(it)));
        }
        makers.retain(|it| *it != step.id);
        let mut unsent = Vec::new();
        if !self.await_replays(step.id, makers, &mut unsent) {
            self.hold_back(step.id, places);
            return Err(self.why_withheld(&places[0]));
        }
        self.start_replays(project, unsent);
        Ok(())
    }

    /// Returns whether there is any to wait for. Those that are yet to be started are added to `new`.
    fn await_replays(
        &mut self,
        id: EdgeId,
        mut makers: Vec<EdgeId>,
        new: &mut Vec<EdgeId>,
    ) -> bool {
        makers.sort_unstable();
        makers.dedup();
        let dependents = self.replays.waiting_for(id);
        // A step that is out for the build itself has yet to make its files.
        makers.retain(|it| {
            !self.replays.ended.contains_key(it)
                && !dependents.contains(it)
                && (self.replays.is_out(*it) || !self.trips.contains_key(it))
        });
        for &maker in &makers {
            new.extend((!self.replays.is_out(maker)).then_some(maker));
            self.replays.waiting.entry(maker).or_default().push(id);
        }
        self.trip(id).phase = Phase::Awaiting { replay_count: makers.len() };
        !makers.is_empty()
    }

    fn start_replays(&mut self, project: &Project, mut unsent: Vec<EdgeId>) {
        while let Some(step) = unsent.pop().map(|it| project.ready_step(it)) {
            if !self.may_replay(step) {
                self.end_replay(step.id, Some("that step may run only here".into()));
                continue;
            }
            let list = self.list.as_mut().expect("a step has been sent");
            let (cost, deps) = (list.privacy.cost(step), list.logged_deps(project, step));
            let deps = Vec::from_iter(deps.iter().map(String::as_str));
            match self.new_trip(project, step, &deps, true) {
                Ok(trip) => {
                    self.trips.insert(step.id, super::Trip { cost, ..trip });
                    self.await_inputs(project, step, &deps, &mut unsent);
                }
                Err(reason) => self.end_replay(step.id, Some(reason)),
            }
        }
    }

    /// Lets a step go whose replays have all ended, unless it is sure to need a file that they left here.
    fn resume(&mut self, project: &Project, id: EdgeId) {
        let list = self.list.as_mut().expect("a step has been sent");
        let inputs = project.manifest.edge(id).explicit_inputs().iter();
        let places =
            Vec::from_iter(inputs.filter_map(|&it| list.withheld(project.manifest.path(it))));
        // A script may name a file only to follow its maker.
        if places.is_empty() || self.trips[&id].is_scripts_replay() {
            return self.queue(id);
        }
        self.hold_back(id, &places);
        self.discard(id, self.why_withheld(&places[0]), Vec::new());
    }

    /// `failure` says why one of its files stays here.
    pub(super) fn end_replay(&mut self, id: EdgeId, failure: Option<String>) {
        self.trips.remove(&id);
        self.replays.ended.insert(id, failure);
        for waiter in self.replays.waiting.remove(&id).unwrap_or_default() {
            let phase = self.trips.get_mut(&waiter).map(|it| &mut it.phase);
            let Some(Phase::Awaiting { replay_count }) = phase else { continue };
            *replay_count -= 1;
            self.resumable.extend((*replay_count == 0).then_some(waiter));
        }
    }

    /// Lets go of the steps whose replays have ended.
    pub(super) fn attend_to_replays(&mut self, project: &Project) {
        while let Some(id) = self.resumable.pop_front() {
            if self.trips[&id].has_own_tools {
                self.add_own_tools(project, project.ready_step(id));
            }
            self.resume(project, id);
        }
    }

    /// Ends a replay that has left a file here. Under `--image` the step may have run here with tools that the
    /// image lacks, so the replay first goes again with those.
    pub(super) fn fail_replay(&mut self, id: EdgeId, reason: String) {
        let is_given = self.territory.is_given;
        let trip = self.trip(id);
        if !is_given || trip.has_own_tools {
            return self.end_replay(id, Some(reason));
        }
        (trip.has_own_tools, trip.may_map, trip.kind, trip.failed_tries) =
            (true, false, Kind::Named, 0);
        trip.phase = Phase::Awaiting { replay_count: 0 };
        self.resumable.push_back(id);
    }

    fn add_own_tools(&mut self, project: &Project, step: Step) {
        let main = self.list.as_mut().expect("a step has been sent");
        let deps = main.logged_deps(project, step);
        let (list, _) = self.own_tools.get_or_insert_with(|| {
            let territory = Territory::new(false, self.territory.homes.clone(), &self.options.dirs);
            let variables = Variables::new(&self.options.variables, false, &project.folder);
            let variables = variables.map_or_else(|_| self.variables.clone(), Arc::new);
            let uploads = self.uploads.clone();
            let mut list = List::new(project, &self.options, &territory, &variables, uploads);
            list.privacy.proven.inherit(&main.privacy.proven);
            (list, variables)
        });
        let command = &self.trips[&step.id].command;
        let kind = if command.is_compile() { Kind::Compile } else { Kind::Named };
        let deps = Vec::from_iter(deps.iter().map(String::as_str));
        _ = list.add_step(project, step, (command, kind, true), &deps);
    }

    /// GCC's precompiled header has addresses in it, so no two are alike. The farm's takes the place of this
    /// machine's, as it would have if the step had been sent. It keeps the old time, so no step becomes stale.
    pub(super) fn adopt(&mut self, id: EdgeId, mut download: Download) {
        let mut headers = download.files.drain(..).filter(|it| is_adopted(&it.place));
        let installed = headers.try_for_each(|file| {
            let place = file.place.clone();
            file.set_modified(std::fs::metadata(&place)?.modified()?)?;
            self.written(&place, file.install()?);
            Ok(())
        });
        self.end_replay(id, installed.err().map(|it: std::io::Error| it.to_string()));
    }

    fn why_withheld(&self, place: &str) -> String {
        let privacy = &self.list.as_ref().expect("a step has been sent").privacy;
        let maker = privacy.producer(place);
        let why = match maker.map(|it| self.replays.ended.get(&it)) {
            Some(Some(Some(why))) => {
                format!(
                    "was made here, and the cluster could not make the same: {}",
                    first_cause(why)
                )
            }
            Some(_) => "was made here".into(),
            None => "Git does not track".into(),
        };
        format!("it needs {place}, which {why}; {RELEASE}")
    }

    /// The steps that have made, here, files that `step` is likely to read.
    pub(super) fn makers_of_inputs(
        &mut self,
        project: &Project,
        step: Step,
        deps: &[&str],
    ) -> Vec<EdgeId> {
        let mut makers = Vec::new();
        let timed_count = timed_inputs(step.edge).count();
        // Until a depfile tells, a compile may include any header that is made before it.
        let count = if deps.is_empty() { usize::MAX } else { timed_count };
        for (index, &input) in step.edge.inputs().iter().enumerate().take(count) {
            self.add_makers(project, (input, index >= timed_count), &mut makers);
        }
        let list = self.list.as_mut().expect("a step has been sent");
        let named = Vec::from_iter(deps.iter().filter_map(|it| list.withheld_dep(it)));
        makers.extend(named.iter().filter_map(|it| list.privacy.producer(it)));
        let makers = makers.into_iter().filter_map(|it| self.past_symbols(project, it));
        makers.filter(|it| *it != step.id).collect()
    }

    /// Meson has a link follow a list of each library's symbols, but the linker reads only the library.
    fn past_symbols(&mut self, project: &Project, maker: EdgeId) -> Option<EdgeId> {
        let step = project.ready_step(maker);
        match (paths::ending(step.name), step.edge.explicit_inputs()) {
            ("symbols", &[library]) if is_library(project.manifest.path(library)) => {
                self.maker_if_withheld(project.manifest.path(library))
            }
            _ => Some(maker),
        }
    }

    fn add_makers(
        &mut self,
        project: &Project,
        (input, only_sources): (PathId, bool),
        makers: &mut Vec<EdgeId>,
    ) {
        let (manifest, mut unvisited, mut visited) =
            (&project.manifest, vec![input], AHashSet::new());
        let phony = manifest.producer(input).filter(|&it| project.step(it).is_none());
        if let Some(known) = phony.and_then(|it| self.replays.behind.get(&(it, only_sources))) {
            return makers.extend(known.iter());
        }
        let earlier_count = makers.len();
        while let Some(path) = unvisited.pop() {
            match manifest.producer(path) {
                Some(id) if project.step(id).is_none() && visited.insert(id) => {
                    let edge = manifest.edge(id);
                    let count = if only_sources { usize::MAX } else { timed_inputs(edge).count() };
                    unvisited.extend(edge.inputs().iter().take(count));
                }
                Some(id) if project.step(id).is_some() => {
                    // A step often stands for its headers by a stamp.
                    let outputs = manifest.edge(id).outputs().iter().map(|&it| manifest.path(it));
                    let mut read = outputs
                        .filter(|it| is_source(it) || !only_sources && *it == manifest.path(path));
                    makers.extend(read.find_map(|it| self.maker_if_withheld(it)));
                }
                _ => {}
            }
        }
        self.replays
            .behind
            .extend(phony.map(|it| ((it, only_sources), makers[earlier_count..].into())));
    }

    fn maker_if_withheld(&mut self, path: &str) -> Option<EdgeId> {
        let list = self.list.as_mut().expect("a step has been sent");
        let place = list.withheld(path)?;
        list.privacy.producer(&place)
    }

    /// `--local` and the console pool keep even a step's command on this machine. So does a private output.
    fn may_replay(&mut self, step: Step) -> bool {
        let privacy = &mut self.list.as_mut().expect("a step has been sent").privacy;
        !step.edge.is_console()
            && !self.uploads.kept.name(step)
            && !privacy.has_private_output(step)
    }

    /// Adds to the list what the replays for these steps would send, if none had been made before.
    pub(super) fn list_replays(&mut self, project: &Project, mut unlisted: Vec<EdgeId>) {
        let mut listed = AHashSet::new();
        while let Some(step) = unlisted.pop().map(|it| project.ready_step(it)) {
            if listed.insert(step.id) && self.may_replay(step) {
                let deps =
                    self.list.as_mut().expect("a step has been listed").logged_deps(project, step);
                let deps = Vec::from_iter(deps.iter().map(String::as_str));
                if self.new_trip(project, step, &deps, true).is_ok() {
                    unlisted.extend(self.makers_of_inputs(project, step, &deps));
                }
            }
        }
    }
}

const RELEASE: &str = "`--upload` sends such a file";

/// Of a chain of files that stay here, only the last says why.
fn first_cause(why: &str) -> &str {
    let why = why.strip_suffix(RELEASE).map_or(why, |it| it.trim_end_matches([';', ' ']));
    why.rfind("it needs ").map_or(why, |it| &why[it..])
}

pub fn is_adopted(place: &str) -> bool {
    paths::ending(place) == "gch"
}

/// Compares what a replay wrote with this machine's files. Returns those that are the same, and one that is not.
pub async fn compare(
    client: &Client,
    terms: &Terms,
    effects: &Effects,
) -> (Vec<Proof>, Option<String>) {
    let is_needed = |place: &str| {
        terms.depfile.as_deref() != Some(place)
            && std::fs::symlink_metadata(place).is_ok_and(|it| it.is_file() && it.len() > 0)
    };
    let (mut proofs, mut differing) = (Vec::new(), None);
    for (place, change) in effects.changes.iter().filter(|it| is_needed(&it.0)) {
        let Change::File { object, .. } = change else { continue };
        match prove(client, terms, place, object).await {
            Some(proof) => proofs.push(proof),
            None => differing = Some(place.clone()),
        }
    }
    let proven = AHashSet::<_>::from_iter(proofs.iter().map(|it| &it.place));
    let lacking = terms.outputs.iter().find(|it| is_needed(it) && !proven.contains(it)).cloned();
    (proofs, lacking.or(differing))
}

/// The farm's bytes are downloaded, so that not even a hash of the file leaves this machine.
async fn prove(client: &Client, terms: &Terms, place: &str, object: &Object) -> Option<Proof> {
    let stamp = Stamp::at(place).filter(|it| it.len_bytes as u64 == object.handle.len_bytes)?;
    let (mut theirs, mut is_restored) = (blake3::Hasher::new(), false);
    if let Some((top, _)) = terms.mapping.as_ref().filter(|it| it.1 == sharing::PLACEHOLDER) {
        let mut bytes = Vec::from(client.read(object).await.ok()?);
        is_restored = sharing::restore(&mut bytes, top).ok()?;
        theirs.update(&bytes);
    } else {
        let mut pieces = client.store().stream(object, 0..u64::MAX);
        while let Some(piece) = pieces.try_next().await.ok()? {
            theirs.update(&piece);
        }
    }
    let path = place.to_owned();
    let hash = move || {
        stamp.settle();
        let file = File::open(&path).ok()?.take(stamp.len_bytes as u64);
        let hash = blake3::Hasher::new().update_reader(file).ok()?.finalize();
        (Stamp::at(&path) == Some(stamp)).then_some(hash)
    };
    let object = (!is_restored).then(|| object.clone());
    (spawn_blocking(hash).await.ok()?? == theirs.finalize()).then(|| Proof {
        place: place.into(),
        stamp,
        object,
    })
}
