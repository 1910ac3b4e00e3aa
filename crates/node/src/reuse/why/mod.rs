//! Explains misses, for `kiln why`.
//!
//! When a job ends, a `summary` of each of its cached calls goes into its owner's `history`. A task
//! that ran is later matched with the most similar call in that history. If only their objects
//! differ, the records of what the two observed say where.
//!
//! Only the owner's own jobs are consulted, and only paths that the task itself asked about are
//! named. So nothing of another user's can show.

mod history;
mod summary;

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use kiln_kv::Kv;
use kiln_observation::{Difference, DifferenceKind};
use kiln_protocol::{CauseTotal, MissCause, Misses, PathChange};
use kiln_sandbox::UserKey;
use kiln_scheduler::user_id;
use kiln_shard::{CachedCall, CachedCalls};
use kiln_types::Spec;
use tokio::{
    runtime,
    sync::Semaphore,
    task::spawn_blocking,
    time::{Instant, sleep_until, timeout, timeout_at},
};

use self::summary::{Baseline, CallSummary, Similarity, improve_baselines, split_arguments};
use crate::{modules::ModuleLoader, observation::Observations};

/// The time limit for explaining a job. Tasks are explained longest first, and the rest are only
/// counted.
const EXPLAIN_WITHIN: Duration = Duration::from_secs(8);
const MANIFEST_WITHIN: Duration = Duration::from_secs(1);
/// Each explanation may hold tens of megabytes.
const EXPLANATIONS_AT_ONCE: usize = 2;
/// Each write holds the jobs that ended in one tick of a leader. If the store is so slow that more
/// pile up, they are dropped.
const HISTORY_WRITES_AT_ONCE: usize = 32;
const TASKS_AT_ONCE: usize = 256;
const CAUSES_PER_TASK: usize = 16;
const CAUSES_PER_JOB: usize = 20;
const PATH_CHARS: usize = 300;

pub(crate) struct Explainer {
    kv: Kv,
    observations: Arc<Observations>,
    modules: ModuleLoader,
    bulk: runtime::Handle,
    explanations: Semaphore,
    history_writes: Arc<Semaphore>,
}

impl Explainer {
    pub(crate) fn new(
        kv: Kv,
        observations: Arc<Observations>,
        modules: ModuleLoader,
        bulk: runtime::Handle,
    ) -> Arc<Self> {
        let explanations = Semaphore::new(EXPLANATIONS_AT_ONCE);
        let history_writes = Arc::new(Semaphore::new(HISTORY_WRITES_AT_ONCE));
        Arc::new(Self { kv, observations, modules, bulk, explanations, history_writes })
    }

    /// Adds jobs that have ended to their owners' histories, in the background.
    pub(crate) fn remember(self: &Arc<Self>, jobs: Vec<CachedCalls>) {
        let Ok(permit) = self.history_writes.clone().try_acquire_owned() else { return };
        let this = self.clone();
        self.bulk.spawn(async move {
            let mut by_user = BTreeMap::<_, Vec<_>>::new();
            jobs.into_iter().for_each(|job| by_user.entry(job.user.clone()).or_default().push(job));
            stream::iter(by_user)
                .for_each_concurrent(None, |(user, jobs)| this.store(user, jobs))
                .await;
            drop(permit);
        });
    }

    async fn store(&self, user: Arc<str>, mut jobs: Vec<CachedCalls>) {
        // The ledger does not know which task's result a root took.
        let roots = jobs.iter_mut().filter_map(|job| job.calls.first_mut());
        let reused =
            Vec::from_iter(roots.filter(|call| call.index == 0 && call.computed.is_none()));
        let specs = Vec::from_iter(reused.iter().map(|call| &*call.spec));
        let matches = self.observations.find(&user, &specs).await;
        reused
            .into_iter()
            .zip(matches)
            .for_each(|(call, it)| call.equivalent = it.map(|it| it.equivalent.key));
        let entries = spawn_blocking(move || {
            let summaries =
                |job: &CachedCalls| Vec::from_iter(job.calls.iter().map(CallSummary::of));
            jobs.iter().flat_map(|job| history::entries(job, &summaries(job))).collect()
        });
        self.kv.put_batched(&user, entries.await.unwrap_or_default()).await;
    }

