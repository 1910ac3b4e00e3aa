//! Tests jobs against a search's filter, and against what its caller may see.

use std::sync::Arc;

use globset::{Glob, GlobSet};
use kiln_ledger::{ArchiveSegment, Job, JobArchive};
use kiln_net::{Peer, Role};
use kiln_protocol::search::{BadFilter, JobFilter, JobState, Pattern};

use crate::{
    access::{may_act_for, may_read},
    archive::summaries::{JobFacts, JobSummary},
};

const MAX_PATTERN_BYTES: usize = 256;
const MAX_TAG_PATTERNS: usize = 16;

pub(super) struct Matcher {
    peer: Arc<Peer>,
    /// Without its patterns.
    pub(super) filter: JobFilter,
    name: Option<TextMatcher>,
    tags: Vec<TextMatcher>,
}

/// A glob becomes an automaton, so no pattern takes longer than its length times the text's.
struct TextMatcher(String, Option<GlobSet>);

impl TextMatcher {
    fn new(pattern: Pattern) -> Result<Self, BadFilter> {
        match pattern {
            Pattern::Exact(text) | Pattern::Glob(text) if text.len() > MAX_PATTERN_BYTES => {
                Err(BadFilter(format!("a pattern can have at most {MAX_PATTERN_BYTES} bytes")))
            }
            Pattern::Glob(text) if text.contains(['*', '?', '[', '{', '\\']) => {
                let glob = Glob::new(&text).and_then(|glob| GlobSet::new([glob]));
                Ok(Self(text, Some(glob.map_err(|error| BadFilter(error.to_string()))?)))
            }
            Pattern::Exact(text) | Pattern::Glob(text) => Ok(Self(text, None)),
        }
    }

    fn matches(&self, text: &str) -> bool {
        self.0 == text || self.1.as_ref().is_some_and(|glob| glob.is_match(text))
    }
}

impl Matcher {
    /// Passes all of `user`'s jobs, or everyone's, that `peer` may see.
    pub(super) fn for_user(peer: Arc<Peer>, user: Option<String>) -> Self {
        Self { peer, filter: JobFilter { user, ..JobFilter::default() }, name: None, tags: vec![] }
    }

    /// This may take milliseconds.
    pub(super) fn new(peer: Arc<Peer>, mut filter: JobFilter) -> Result<Self, BadFilter> {
        if filter.tags.len() > MAX_TAG_PATTERNS {
            return Err(BadFilter(format!("give at most {MAX_TAG_PATTERNS} tags")));
        }
        let name = filter.name.take().map(TextMatcher::new).transpose()?;
        let tags = filter.tags.drain(..).map(TextMatcher::new).collect::<Result<_, _>>()?;
        let asks_for = |&state: &JobState| {
            filter.states.contains(&state)
                || state == JobState::Reused && filter.states.contains(&JobState::Succeeded)
        };
        filter.states = JobState::ALL.into_iter().filter(asks_for).collect();
        Ok(Self { peer, filter, name, tags })
    }

    /// Tests all but whether the job is pinned.
    pub(super) fn matches(&self, job: &Job) -> bool {
        self.is_of_user(&job.user) && self.may_match(JobSummary::of(job).facts(&job.user))
    }

    /// Like [`Self::matches`], but it passes over the conditions that `job` says nothing of.
    pub(super) fn may_match(&self, job: JobFacts) -> bool {
        let JobFilter { states, since_unix_us, until_unix_us, .. } = &self.filter;
        let has_progress = |(state, submitted_unix_us)| {
            (states.is_empty() || states.contains(&state))
                && since_unix_us.is_none_or(|since| since <= submitted_unix_us)
                && until_unix_us.is_none_or(|until| submitted_unix_us < until)
        };
        job.progress.is_none_or(has_progress)
            && job.rank_in_name >= self.filter.least_rank_in_name
            && self.is_of_user(job.user)
            && may_read(&self.peer, job.user, job.is_public)
            && self.name.as_ref().is_none_or(|it| job.name().is_some_and(|name| it.matches(name)))
            && self.tags.iter().all(|it| job.tags().any(|tag| it.matches(tag)))
    }

    /// Returns a test of whether a segment may have a match, by what the ledger knows of it.
    pub(super) fn for_segments(&self) -> impl Fn(&ArchiveSegment) -> bool + use<> {
        let (peer, user) = (&self.peer, self.filter.user.as_deref());
        let has_users = user.map(JobArchive::may_have_jobs_of);
        let has_own = JobArchive::may_have_jobs_of(&peer.name);
        let sees_all = peer.role != Role::User;
        let wants_own = user.is_none_or(|user| may_act_for(peer, user));
        let least_rank = self.filter.least_rank_in_name;
        move |segment| {
            has_users.as_ref().is_none_or(|test| test(segment))
                && segment.highest_rank.is_none_or(|it| it >= least_rank)
                && (sees_all || segment.has_public_jobs || wants_own && has_own(segment))
        }
    }

    fn is_of_user(&self, user: &str) -> bool {
        self.filter.user.as_deref().is_none_or(|only| only == user)
    }
}
