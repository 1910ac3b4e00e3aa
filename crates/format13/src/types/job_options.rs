//! What a user says about a whole job: what it is called, who may see it, and how urgent it is.

use crate::types::ParseError;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, fmt, str::FromStr, time::Duration};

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

impl JobOptions {
    /// Roughly what the name and the tags take up in memory.
    pub fn size_bytes(&self) -> usize {
        self.name.iter().chain(&self.tags).map(|it| size_of::<String>() + it.len()).sum()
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