    pub(crate) async fn explain(self: &Arc<Self>, job: CachedCalls) -> Misses {
        // The set ends the work if the user hangs up.
        let mut task = tokio::task::JoinSet::new();
        task.spawn_on(self.clone().explain_all(job), &self.bulk);
        task.join_next().await.and_then(Result::ok).unwrap_or_default()
    }

    async fn explain_all(self: Arc<Self>, mut job: CachedCalls) -> Misses {
        let deadline = Instant::now() + EXPLAIN_WITHIN;
        job.calls.retain(|call| call.computed.is_some());
        job.calls.sort_by_key(|call| (call.index != job.top, Reverse(call.computed)));
        let tasks_run = job.calls.len() as u64;
        let mut misses = Misses { tasks_run, unexplained: tasks_run, ..Misses::default() };
        let begin = async { (self.explanations.acquire().await, self.baselines(&job).await) };
        let Ok((_permit, Some(baselines))) = timeout_at(deadline, begin).await else {
            return misses;
        };

        let mut totals = BTreeMap::new();
        let all = Vec::from_iter(job.calls.iter().zip(baselines));
        for batch in all.chunks(TASKS_AT_ONCE) {
            let causes = tokio::select! {
                causes = self.causes(&job, batch) => causes,
                () = sleep_until(deadline) => break,
            };
            for (&(call, _), causes) in batch.iter().zip(causes) {
                misses.unexplained -= 1;
                causes.iter().for_each(|cause| add_to_total(&mut totals, cause, call));
                if call.index == job.top {
                    misses.own = causes;
                }
            }
        }
        misses.costliest = totals.into_values().collect();
        misses.costliest.sort_by_key(|total| Reverse((total.compute_ms, total.tasks)));
        misses.costliest.truncate(CAUSES_PER_JOB);
        misses
    }

    /// Each call's summary, and the earlier call that is most like it.
    async fn baselines(&self, job: &CachedCalls) -> Option<Vec<Compared>> {
        let calls = job.calls.clone();
        let summarize =
            move || Vec::from_iter(calls.iter().map(|call| (CallSummary::of(call), None)));
        let mut compared: Vec<Compared> = spawn_blocking(summarize).await.ok()?;
        for earlier in history::earlier_jobs(&self.kv, job).await {
            if compared.iter().all(|(_, best)| best.as_ref().is_some_and(|it| it.is_same_task)) {
                break;
            }
            let earlier = history::summaries(&self.kv, &job.user, earlier).await;
            let improve = move || {
                improve_baselines(&mut compared, &earlier);
                compared
            };
            compared = spawn_blocking(improve).await.ok()?;
        }
        Some(compared)
    }

    async fn causes(
        &self,
        job: &CachedCalls,
        batch: &[(&CachedCall, Compared)],
    ) -> Vec<Vec<MissCause>> {
        let comparisons = batch.iter().map(|(_, compared)| compare(job, compared));
        let comparisons =
            Vec::from_iter(batch.iter().map(|&(call, _)| &*call.spec).zip(comparisons));
        let pairs = comparisons.iter().map(|(spec, comparison)| match comparison {
            Comparison::Objects { earlier, .. } => Some((*earlier, *spec)),
            Comparison::Cause(_) | Comparison::Arguments(_) => None,
        });
        let differences =
            self.observations.differences(&job.user, pairs.collect(), CAUSES_PER_TASK);
        let mut all = Vec::new();
        for ((spec, comparison), differences) in comparisons.into_iter().zip(differences.await) {
            let (mut causes, positions) = match (comparison, differences) {
                (Comparison::Cause(cause), _) => (vec![cause], Vec::new()),
                (_, Some(none)) if none.is_empty() => (vec![MissCause::NotKept], Vec::new()),
                (_, Some(differences)) => describe(spec, differences),
                (
                    Comparison::Arguments(positions) | Comparison::Objects { positions, .. },
                    None,
                ) => (Vec::new(), positions),
            };
            for position in positions {
                causes.push(self.argument(&job.user, spec, position).await);
            }
            causes.sort();
            causes.dedup();
            all.push(causes);
        }
        all
    }

