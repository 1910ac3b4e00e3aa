//! Gives shard replicas access to the store, the sandbox and the reuse store. Its main job is to
//! validate a submit: the module must be valid, and every object that it names must be stored.

mod archive;

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use futures::{StreamExt, TryStreamExt, stream};
use kiln_ledger::Job;
use kiln_protocol::{Misses, NotLeader, Submit};
use kiln_sandbox::UserKey;
use kiln_scheduler::user_id;
use kiln_shard::{BlobStore, CachedCalls, HistorySettings, NotAdmitted, ResultStore};
use kiln_store::{Durability, Lender, Store, StoreError};
use kiln_types::{HoldEpoch, MAX_SHOWN_PATH_BYTES, NAMED_OBJECTS, Object, Payload, Refusal, Spec};
use tokio::task::JoinSet;

use self::archive::SegmentStore;
use crate::{
    attempt::NodeContext,
    hints::Profiles,
    modules::{ModuleError, ModuleLoader},
    process::RevocationList,
    reuse::{Explainer, ReusableResults},
};

/// The most that a submitted spec may weigh with its inline blobs, hints and labels, all of which
/// go through the log. Arguments that are within their limit and have been stored weigh less.
const MAX_SPEC_BYTES: u64 = 1 << 20;
/// A submit's lookups are made as the node, so no user's limit counts them.
const LOOKUPS_AT_ONCE: usize = 32;

pub(crate) struct ShardBackend {
    modules: ModuleLoader,
    store: Store,
    results: ReusableResults,
    explainer: Arc<Explainer>,
    profiles: Arc<Profiles>,
    segments: SegmentStore,
    history: HistorySettings,
    results_kept_since: Duration,
    revocations: RevocationList,
}

#[async_trait::async_trait]
impl kiln_shard::ShardServices for ShardBackend {
    async fn admit(&self, user: &str, submit: &Submit) -> Result<Spec, NotAdmitted> {
        let spec = self.spec(user, submit).await.map_err(|error| match error.into_refusal() {
            Ok(refusal) => NotAdmitted::Refused(refusal),
            Err(error) => {
                tracing::warn!(job = %submit.job, %error, "cannot judge a submit yet");
                NotAdmitted::Unavailable
            }
        })?;
        spec.check(submit.allow).map_err(NotAdmitted::Refused)?;
        Ok(spec)
    }

    async fn admit_again(
        &self,
        user: &str,
        objects: Vec<Object>,
        trees: Vec<Object>,
    ) -> Result<Vec<Object>, NotAdmitted> {
        let (store, user) = (self.store.clone(), user.to_owned());
        let admitted = self.on_bulk(async move { store.admit_all(&user, objects, trees).await });
        admitted.await.map_err(|error| match error {
            StoreError::Lost { handle } => NotAdmitted::Refused(Refusal::UnknownObject { handle }),
            _ => NotAdmitted::Unavailable,
        })
    }

    async fn name(&self, user: &str, object: Object) -> Result<bool, NotLeader> {
        let (store, user) = (self.store.clone(), Arc::<str>::from(user));
        let named = self.on_bulk(async move {
            let scratch = store.scratch_for(user.clone());
            scratch.stop_waiting_for_room();
            scratch.set_lender(Lender::Holds(store.date_holds().await.epoch));
            let admitted = match kiln_store::inline_log_bytes(&object) {
                Some(log) => {
                    let mut writer = scratch.writer();
                    writer.write(log).await?;
                    vec![writer.finish().await?]
                }
                None => store.admit_all(&user, vec![object], Vec::new()).await?,
            };
            scratch.persist(&admitted, Durability::Output).await
        });
        match named.await {
            Err(error) if error.is_transient() => Err(NotLeader),
            outcome => Ok(outcome.is_ok()),
        }
    }

    async fn default_quota_bytes(&self, user: &Arc<str>) -> u64 {
        self.store.default_quota_bytes(user).await
    }

    async fn wake_delay(&self) -> Duration {
        crate::health::wake_delay::measure().await
    }

