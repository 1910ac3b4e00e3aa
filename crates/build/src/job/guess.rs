//! Guesses what a few stale steps will read, so that an edit costs no scan of the whole project.
//!
//! Only that is sent. If a step looks for anything else, the job is thrown away, and sent again with
//! everything. `journal/ninja-staleness.md` has the gains.

use ahash::AHashSet;
use kiln_ninja::EdgeId;

use crate::{
    build::Build,
    disk::State,
    paths::{self, Resolver},
    stale::{LinkedFile, Survey},
};

/// Beside more steps than this a scan takes little time, and a wrong guess wastes much.
const MAX_STEPS: usize = 256;

impl Build<'_> {
    /// The places that the steps used the last time, and the folders above those.
    pub(super) fn guess(&self, survey: &Survey, edges: &[EdgeId]) -> Option<AHashSet<String>> {
        let (mut facts, mut places) = (AHashSet::new(), Vec::new());
        let mut resolver = Resolver::new(&self.project.folder);
        for (count, step) in self.stale_steps(survey, edges).enumerate() {
            // The job's root looks up the inputs that a dyndep file names, and nothing observes that.
            if !self.may_guess || count == MAX_STEPS || step.edge.dyndep().is_some() {
                return None;
            }
            let past = self.memory.steps.get(step.name)?;
            facts.extend(past.saw.iter().chain(past.left.iter()));
            let inputs = step.edge.inputs().iter().map(|&it| self.project.manifest.path(it));
            places.extend(inputs.chain(step.files()).map(|it| resolver.place(it)));
        }
        for (place, state) in facts.into_iter().map(|it| self.memory.fact(it)) {
            places.push(place.into());
            if let State::Listing(_) = state
                && let State::Listing(names) = self.disk.listing(place)
            {
                places.extend(names.iter().map(|name| paths::join(place, name)));
            }
        }
        // Only a scan finds a file's other names.
        if places.iter().any(|it| LinkedFile::at(it).is_some()) {
            return None;
        }
        let mut expected = AHashSet::new();
        for place in &places {
            _ = paths::ancestors(place).all(|it| expected.insert(it.to_owned()));
        }
        Some(expected)
    }
}
