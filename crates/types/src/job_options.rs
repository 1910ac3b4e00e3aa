//! What a user says about a whole job: what it is called, who may see it, and how urgent it is.

use std::{collections::BTreeSet, fmt, str::FromStr, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Handle, ParseError, TaskId};

/// The longest name or tag.
const MAX_WORD_BYTES: usize = 128;
const MAX_TAGS: usize = 16;

/// None of these changes what a job computes, so none is in a spec or in a reuse key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobOptions {
    /// Stands for its user's latest job that has it.
    pub name: Option<String>,
    /// Of a user's jobs of one name, the latest has the highest. If it is 0, the client looks one up as it submits.
    #[serde(default)]
    pub rank_in_name: u64,
    /// Words to search by, such as `cl=8812`.
    pub tags: BTreeSet<String>,
    /// Whether every user may read the job: its tasks, arguments, logs and outputs.
    pub is_public: bool,
    /// Its rank among its user's jobs.
    pub priority: Priority,
    /// The job fails if it has not ended this long after it was accepted.
    pub deadline: Option<Duration>,
}

/// Why a name or a tag is refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum JobOptionsError {
    #[error("a name or a tag must have 1 to {MAX_WORD_BYTES} bytes")]
    Length,
    #[error("a name or a tag cannot have control characters, or spaces at its ends")]
    Invisible,
    #[error("a name cannot have `:`, which parts USER:NAME and JOB:PATH; use `-` or `/`")]
    Colon,
    #[error("a name cannot look like a handle or a job's id; put a word in front of it")]
    LikeAnId,
    #[error("a job can have at most {MAX_TAGS} tags")]
    TooManyTags,
}

impl JobOptions {
    /// Checks the name and the tags.
    pub fn check(&self) -> Result<(), JobOptionsError> {
        if self.tags.len() > MAX_TAGS {
            return Err(JobOptionsError::TooManyTags);
        }
        self.name.iter().try_for_each(|name| Self::check_name(name))?;
        self.tags.iter().try_for_each(|tag| Self::check_tag(tag))
    }

    /// A name must be told from all else that can be typed in its place.
    pub fn check_name(name: &str) -> Result<(), JobOptionsError> {
        Self::check_tag(name)?;
        let first = name.split_once('/').map_or(name, |(first, _)| first);
        if name.contains(':') {
            Err(JobOptionsError::Colon)
        } else if first.parse::<TaskId>().is_ok() || first.parse::<Handle>().is_ok() {
            Err(JobOptionsError::LikeAnId)
        } else {
            Ok(())
        }
    }

    /// A tag must fit on one line of a table.
    pub fn check_tag(tag: &str) -> Result<(), JobOptionsError> {
        if !(1..=MAX_WORD_BYTES).contains(&tag.len()) {
            Err(JobOptionsError::Length)
        } else if tag.contains(char::is_control) || tag.trim() != tag {
            Err(JobOptionsError::Invisible)
        } else {
            Ok(())
        }
    }

    /// Roughly what the name and the tags take up in memory.
    pub fn size_bytes(&self) -> usize {
        self.name.iter().chain(&self.tags).map(|it| size_of::<String>() + it.len()).sum()
    }

    /// Whether a submit that asks for `other` may be given this job. Urgency can differ between tries.
    pub fn is_found_by(&self, other: &Self) -> bool {
        self.name == other.name && self.tags == other.tags && self.is_public == other.is_public
    }
}

/// Which of one user's jobs gets that user's slots first. It takes nothing from other users.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Priority {
    /// It gets the slots that the user's other jobs leave.
    Low,
    /// The default.
    #[default]
    Normal,
    /// It is served before the user's other jobs, and may suspend their tasks.
    High,
}

impl Priority {
    /// From the lowest to the highest.
    pub const ALL: [Self; 3] = [Self::Low, Self::Normal, Self::High];

    /// What people type and read.
    pub fn word(self) -> &'static str {
        match self {
            Self::Low => "low",
            Self::Normal => "normal",
            Self::High => "high",
        }
    }
}

impl fmt::Display for Priority {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.word())
    }
}

impl FromStr for Priority {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let found = Self::ALL.into_iter().find(|it| it.word().eq_ignore_ascii_case(text));
        found.ok_or_else(|| ParseError { text: text.into(), expected: "low, normal or high" })
    }
}

#[test]
fn a_name_cannot_be_mistaken_for_anything_else() {
    use JobOptionsError::{Colon, Invisible, Length, LikeAnId};

    let (id, commit) = ("0a".repeat(16), "0a".repeat(20));
    for name in ["nightly/0109", "20270109", "Debug [x64]", "é", &commit, &"n".repeat(128)] {
        assert_eq!(JobOptions::check_name(name), Ok(()), "{name}");
    }
    for (name, error) in [
        ("".into(), Length),
        ("n".repeat(129), Length),
        ("nightly\r".into(), Invisible),
        (" nightly".into(), Invisible),
        ("ci:nightly".into(), Colon),
        (format!("{id}/7"), LikeAnId),
        (format!("tree-{id}{id}-7"), LikeAnId),
        (id, LikeAnId),
    ] {
        assert_eq!(JobOptions::check_name(&name), Err(error), "{name}");
    }
}