    async fn argument(&self, user: &str, spec: &Spec, position: usize) -> MissCause {
        let manifest = self.modules.manifest(UserKey(user_id(user)), &spec.module);
        let manifest = timeout(MANIFEST_WITHIN, manifest).await.ok().and_then(Result::ok);
        let entrypoint = manifest.as_ref().and_then(|it| it.entrypoint(&spec.entrypoint).ok());
        let name = entrypoint.and_then(|it| Some(it.params.get(position)?.name.clone()));
        let name = name.unwrap_or_else(|| (position + 1).to_string());
        MissCause::Argument { entrypoint: spec.entrypoint.clone(), name }
    }
}

type Compared = (CallSummary, Option<Baseline>);

/// What summaries alone say of a miss.
enum Comparison {
    Cause(MissCause),
    /// The arguments at these positions differ.
    Arguments(Vec<usize>),
    /// Only the objects in these arguments differ, and the record under the key `earlier` may say
    /// where.
    Objects {
        earlier: kiln_types::SpecHash,
        positions: Vec<usize>,
    },
}

fn compare(job: &CachedCalls, (call, baseline): &Compared) -> Comparison {
    let Some(Baseline { earlier, similarity, is_same_task, has_failed }) =
        baseline.as_ref().filter(|_| job.reuses)
    else {
        return Comparison::Cause(if job.reuses {
            MissCause::FirstRun
        } else {
            MissCause::NoCache
        });
    };
    let pairs = call.arguments.iter().zip(&earlier.arguments).enumerate();
    let positions = pairs.filter(|(_, (own, other))| own != other).map(|(at, _)| at).collect();
    match *similarity {
        _ if call.module != earlier.module => Comparison::Cause(MissCause::Module),
        _ if call.capabilities != earlier.capabilities => {
            Comparison::Cause(MissCause::Capabilities)
        }
        Similarity::Same if earlier.is_reusable => Comparison::Cause(MissCause::NotKept),
        Similarity::Same => Comparison::Cause(MissCause::NotReusable),
        Similarity::ButValueOf(position) => Comparison::Arguments(vec![position]),
        // It left no result to reuse, so no change to its inputs is why this one ran.
        _ if *has_failed => Comparison::Cause(MissCause::NotReusable),
        _ if *is_same_task => Comparison::Objects { earlier: earlier.record_key, positions },
        _ => Comparison::Arguments(positions),
    }
}

/// The differences inside trees, and the positions of the arguments whose own objects differ.
fn describe(spec: &Spec, differences: Vec<Difference>) -> (Vec<MissCause>, Vec<usize>) {
    let (mut causes, mut positions) = (Vec::new(), Vec::new());
    for Difference { object, path, change } in differences {
        let change = match change {
            DifferenceKind::Listing => PathChange::Listing,
            _ if path.is_empty() => {
                let arguments = split_arguments(spec);
                positions.extend(arguments.iter().position(|(_, its)| its.contains(&object)));
                continue;
            }
            DifferenceKind::Changed => PathChange::Changed,
            DifferenceKind::Added => PathChange::Added,
            DifferenceKind::Removed => PathChange::Removed,
        };
        causes.push(MissCause::Path { path: path.chars().take(PATH_CHARS).collect(), change });
    }
    (causes, positions)
}

fn add_to_total(
    totals: &mut BTreeMap<MissCause, CauseTotal>,
    cause: &MissCause,
    call: &CachedCall,
) {
    let (computed, example) = (call.computed.unwrap_or_default(), call.index);
    let new =
        || CauseTotal { cause: cause.clone(), tasks: 0, compute_ms: 0, example, longest: computed };
    let total = totals.entry(cause.clone()).or_insert_with(new);
    total.tasks += 1;
    total.compute_ms += computed.ms().round() as u64;
    if computed > total.longest {
        (total.example, total.longest) = (example, computed);
    }
}
