//! What shards ask of the store and the sandbox. Chiefly, to judge a submit: its module must be
//! sound, and all that it names must be stored.

use std::time::{Duration, UNIX_EPOCH};

use kiln_protocol::Submit;
use kiln_shard::NotAdmitted;
use kiln_store::{Durability, Store};
use kiln_types::{Object, Payload, Refusal, Spec};

use crate::modules::{ModuleError, Modules};

pub(crate) struct Outside {
    pub(crate) modules: Modules,
    pub(crate) store: Store,
}

#[async_trait::async_trait]
impl kiln_shard::Outside for Outside {
    async fn admit(&self, submit: &Submit) -> Result<Spec, NotAdmitted> {
        let spec = self.spec(submit).await.map_err(|error| match error.into_refusal() {
            Ok(refusal) => NotAdmitted::Refused(refusal),
            Err(error) => {
                tracing::warn!(job = %submit.job, %error, "cannot judge a submit yet");
                NotAdmitted::Unavailable
            }
        })?;
        spec.check(submit.allow).map_err(NotAdmitted::Refused)?;
        Ok(spec)
    }

    async fn take_up(&self, objects: &[Object]) -> Vec<Option<Object>> {
        self.store.take_up(objects).await
    }

    async fn make_outputs(&self, objects: &[Object]) -> Option<Vec<Object>> {
        Some(self.store.scratch().persist(objects, Durability::Output).await.ok()?.0)
    }

    fn set_aside(&self, work: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(work);
    }

    fn wall_clock(&self) -> Duration {
        UNIX_EPOCH.elapsed().unwrap_or_default()
    }
}

impl Outside {
    async fn spec(&self, submit: &Submit) -> Result<Spec, ModuleError> {
        let Payload { value, objects, tasks } = &submit.args;
        submit.args.check_size().map_err(ModuleError::Refused)?;
        if !tasks.is_empty() {
            return Err(ModuleError::Refused(Refusal::ForeignTask));
        }
        let module = submit.module.into();
        let objects = futures::future::try_join_all(objects.iter().map(|it| self.locate(it)));
        let (module, objects) = tokio::try_join!(self.locate(&module), objects)?;
        let manifest = self.modules.manifest(&module).await?;
        let entrypoint = manifest.entrypoint(&submit.entrypoint).map_err(ModuleError::Refused)?;
        let args = Payload { value: value.clone(), objects, tasks: Vec::new() };
        let mut spec = entrypoint.spec(module, args);
        submit.overrides.clone().apply(&mut spec.options);
        Ok(spec)
    }

    /// A client's hints are not evidence that an object is durable. The catalog's answer is.
    async fn locate(&self, object: &Object) -> Result<Object, ModuleError> {
        let handle = object.handle;
        let found = self.store.admit(object).await?;
        found.ok_or(ModuleError::Refused(Refusal::UnknownObject { handle }))
    }
}
