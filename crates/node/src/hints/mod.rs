//! Keeps the profiles of ended jobs in the key-value store, and gives each child a hint from them.
//!
//! The node that leads a job profiles it when it ends. In a later job, a parent's node fetches the
//! profile of the parent's counterpart once, and matches each child against it (`forecaster`).
//! `locality` then names the nodes that have the child's inputs. The hint is stored in the ledger,
//! so a new leader has it too.
//!
//! Keys include the user, so nobody can see or spoil another user's hints. Any failure here only
//! leaves a task without a hint.

mod absences;
mod dry_runs;
mod forecaster;
mod locality;
mod long_steps;
mod primary_input;

use std::sync::Arc;

use kiln_hints::{JobProfile, Matcher, RootProfile};
use kiln_kv::{Key, Kv, KvEntry};
use kiln_ledger::Job;
use kiln_types::{LastRun, ProfileId, Spec};
use serde::Serialize;
use tokio::{runtime, sync::Semaphore, task::spawn_blocking};

pub(crate) use self::{
    forecaster::Forecaster,
    locality::{last_node, locate},
};
use crate::{
    budget::{MemoryBudget, MemoryCharge},
    kv_values::{encode, get_decoded},
};

/// A job with fewer tasks is not worth a profile, unless it is a rebuild of a larger one.
const MIN_TASKS: u64 = 16;
/// The memory that one user's jobs may take while they wait to be profiled. Further jobs get no
/// profile. No job is charged more than half of this, so that the largest can be profiled too.
const UNSAVED_BYTES_PER_USER: usize = 256 << 20;
/// How many jobs are profiled at once. It is few, because profiling shares its threads with the
/// store's disk I/O.
const PROFILERS: usize = 2;
/// The memory that one user's open profiles may take. Further parents get no profile.
const OPEN_BYTES_PER_USER: usize = 128 << 20;
/// About what each child of an open profile takes.
const OPEN_CHILD_BYTES: usize = 512;
/// How many roots are kept for each user, entrypoint and size class of job. Size classes keep many
/// small jobs from pushing out a large one.
const ROOTS_PER_SIZE: u64 = 12;

pub(crate) struct Profiles {
    kv: Kv,
    unsaved: MemoryBudget,
    profilers: Semaphore,
    open: MemoryBudget,
    absences: absences::Absences,
    bulk: runtime::Handle,
}

#[derive(Serialize)]
enum ProfileKey<'a> {
    Roots { user: &'a str, entrypoint: &'a str },
    Children { user: &'a str, id: ProfileId },
    LongStep { user: &'a str, name: &'a str },
}

impl ProfileKey<'_> {
    fn hash(&self) -> Key {
        Key(blake3::derive_key("kiln 2027-01 profile", &encode(self)))
    }

    fn entry(&self, id: u64, value: &impl Serialize) -> KvEntry {
        KvEntry { key: self.hash(), id, value: encode(value).into() }
    }
}

impl Profiles {
    pub(crate) fn new(kv: Kv, bulk: runtime::Handle) -> Arc<Self> {
        let (unsaved, open) =
            (MemoryBudget::new(UNSAVED_BYTES_PER_USER), MemoryBudget::new(OPEN_BYTES_PER_USER));
        Arc::new(Self {
            kv,
            unsaved,
            profilers: Semaphore::new(PROFILERS),
            open,
            absences: Default::default(),
            bulk,
        })
    }

    /// Profiles a job that has ended, in the background.
    pub(crate) fn save(self: &Arc<Self>, job: Arc<Job>) {
        let is_rebuild =
            || job.tasks.values().any(|task| task.hint.last_run.is_some_and(is_parent));
        if job.counts.tasks < MIN_TASKS && !is_rebuild() {
            return;
        }
        let size_bytes = (job.weight_bytes() as usize).min(UNSAVED_BYTES_PER_USER / 2);
        let Some(charge) = self.unsaved.charge(&job.user, size_bytes) else { return };
        let this = self.clone();
        self.bulk.spawn(async move {
            let (user, task_count) = (job.user.clone(), job.counts.tasks);
            let entrypoint = job.tasks[0].spec.entrypoint.clone();
            let permit = this.profilers.acquire().await;
            let entries = spawn_blocking(move || entries(&job)).await;
            drop(permit);
            if let Ok(Some((profiles, root))) = entries {
                this.kv.put(&user, profiles).await;
                if let Some(root) = root {
                    this.add_root(&user, &entrypoint, task_count, root).await;
                }
            }
            drop(charge);
        });
    }

    /// Returns once no job is waiting to be profiled.
    pub(crate) async fn saved(&self) {
        self.unsaved.until_empty().await;
    }

    /// The last run of the earlier root that most resembles `spec`.
    async fn find_root(&self, user: &str, spec: &Spec) -> Option<LastRun> {
        let Key(kind) = ProfileKey::Roots { user, entrypoint: &spec.entrypoint }.hash();
        if self.absences.is_absent(&kind) {
            return None;
        }
        let roots = self.roots(user, &spec.entrypoint).await;
        self.absences.note(kind, !roots.is_empty());
        RootProfile::most_alike(roots.iter().map(|(_, root)| root), spec).map(|root| root.run)
    }

    /// Stores `root` at a free index of its size class, or else replaces the oldest root in that
    /// class.
    async fn add_root(&self, user: &str, entrypoint: &str, task_count: u64, root: RootProfile) {
        let first = u64::from(task_count.ilog2() / 4) * ROOTS_PER_SIZE;
        let roots = self.roots(user, entrypoint).await;
        let age = |index: &u64| roots.iter().position(|it| it.0 == *index).unwrap_or(usize::MAX);
        let index = (first..first + ROOTS_PER_SIZE).max_by_key(age).unwrap_or(first);
        let entry = ProfileKey::Roots { user, entrypoint }.entry(index, &(index, root));
        self.kv.put(user, vec![entry]).await;
    }

    /// The stored roots, newest first, each with its index.
    async fn roots(&self, user: &str, entrypoint: &str) -> Vec<(u64, RootProfile)> {
        get_decoded(&self.kv, user, ProfileKey::Roots { user, entrypoint }.hash(), 0).await
    }

    async fn open(&self, user: &Arc<str>, id: ProfileId) -> Option<(Matcher, MemoryCharge)> {
        let charge = self.open.charge(user, usize::from(id.child_count) * OPEN_CHILD_BYTES)?;
        let key = ProfileKey::Children { user, id }.hash();
        let profile = get_decoded(&self.kv, user, key, 0).await.pop()?;
        Some((Matcher::new(profile), charge))
    }
}

fn is_parent(run: LastRun) -> bool {
    run.children.is_some()
}

/// A job's profiles, and the root that leads to them. No node runs an open job's root, so that has none.
fn entries(job: &Job) -> Option<(Vec<KvEntry>, Option<RootProfile>)> {
    if job.is_open() {
        return Some((long_steps::entries(job), None));
    }
    let (JobProfile { root, profiles }, user) = (JobProfile::of(job)?, &*job.user);
    let matched = job.tasks.scan(0).filter(|task| task.hint.last_run.is_some()).count();
    tracing::info!(user, tasks = job.counts.tasks, matched, "profiled a job");
    let entry = |(id, profile)| ProfileKey::Children { user, id }.entry(0, &profile);
    Some((profiles.into_iter().map(entry).collect(), Some(root)))
}
