//! Keeps the results of cached tasks in the key-value store, and finds them for later tasks.

mod directory;
mod entry;
mod mend;
mod why;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use kiln_kv::{Key, Kv, KvEntry, Lookup};
use kiln_net::express;
use kiln_observation::Match;
use kiln_sandbox::UserKey;
use kiln_scheduler::user_id;
use kiln_shard::{AcceptedResult, LOOKUP_BYTES, ResultStore, ReuseRequest, StoredResult};
use kiln_store::{Durability, Lender, Store};
use kiln_types::{Equivalent, HoldEpoch, Payload, ResultDigest, Spec, SpecHash};
use tokio::{runtime, time::timeout};

use self::entry::Entry;
pub(crate) use self::{directory::ReplicaDirectory, why::Explainer};
use crate::{attempt::NodeContext, modules::ModuleLoader, observation::Observations};

const MAKE_OUTPUTS_WITHIN: Duration = Duration::from_secs(2);
const SEARCHES_AT_ONCE: usize = 16;
const SEARCH_ARGUMENTS_WITHIN: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct ReusableResults {
    kv: Kv,
    store: Store,
    observations: Arc<Observations>,
    modules: ModuleLoader,
    bulk: runtime::Handle,
}

/// A search for no more tasks than this is express work. A user's searches grow with their backlog.
const EXPRESS_LOOKUPS: usize = 8;

/// Where to look for a task's result.
#[derive(Clone, Copy)]
struct Candidate {
    key: SpecHash,
    /// Under another task's key, only the result that was made from the matching reads will do.
    only: Option<ResultDigest>,
}

impl Candidate {
    fn own(wanted: &ReuseRequest) -> Self {
        Self { key: wanted.key, only: None }
    }

    fn other(wanted: &ReuseRequest, equivalent: Option<Equivalent>) -> Option<Self> {
        let Equivalent { key, result } = equivalent.filter(|it| it.key != wanted.key)?;
        Some(Self { key, only: Some(result) })
    }

    fn accept(self, stored: StoredResult) -> StoredResult {
        match stored {
            StoredResult::Hit(it, _) if self.only.is_some_and(|only| only != it.digest()) => {
                StoredResult::Miss
            }
            stored => stored,
        }
    }
}

#[async_trait::async_trait]
impl ResultStore for ReusableResults {
    async fn find(&self, user: &str, wanted: Vec<ReuseRequest>) -> Vec<StoredResult> {
        if wanted.is_empty() {
            return Vec::new();
        }
        let (this, user) = (self.clone(), user.to_owned());
        let is_express = wanted.len() <= EXPRESS_LOOKUPS;
        let runtime = if is_express { express::runtime_or(&self.bulk) } else { &self.bulk };
        let find = async move { this.find_usable(&user, &wanted).await };
        runtime.spawn(find).await.unwrap_or_default()
    }

    async fn record(&self, user: &str, accepted: Vec<AcceptedResult>) {
        self.store.note_reusable(user, accepted.iter().flat_map(|it| &it.result.objects));
        let (this, user) = (self.clone(), user.to_owned());
        let record = async move {
            let entries = accepted.iter().map(|it| entry(&user, it));
            this.kv.put_with_retries(&user, entries.collect()).await;
        };
        _ = self.bulk.spawn(record).await;
    }
}

impl ReusableResults {
    pub(crate) fn new(node: &NodeContext) -> Self {
        let (kv, store, bulk) = (node.kv.clone(), node.store.clone(), node.bulk.clone());
        Self {
            kv,
            store,
            observations: node.observations.clone(),
            modules: node.modules.clone(),
            bulk,
        }
    }

    async fn find_usable(&self, user: &str, wanted: &[ReuseRequest]) -> Vec<StoredResult> {
        let held = self.store.date_holds().await.epoch;
        let first = |it| Candidate::other(it, it.equivalent).unwrap_or(Candidate::own(it));
        let specs = Vec::from_iter(wanted.iter().map(|it| &*it.spec));
        let mut stored =
            self.look_up(user, &Vec::from_iter(wanted.iter().map(first)), &specs).await;
        let matches = self.find_equivalents(user, wanted, &stored).await;
        let (indices, seconds) = second_choices(wanted, &stored, &matches);
        let specs = Vec::from_iter(indices.iter().map(|&index| specs[index]));
        for (index, found) in indices.into_iter().zip(self.look_up(user, &seconds, &specs).await) {
            stored[index] = found;
        }
        self.keep_as_own(user, wanted, &stored, matches);
        let roots = wanted.iter().zip(&mut stored).filter(|(wanted, _)| wanted.task.is_root());
        join_all(Vec::from_iter(roots.map(|(_, stored)| self.make_outputs(user, stored, held))))
            .await;
        stored
    }

