//! Finds a root's counterpart among those of its user's earlier jobs with the same entrypoint.

use std::{cmp::Reverse, collections::HashSet};

use foldhash::fast::RandomState;
use kiln_types::{LastRun, Spec};
use serde::{Deserialize, Serialize};

use crate::features::{Features, Sketch};

/// How many features of each kind a root keeps.
const FEATURES_PER_KIND: usize = 16;

/// An earlier job's root.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RootProfile {
    sketch: Sketch,
    /// How it fared.
    pub run: LastRun,
}

impl RootProfile {
    pub(crate) fn new(spec: &Spec, run: LastRun) -> Self {
        Self { sketch: Features::of(spec, None).sketch(FEATURES_PER_KIND, |_| true), run }
    }

    /// Returns the root that `spec` most resembles, however slightly. A tie goes to the first.
    pub fn most_alike<'a>(
        roots: impl IntoIterator<Item = &'a Self>,
        spec: &Spec,
    ) -> Option<&'a Self> {
        let features: HashSet<_, RandomState> = Features::of(spec, None).all().collect();
        roots.into_iter().min_by_key(|root| {
            let kept = root.sketch.votes().filter(|(feature, _)| features.contains(feature));
            Reverse(root.sketch.share(kept.map(|(_, votes)| votes).sum()))
        })
    }
}
