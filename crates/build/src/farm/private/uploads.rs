//! What the user has named with `--upload`.

use crate::{
    error::{Error, Result},
    globs::Globs,
    project::Project,
    run::patterns::Patterns,
};

/// This pattern is for every file that a step needs, wherever it is.
pub const EVERYTHING: &str = "**";

pub struct Uploads {
    /// All the patterns but [`EVERYTHING`].
    globs: Globs,
    pub has_everything: bool,
    /// The steps that `--local` names.
    pub kept: Patterns,
}

impl Uploads {
    pub fn new(patterns: &[String], kept: Patterns, project: &Project) -> Result<Self> {
        let others = patterns.iter().filter(|it| *it != EVERYTHING);
        let globs = Globs::new(others, &project.folder, project.top.as_deref());
        Ok(Self {
            globs: globs.map_err(|why| Error::Refused(format!("--upload: {why}")))?,
            has_everything: patterns.iter().any(|it| it == EVERYTHING),
            kept,
        })
    }

    /// What a pattern other than [`EVERYTHING`] says of the file at `place`.
    pub fn verdict(&self, place: &str) -> Option<bool> {
        self.globs.verdict_within(place.as_ref())
    }
}
