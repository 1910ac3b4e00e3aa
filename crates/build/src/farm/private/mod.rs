//! Which files never leave this machine, even if they are on the list.
//!
//! A *private* file is one by its name, its mode or a `.kilnignore`: see `rules`. Any file that is not a
//! *source* is a *made* file. What made it may have read any key, and nothing can see what it has read. So
//! **a made file is never uploaded unless it is accounted for by files that may be sent.** Either the farm
//! has made the same bytes, which `replay` has it try, or the file has only the project's own words.
//!
//! | Module | Its job |
//! |---|---|
//! | `sources`, `checkout` | Which files are sources, by version control and by where they are. |
//! | `spans` | When scripts ran. That withholds an uncommitted file which would otherwise pass for a source. |
//! | `configured`, `vocabulary` | Whether a file such as `config.h` has only the project's own words. |

mod checkout;
mod configured;
mod rules;
mod sources;
mod spans;
mod vocabulary;

use std::{
    fs,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use ahash::AHashMap;
use globset::{Glob, GlobSet, GlobSetBuilder};
use kiln_files::ModeTable;
use kiln_ninja::EdgeId;
use rustix::fs::FileType;

use self::{
    configured::{Configured, Public},
    rules::OTHERS_MAY_READ,
    sources::Sources,
    spans::Past,
};
pub use self::{rules::Rules, spans::Spans};
use super::{
    image::Territory,
    list::{Withheld, is_broad, is_source},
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
    origins: Origins,
    configured: Configured,
    /// What has been found of each file that is neither a source nor an output: why it stays, if it does.
    verdicts: AHashMap<String, (Stamp, Option<String>)>,
    uploads: GlobSet,
    resolver: Resolver,
    log: Option<CommandLog>,
    pub proven: Proven,
}

/// Tells where files come from.
struct Origins {
    rules: Rules,
    sources: Sources,
    territory: Territory,
    build_folder: String,
    /// The step that makes each place, unless that is the one which writes the build file.
    producers: AHashMap<String, EdgeId>,
    spans: Spans,
    past: Past,
}

enum Origin {
    Source,
    /// A step declares it, or it changed while a script ran.
    Step,
    /// It is no source, for this reason.
    Unknown(&'static str),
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
        let generators_top = project.top_folder(&options.file).map(|it| resolver.route(&it).end);
        let is_in_source = match &generators_top {
            Some(top) => is_within(top, &project.folder),
            None => has_sources_inside(project),
        };
        let top = generators_top.unwrap_or_else(|| spans::top_by_inputs(project));
        let origins = Origins {
            sources: Sources::new(&project.folder, is_in_source, &top, rules.requested.clone()),
            rules,
            territory,
            build_folder: project.folder.clone(),
            producers: AHashMap::new(),
            past: spans.earlier(project, log.as_ref(), &lines),
            spans,
        };
        let mut privacy = Self {
            origins,
            configured: Configured::new(project, &options.file, &top),
            verdicts: AHashMap::new(),
            uploads,
            resolver,
            log,
            proven: Proven::load(&project.folder),
        };
        project.steps().for_each(|it| privacy.note_outputs(it));
        privacy
    }

    /// Call this again once a step has run, since a dyndep file may have given it more outputs.
    pub fn note_outputs(&mut self, step: Step) {
        if !self.origins.spans.is_generator(step) {
            let places = step.outputs().map(|it| (self.resolver.place(it), step.id));
            self.origins.producers.extend(places);
        }
    }

    pub fn producer(&self, place: &str) -> Option<EdgeId> {
        self.origins.producers.get(place).copied()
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
        self.origins.rules.check(place, mode).map_err(Withheld::Private)?;
        let is_withheld = FileType::from_raw_mode(mode).is_file()
            && stamp.len_bytes > 0
            && !self.proven.has(place, stamp)
            && !self.is_released(place)
            && !self.is_accounted_for(place, stamp);
        if is_withheld { Err(Withheld::Made) } else { Ok(()) }
    }

    /// Whether the user has said that the file at `place` may go, whatever made it.
    pub fn is_released(&self, place: &str) -> bool {
        self.uploads.is_match(place) || self.origins.rules.requested.iter().any(|it| it == place)
    }

    /// Why a file is withheld that no step is known to have made.
    pub fn why_unaccounted(&self, place: &str) -> Option<&str> {
        self.verdicts.get(place)?.1.as_deref()
    }

    fn is_accounted_for(&mut self, place: &str, stamp: Stamp) -> bool {
        let why = match self.origins.of(place, stamp) {
            Origin::Source => return true,
            Origin::Step => return false,
            Origin::Unknown(why) => why,
        };
        if self.verdicts.get(place).is_none_or(|it| it.0 != stamp) {
            let verdict = self.configured.check(place, stamp, &mut self.origins).err();
            self.verdicts
                .insert(place.into(), (stamp, verdict.map(|it| format!("{why}, and {it}"))));
        }
        self.why_unaccounted(place).is_none()
    }
}

impl Origins {
    fn of(&mut self, place: &str, stamp: Stamp) -> Origin {
        let is_systems = self.territory.is_images(place);
        if self.producers.contains_key(place) {
            Origin::Step
        } else if is_systems && !is_within(place, INSTALLED) {
            Origin::Source
        } else if self.is_in_span(place, stamp) && !self.sources.is_committed(place, stamp) {
            Origin::Step
        } else if is_systems {
            Origin::Source
        } else {
            self.sources.check(place).map_or_else(Origin::Unknown, |()| Origin::Source)
        }
    }

    fn is_in_span(&self, place: &str, stamp: Stamp) -> bool {
        let counts_compiles = is_within(place, &self.build_folder) && !is_source(place);
        let is_in_span = |time_ns: i64| {
            self.past.scripts.has(time_ns)
                || counts_compiles && self.past.compiles.has(time_ns)
                || self.spans.has(time_ns, counts_compiles)
        };
        // A program can set one of a file's times back, and a later one may move two of them on.
        let birth = fs::symlink_metadata(place).and_then(|it| it.created()).ok();
        let birth_ns =
            birth.and_then(|it| Some(it.duration_since(UNIX_EPOCH).ok()?.as_nanos() as i64));
        [stamp.modified_ns, stamp.changed_ns].into_iter().chain(birth_ns).any(is_in_span)
    }
}

impl Public for Origins {
    fn has_file(&mut self, place: &str) -> bool {
        Stamp::at(place).is_some_and(|stamp| {
            self.rules.check(place, stamp.mode).is_ok()
                && matches!(self.of(place, stamp), Origin::Source)
        })
    }

    fn has_folder(&mut self, place: &str) -> bool {
        !is_broad(paths::parent(place))
            && Stamp::at(place).is_some_and(|it| self.rules.check(place, it.mode).is_ok())
            && self.sources.may_be_in(place)
    }
}

/// Whether a build file that neither CMake nor Meson wrote has most of its sources in its own folder.
fn has_sources_inside(project: &Project) -> bool {
    let manifest = &project.manifest;
    let inputs = project.steps().flat_map(|it| it.edge.explicit_inputs());
    let sources =
        inputs.filter(|&&it| manifest.producer(it).is_none()).map(|&it| manifest.path(it));
    let is_inside =
        |it: &str| !it.starts_with('/') && !it.starts_with("../") || is_within(it, &project.folder);
    sources.map(|it| if is_inside(it) { 1 } else { -1 }).sum::<i64>() > 0
}