    async fn hold_epoch(&self) -> HoldEpoch {
        self.store.date_holds().await.epoch
    }

    fn results(&self) -> &dyn ResultStore {
        &self.results
    }

    fn results_kept_since(&self) -> Duration {
        self.results_kept_since
    }

    fn blobs(&self) -> &dyn BlobStore {
        &self.segments
    }

    fn history(&self) -> HistorySettings {
        self.history
    }

    fn remember_calls(&self, jobs: Vec<CachedCalls>) {
        self.explainer.remember(jobs);
    }

    fn profile(&self, job: Arc<Job>) {
        self.profiles.save(job);
    }

    async fn explain_misses(&self, calls: CachedCalls) -> Misses {
        self.explainer.explain(calls).await
    }

    fn revoke(&self, revoked: &kiln_net::Revoked) {
        self.revocations.merge(revoked);
    }

    fn run_in_background(&self, work: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(work);
    }

    fn wall_clock(&self) -> Duration {
        UNIX_EPOCH.elapsed().unwrap_or_default()
    }
}

impl ShardBackend {
    pub(crate) fn new(
        context: &NodeContext,
        history: HistorySettings,
        results_kept_since: Duration,
        revocations: RevocationList,
    ) -> Self {
        let NodeContext { modules, store, kv, observations, profiles, bulk, .. } = context;
        let explainer =
            Explainer::new(kv.clone(), observations.clone(), modules.clone(), bulk.clone());
        let results = ReusableResults::new(context);
        let (modules, store, profiles) = (modules.clone(), store.clone(), profiles.clone());
        let segments = SegmentStore { store: store.clone(), bulk: bulk.clone() };
        Self {
            modules,
            store,
            results,
            explainer,
            profiles,
            segments,
            history,
            results_kept_since,
            revocations,
        }
    }

    /// Keeps `work` off the control thread, and ends it with its caller.
    async fn on_bulk<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, StoreError>> + Send + 'static,
    ) -> Result<T, StoreError> {
        let mut task = JoinSet::new();
        task.spawn_on(work, &self.segments.bulk);
        task.join_next().await.expect("it has a task")?
    }

    async fn spec(&self, user: &str, submit: &Submit) -> Result<Spec, ModuleError> {
        let Payload { value, objects, tasks } = &submit.args;
        submit.args.check_size().map_err(ModuleError::Refused)?;
        if !tasks.is_empty() {
            return Err(ModuleError::Refused(Refusal::ForeignTask));
        }
        let module = submit.module.into();
        let lookups = Vec::from_iter(objects.iter().map(|it| self.locate(user, it)));
        let objects = stream::iter(lookups).buffered(LOOKUPS_AT_ONCE).try_collect();
        let (module, objects) = tokio::try_join!(self.locate(user, &module), objects)?;
        let manifest = self.modules.manifest(UserKey(user_id(user)), &module).await?;
        let args = Payload { value: value.clone(), objects, tasks: Vec::new() };
        let spec = manifest.spec(&submit.entrypoint, module, args, submit.allow);
        let mut spec = spec.map_err(ModuleError::Refused)?;
        spec.nans = self.modules.sandbox.nans();
        let shown = |path: &String| path[..path.floor_char_boundary(MAX_SHOWN_PATH_BYTES)].into();
        spec.paths = submit.paths.iter().take(NAMED_OBJECTS).map(shown).collect();
        submit.overrides.clone().apply(&mut spec.options);
        match spec.size_bytes() as u64 {
            ..=MAX_SPEC_BYTES => Ok(spec),
            size_bytes => Err(ModuleError::Refused(Refusal::OversizedArguments { size_bytes })),
        }
    }

    /// Looks `object` up in the catalog. The location that a client supplies is no proof that it is
    /// durable.
    async fn locate(&self, user: &str, object: &Object) -> Result<Object, ModuleError> {
        let handle = object.handle;
        let found = self.store.admit(user, object).await?;
        found.ok_or(ModuleError::Refused(Refusal::UnknownObject { handle }))
    }
}
