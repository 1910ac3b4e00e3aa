//! Which files never leave this machine, even if they are on the list.
//!
//! A *private* file is one by its name, its mode or a `.kilnignore`: see `rules`. A *made* file is one
//! that a step wrote here. Such a step may read any key, and nothing can see what it has read. So **a made
//! file is never uploaded unless the farm has made the same bytes**, which it can have done only from
//! what was sent. `replay` has it try. No file is searched for secrets.

mod rules;
mod spans;

use std::{
    fs,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use ahash::{AHashMap, AHashSet};
use globset::{Glob, GlobSet, GlobSetBuilder};
use kiln_files::ModeTable;
use kiln_ninja::EdgeId;
use rustix::fs::FileType;

use self::{rules::OTHERS_MAY_READ, spans::Past};
pub use self::{rules::Rules, spans::Spans};
use super::{
    image::Territory,
    list::{Withheld, is_source},
    mirror::Stamp,
    paths::{self, Resolver, is_within},
    remembered::Proven,
};
use crate::{
    Options,
    error::{Error, Result},
    logs::CommandLog,
    project::{Project, Step},
};

/// A build may install its own files here, among the system's.
const INSTALLED: &str = "/usr/local";

/// Why something is private, as a clause that begins with its path.
pub type Why = Arc<str>;

/// The made files that `--upload` names.
pub fn uploads(options: &Options, build_folder: &str) -> Result<GlobSet> {
    let refuse = |error| Error::Refused(format!("a pattern of --upload is wrong: {error}"));
    let mut set = GlobSetBuilder::new();
    for pattern in &options.uploads {
        for text in [pattern, &globset::escape(pattern)] {
            let whole = kiln_ninja::canonical(&paths::join(&globset::escape(build_folder), text));
            set.add(Glob::new(&whole).map_err(refuse)?);
        }
    }
    set.build().map_err(refuse)
}

/// Judges files by what they are, and by what wrote them.
pub struct Privacy {
    rules: Rules,
    uploads: GlobSet,
    territory: Territory,
    resolver: Resolver,
    build_folder: String,
    /// The step that makes each place.
    producers: AHashMap<String, EdgeId>,
    /// The outputs of the step that writes the build file.
    configured: AHashSet<String>,
    /// When CMake or Meson wrote the build file, if the build folder has none of the user's own files.
    generated_ns: Option<i64>,
    spans: Spans,
    past: Past,
    log: Option<CommandLog>,
    pub proven: Proven,
}

impl Privacy {
    pub fn new(
        project: &Project,
        options: &Options,
        (rules, uploads): (Rules, GlobSet),
        spans: Spans,
        territory: Territory,
    ) -> Self {
        let (log, lines) = CommandLog::with_lines(project.log_folder().join(".ninja_log"));
        let mut resolver = Resolver::new(&project.folder);
        let top = project.top_folder(&options.file).map(|it| resolver.route(&it).end);
        let files = project.manifest.files().iter();
        let generated_ns = files.filter_map(|it| project.modified_ns(it)).max();
        let mut privacy = Self {
            rules,
            uploads,
            territory,
            build_folder: project.folder.clone(),
            producers: AHashMap::new(),
            resolver,
            configured: AHashSet::new(),
            generated_ns: generated_ns
                .filter(|_| top.is_some_and(|it| !is_within(&it, &project.folder))),
            past: spans.earlier(project, log.as_ref(), &lines),
            spans,
            log,
            proven: Proven::load(&project.folder),
        };
        project.steps().for_each(|it| privacy.note_outputs(it));
        privacy
    }

    /// Call this again once a step has run, since a dyndep file may have given it more outputs.
    pub fn note_outputs(&mut self, step: Step) {
        for place in step.outputs().map(|it| self.resolver.place(it)) {
            self.configured.extend(self.spans.is_generator(step).then(|| place.clone()));
            self.producers.insert(place, step.id);
        }
    }

    pub fn producer(&self, place: &str) -> Option<EdgeId> {
        self.producers.get(place).copied()
    }

    /// About how long a step takes here.
    pub fn cost(&self, step: Step) -> Duration {
        self.log.as_ref().map(|it| it.cost(step)).unwrap_or_default()
    }

    /// Whether what is at `place` may be sent.
    pub fn check(&mut self, place: &str, stamp: Stamp) -> Result<(), Withheld> {
        // Under a umask of 077, a step closes its outputs without meaning anything by it.
        let is_by_umask = self.producer(place).is_some() && ModeTable::is_usual(stamp.mode);
        let mode = if is_by_umask { stamp.mode | OTHERS_MAY_READ } else { stamp.mode };
        self.rules.check(place, mode).map_err(Withheld::Private)?;
        let is_withheld = FileType::from_raw_mode(mode).is_file()
            && stamp.len_bytes > 0
            && !self.proven.has(place, stamp)
            && self.is_made(place, stamp)
            && !self.is_released(place);
        if is_withheld { Err(Withheld::Made) } else { Ok(()) }
    }

    /// Whether the user has said that the file at `place` may go, whatever made it.
    pub fn is_released(&self, place: &str) -> bool {
        self.uploads.is_match(place) || self.rules.requested.iter().any(|it| it == place)
    }

    fn is_made(&self, place: &str, stamp: Stamp) -> bool {
        if self.configured.contains(place) {
            return false;
        } else if self.producers.contains_key(place) {
            return true;
        } else if self.territory.is_images(place) && !is_within(place, INSTALLED) {
            return false;
        }
        let is_inside = is_within(place, &self.build_folder);
        let counts_compiles = is_inside && !is_source(place);
        let is_in_span = |time_ns: i64| {
            self.past.scripts.has(time_ns)
                || counts_compiles && self.past.compiles.has(time_ns)
                || self.spans.has(time_ns, counts_compiles)
        };
        // A program can set one of a file's times back, and a later one may move two of them on.
        let birth = fs::symlink_metadata(place).and_then(|it| it.created()).ok();
        let birth_ns =
            birth.and_then(|it| Some(it.duration_since(UNIX_EPOCH).ok()?.as_nanos() as i64));
        is_inside && self.generated_ns.is_some_and(|it| stamp.modified_ns > it)
            || [stamp.modified_ns, stamp.changed_ns].into_iter().chain(birth_ns).any(is_in_span)
    }
}