    async fn look_up(
        &self,
        user: &str,
        candidates: &[Candidate],
        specs: &[&Spec],
    ) -> Vec<StoredResult> {
        let keys = Vec::from_iter(candidates.iter().map(|it| result_key(it.key)));
        let lookups = self.kv.get(user, &keys, LOOKUP_BYTES).await;
        let mut stored = Vec::with_capacity(candidates.len());
        for ((candidate, lookup), spec) in candidates.iter().zip(lookups).zip(specs) {
            stored.push(candidate.accept(self.decode(user, lookup, spec).await));
        }
        self.adopt(user, &mut stored, specs).await;
        stored
    }

    async fn decode(&self, user: &str, lookup: Lookup, spec: &Spec) -> StoredResult {
        let entry = match lookup {
            Lookup::Found(values) => {
                let mut entries = values.iter().filter_map(|value| Entry::decode(value));
                entries.find(|it| it.owner.as_ref().is_none_or(|owner| owner == user))
            }
            Lookup::Missing => None,
            Lookup::Deferred => return StoredResult::Deferred,
        };
        let Some(entry) = entry else { return StoredResult::Miss };
        let manifest = || self.modules.manifest(UserKey(user_id(user)), &spec.module);
        if entry.has_current_rules(spec)
            || manifest().await.is_ok_and(|it| entry.outlives_its_rules(spec, &it))
        {
            StoredResult::Hit(entry.result, entry.owner.is_some())
        } else {
            StoredResult::Miss
        }
    }

    /// Looks for equivalents of the misses that have not been checked by a parent's node: a root has no parent,
    /// and a child may have waited since for a similar task. Each is returned under its index.
    async fn find_equivalents(
        &self,
        user: &str,
        wanted: &[ReuseRequest],
        stored: &[StoredResult],
    ) -> BTreeMap<usize, Match> {
        let seekers =
            misses(wanted, stored).filter(|(_, it)| it.task.is_root() || it.seeks_equivalent);
        let (indices, specs): (Vec<_>, Vec<_>) = seekers.map(|(at, it)| (at, &*it.spec)).unzip();
        let matches = indices.into_iter().zip(self.observations.find(user, &specs).await);
        matches.filter_map(|(index, found)| Some((index, found?))).collect()
    }

    /// Stores each child that has hit through one of `matches` as if it had run. Its parent's node knows of no
    /// equivalent, and will look for the child's record under the child's own key.
    fn keep_as_own(
        &self,
        user: &str,
        wanted: &[ReuseRequest],
        stored: &[StoredResult],
        matches: BTreeMap<usize, Match>,
    ) {
        let entries_for = |(index, found): (usize, Match)| {
            let (wanted, StoredResult::Hit(result, is_private)) = (&wanted[index], &stored[index])
            else {
                return None;
            };
            let is_new = !wanted.task.is_root() && found.equivalent.key != wanted.key;
            let is_its_result = is_new && result.digest() == found.equivalent.result;
            let record = found.entry_for(wanted.key).filter(|_| is_its_result)?;
            let (spec, result, is_private) = (wanted.spec.clone(), result.clone(), *is_private);
            let record = KvEntry { key: Key(record.key), id: record.id, value: record.value };
            Some([entry(user, &AcceptedResult { spec, result, is_private }), record])
        };
        let entries = Vec::from_iter(matches.into_iter().filter_map(entries_for).flatten());
        if !entries.is_empty() {
            let (kv, user) = (self.kv.clone(), user.to_owned());
            self.bulk.spawn(async move { kv.put(&user, entries).await });
        }
    }

