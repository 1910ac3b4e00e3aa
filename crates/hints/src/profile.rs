//! What is kept of a job that has ended: a profile of each parent's children, and its root.

use kiln_ledger::Job;
use kiln_types::{LastRun, ProfileId, Spec};
use serde::{Deserialize, Serialize};

use crate::{
    RootProfile,
    features::{Feature, Features, Sketch},
    timing::{MAX_CHILDREN, TaskTree, last_runs},
};

/// How many features of each kind a leaf keeps. A parent keeps twice as many, since its
/// descendants can be matched only if it is.
const FEATURES_PER_KIND: usize = 6;
/// A wide parent's children keep fewer, so that together they have at most this many of each kind.
const FEATURES_PER_PROFILE: usize = 180_000;
/// Enough to find the distinctive features among a few million.
const MAX_OWNER_SLOTS: usize = 8 << 20;

/// One task's children, in the order that they were spawned.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChildrenProfile {
    pub(crate) children: Vec<ChildProfile>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ChildProfile {
    pub(crate) entrypoint: Feature,
    pub(crate) inputs_digest: Feature,
    /// Features that none of its siblings had.
    pub(crate) sketch: Sketch,
    /// `None` if it has never been seen to run.
    pub(crate) run: Option<LastRun>,
}

/// Everything that later jobs can learn from one job.
pub struct JobProfile {
    /// The root's timings, which include the id of its children's profile.
    pub root: RootProfile,
    /// One for each parent that ran. A parent that was reused still leads to its earlier profile.
    pub profiles: Vec<(ProfileId, ChildrenProfile)>,
}

impl JobProfile {
    /// `None` if the job adds nothing to what is known. It takes time in proportion to the job's size.
    pub fn of(job: &Job) -> Option<Self> {
        let tree = TaskTree::of(job);
        let runs = last_runs(&tree);
        let root_run = runs.first().copied().flatten()?;
        let parents = (0..runs.len()).filter(|&at| tree.has_own_profile(at));
        let mut tasks = job.tasks.clone();
        let profiles = parents.map(|parent| {
            tasks.pack_all_but_latest();
            let children = tree.children[parent].iter().take(MAX_CHILDREN);
            let children = Vec::from_iter(children.map(|&at| (&*tasks[at].spec, runs[at])));
            (tree.profile_id(parent), ChildrenProfile::of(&children))
        });
        Some(Self {
            root: RootProfile::new(&job.tasks[0].spec, root_run),
            profiles: profiles.collect(),
        })
    }
}

impl ChildrenProfile {
    pub(crate) fn of(tasks: &[(&Spec, Option<LastRun>)]) -> Self {
        debug_assert!(tasks.len() <= MAX_CHILDREN);
        // Features are worked out twice, since all of them at once could take gigabytes.
        let features = |at: usize| {
            let neighbour = tasks.get(at.checked_sub(1).unwrap_or(1));
            Features::of(tasks[at].0, neighbour.map(|(spec, _)| &spec.args.value[..]))
        };
        let mut owners = FeatureOwners::new(tasks.iter().map(|(spec, _)| spec.size_bytes()).sum());
        for at in 0..tasks.len() {
            features(at).all().for_each(|feature| owners.claim(feature, at));
        }
        let children = tasks.iter().enumerate().map(|(at, &(_, run))| {
            let is_parent = run.is_some_and(|run| run.children.is_some());
            let count = FEATURES_PER_KIND * if is_parent { 2 } else { 1 };
            let (features, count) = (features(at), count.min(FEATURES_PER_PROFILE / tasks.len()));
            ChildProfile {
                entrypoint: features.entrypoint,
                inputs_digest: features.inputs_digest(),
                sketch: features.sketch(count, |feature| owners.is_only(feature, at)),
                run,
            }
        });
        Self { children: children.collect() }
    }
}

/// Which child alone has each feature. It is a table of fixed size, where a collision only makes
/// a feature seem shared.
struct FeatureOwners(Vec<u16>);

impl FeatureOwners {
    const NOBODY: u16 = 0;
    const SEVERAL: u16 = u16::MAX;

    /// Specs have at most two features for each of their bytes.
    fn new(spec_bytes: usize) -> Self {
        const { assert!(MAX_CHILDREN < Self::SEVERAL as usize) };
        Self(vec![Self::NOBODY; (8 * spec_bytes).clamp(1, MAX_OWNER_SLOTS).next_power_of_two()])
    }

    fn claim(&mut self, feature: Feature, child: usize) {
        let (slot, own) = (self.slot(feature), child as u16 + 1);
        let is_alone = [Self::NOBODY, own].contains(&self.0[slot]);
        self.0[slot] = if is_alone { own } else { Self::SEVERAL };
    }

    fn is_only(&self, feature: Feature, child: usize) -> bool {
        self.0[self.slot(feature)] == child as u16 + 1
    }

    fn slot(&self, feature: Feature) -> usize {
        feature.number() as usize & (self.0.len() - 1)
    }
}
