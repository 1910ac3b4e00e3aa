//! The one rule for which of a project's files may leave this machine. A file may only if it is not
//! *private*, which `rules` decides, and:
//!
//! - Git says that it tracks the file, and no step makes it (`checkout`); or
//! - the farm has made the same bytes, which `replay` has it try; or
//! - the user has named it (`uploads`).
//!
//! Any other file is *unvouched*. What wrote it may have read any key, and nothing can see what it has read.

mod checkout;
mod doubts;
mod rules;
mod uploads;

use std::{sync::Arc, time::Duration};

use ahash::AHashMap;
use kiln_files::ModeTable;
use kiln_ninja::EdgeId;
use rustix::fs::FileType;

pub use self::{
    checkout::Checkouts,
    rules::Rules,
    uploads::{EVERYTHING, Uploads},
};
use self::{
    doubts::Doubts,
    rules::{OTHERS_MAY_READ, Verdict},
};
use super::{
    image::{TIME_ZONE, Territory},
    list::Withheld,
    mirror::Stamp,
    paths::{Resolver, is_within},
    remembered::Proven,
};
use crate::{
    Options,
    logs::CommandLog,
    project::{Project, Step},
};

/// The mode of an ordinary file.
const PLAIN_FILE: u32 = 0o100_644;

/// Why something is private, as a clause.
pub type Why = Arc<str>;

pub struct Privacy {
    pub rules: Rules,
    pub checkouts: Checkouts,
    uploads: Arc<Uploads>,
    /// `None` without `--upload '**'`.
    doubts: Option<Doubts>,
    territory: Territory,
    build_folder: String,
    /// The step that makes each place.
    producers: AHashMap<String, EdgeId>,
    build_file: String,
    resolver: Resolver,
    log: Option<CommandLog>,
    pub proven: Proven,
}

impl Privacy {
    pub fn new(
        project: &Project,
        options: &Options,
        uploads: Arc<Uploads>,
        territory: Territory,
    ) -> Self {
        let mut privacy = Self {
            doubts: None,
            rules: Rules::new(options, project, &territory),
            checkouts: Checkouts::default(),
            uploads,
            territory,
            build_folder: project.folder.clone(),
            producers: AHashMap::new(),
            build_file: kiln_ninja::canonical(&options.file),
            resolver: Resolver::new(&project.folder),
            log: CommandLog::load(project.log_folder().join(".ninja_log")).ok(),
            proven: Proven::load(&project.folder),
        };
        project.steps().for_each(|it| privacy.note_outputs(it));
        let Self { uploads, territory, rules, .. } = &mut privacy;
        privacy.doubts =
            uploads.has_everything.then(|| Doubts::new(project, &uploads.kept, territory, rules));
        privacy
    }

    /// Call this again once a step has run, since a dyndep file may have given it more outputs.
    pub fn note_outputs(&mut self, step: Step) {
        // The step that writes the build file is never replayed.
        if !(step.command.generator && step.outputs().any(|it| it == self.build_file)) {
            self.producers.extend(step.outputs().map(|it| (self.resolver.place(it), step.id)));
        }
        if let Some(doubts) = &mut self.doubts {
            doubts.review(step.id, &mut self.rules);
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
        let is_output = self.producers.contains_key(place);
        // Under a umask of 077, a step closes its outputs without meaning anything by it.
        let is_by_umask = is_output && ModeTable::is_usual(stamp.mode);
        let mode = if is_by_umask { stamp.mode | OTHERS_MAY_READ } else { stamp.mode };
        let kind = FileType::from_raw_mode(mode);
        let has_bytes = kind.is_file() && stamp.len_bytes > 0;
        match self.rules.judge(place, mode) {
            Verdict::Private(why) => Err(Withheld::Private(why)),
            _ if kind.is_dir() || self.proven.has(place, stamp) => Ok(()),
            Verdict::OnlyFromFarm(why) if !is_output => Err(Withheld::Private(why)),
            _ if !has_bytes => Ok(()),
            Verdict::Open if self.is_released(place) => Ok(()),
            _ if !is_output && self.uploads.verdict(place) == Some(false) => {
                Err(Withheld::Private(format!("--upload excludes {place}").into()))
            }
            Verdict::Open if !is_output && self.is_source(place) => Ok(()),
            _ => Err(Withheld::Unvouched),
        }
    }

    /// Whether the user has said that the file at `place` may go.
    pub fn is_released(&self, place: &str) -> bool {
        let maker = self.producer(place);
        // A folder for `--dir` stands neither for the build's own outputs, nor for a build folder inside it.
        let is_requested = |it: &String| {
            let has_build =
                is_within(place, &self.build_folder) && !is_within(it, &self.build_folder);
            it == place || is_within(place, it) && maker.is_none() && !has_build
        };
        self.uploads.verdict(place).unwrap_or_else(|| {
            self.rules.requested.iter().any(is_requested)
                || self.doubts.as_ref().is_some_and(|it| !it.cover(place, maker))
        })
    }

    /// Whether no option could send the file at `place`.
    pub fn forbids_upload(&mut self, place: &str) -> bool {
        !matches!(self.rules.judge(place, PLAIN_FILE), Verdict::Open)
    }

    /// Whether a step makes a private file, of which its command may tell as much as its bytes.
    pub fn has_private_output(&mut self, step: Step) -> bool {
        step.outputs().any(|path| {
            matches!(self.rules.judge(&self.resolver.place(path), PLAIN_FILE), Verdict::Private(_))
        })
    }

    /// `system` has its own rules for the system's folders.
    fn is_source(&mut self, place: &str) -> bool {
        self.territory.is_images(place) || place == TIME_ZONE || self.checkouts.track(place)
    }
}