    /// Promise 1 holds for a hit too: a result whose bytes are not on two nodes now is a miss.
    async fn adopt(&self, user: &str, stored: &mut [StoredResult], specs: &[&Spec]) {
        let results = stored.iter().filter_map(|stored| match stored {
            StoredResult::Hit(result, _) => Some(&result.objects),
            StoredResult::Miss | StoredResult::Deferred => None,
        });
        let objects = Vec::from_iter(results.flatten().cloned());
        let mut taken = self.store.adopt(user, &objects).await.into_iter();
        let mut incomplete = Vec::new();
        for (stored, &spec) in stored.iter_mut().zip(specs) {
            let StoredResult::Hit(result, is_private) = stored.clone() else { continue };
            let own = Vec::from_iter(result.objects.iter().map(|_| taken.next().flatten()));
            *stored = with_objects(&result, is_private, own.iter().cloned().collect());
            if matches!(stored, StoredResult::Miss) {
                incomplete.push(async move {
                    *stored = with_objects(
                        &result,
                        is_private,
                        mend::mend(&self.store, user, spec, &result.objects, own).await,
                    );
                });
            }
        }
        let searches = stream::iter(incomplete).buffer_unordered(SEARCHES_AT_ONCE).count();
        _ = timeout(SEARCH_ARGUMENTS_WITHIN, searches).await;
    }

    /// Makes a reused root's objects into outputs. Users fetch a job's result by handle alone,
    /// which need not be possible for an inner task's result.
    async fn make_outputs(&self, user: &str, stored: &mut StoredResult, held: HoldEpoch) {
        let StoredResult::Hit(result, is_private) = stored else { return };
        let scratch = self.store.scratch();
        scratch.set_lender(Lender::Holds(held));
        let make = async {
            let (objects, _) = scratch.persist(&result.objects, Durability::Output).await?;
            let payer = self.store.scratch_for(user.into());
            payer.charge_outputs(&objects).await.map(|()| objects)
        };
        let objects = timeout(MAKE_OUTPUTS_WITHIN, make).await.ok().and_then(Result::ok);
        *stored = with_objects(result, *is_private, objects);
    }
}

fn misses<'a>(
    wanted: &'a [ReuseRequest],
    stored: &[StoredResult],
) -> impl Iterator<Item = (usize, &'a ReuseRequest)> {
    wanted.iter().enumerate().filter(|&(index, _)| matches!(stored[index], StoredResult::Miss))
}

/// Returns the indices of the misses that have a second key to try, and those keys. It is that of an equivalent
/// which has just been found, or else the task's own, if it has so far tried only an equivalent's.
fn second_choices(
    wanted: &[ReuseRequest],
    stored: &[StoredResult],
    matches: &BTreeMap<usize, Match>,
) -> (Vec<usize>, Vec<Candidate>) {
    let choose = |(index, it): (usize, &ReuseRequest)| {
        let found = Candidate::other(it, matches.get(&index).map(|found| found.equivalent));
        let own = || Candidate::other(it, it.equivalent).map(|_| Candidate::own(it));
        Some((index, found.or_else(own)?))
    };
    misses(wanted, stored).filter_map(choose).unzip()
}

fn with_objects(
    result: &Payload,
    is_private: bool,
    objects: Option<Vec<kiln_types::Object>>,
) -> StoredResult {
    objects.map_or(StoredResult::Miss, |objects| {
        let value = result.value.clone();
        StoredResult::Hit(Arc::new(Payload { value, objects, tasks: Vec::new() }), is_private)
    })
}

fn result_key(spec: SpecHash) -> Key {
    Key(blake3::derive_key("kiln 2027-01 result", &spec.0))
}

/// Each user's private result has a place of its own under the key, beside any that is shared.
fn entry(user: &str, accepted: &AcceptedResult) -> KvEntry {
    let owner = accepted.is_private.then_some(user);
    let value = Entry::encode(&accepted.result, owner).into();
    KvEntry { key: result_key(accepted.spec.reuse_key()), id: owner.map_or(0, user_id), value }
}

#[test]
fn another_tasks_result_is_taken_only_if_it_is_the_one_that_was_made_from_the_matching_reads() {
    let result = |byte| Arc::new(Payload { value: vec![byte].into(), ..Payload::default() });
    let other = Candidate { key: SpecHash([0; 32]), only: Some(result(1).digest()) };
    let is_hit = |byte| {
        matches!(other.accept(StoredResult::Hit(result(byte), false)), StoredResult::Hit(..))
    };
    assert_eq!([1, 2].map(is_hit), [true, false]);
}
