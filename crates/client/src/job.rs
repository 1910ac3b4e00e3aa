//! What is submitted, and what a join gives back.

use std::collections::BTreeMap;

use kiln_protocol::{Counts, Ended, Overrides, Submit};
use kiln_types::{Caps, Handle, JobId, JobOptions, NAMED_OBJECTS, Object, Outcome, Payload};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Error, decode, encode_args};

/// A job to submit. Submitting it twice makes only one job, as long as the cluster still keeps the
/// first.
#[derive(Clone, Debug)]
pub struct JobRequest {
    /// A stored WebAssembly component.
    pub module: Handle,
    /// The function to run.
    pub entrypoint: String,
    /// Its arguments.
    pub args: Payload,
    /// What people are shown for the objects in the arguments, such as the paths that they were read from.
    pub names: BTreeMap<Handle, String>,
    /// The idempotency key, which is unique among its user's jobs. It is random by default. Choose
    /// one to make a submit safe to repeat from another process.
    pub key: String,
    /// The job's owner, if that is not the credential's user. Only an operator may set this.
    pub user: Option<String>,
    /// The capabilities that the job's tasks may have. The default is all of them.
    pub allow: Caps,
    /// Changes to the options that the entrypoint declares.
    pub overrides: Overrides,
    /// Whether its tasks may reuse earlier results. The default is true.
    pub reuse: bool,
    /// Its name, who may see it, and how urgent it is.
    pub options: JobOptions,
}

impl JobRequest {
    /// Makes a job that calls `entrypoint` with `args`: a tuple with one member for each parameter,
    /// or `()` for none.
    pub fn new(module: Handle, entrypoint: &str, args: &impl Serialize) -> Result<Self, Error> {
        Ok(Self::with_payload(module, entrypoint, encode_args(args)?))
    }

    /// Calls `entrypoint` with arguments that are already encoded.
    pub fn with_payload(module: Handle, entrypoint: &str, args: Payload) -> Self {
        Self {
            module,
            entrypoint: entrypoint.into(),
            args,
            names: BTreeMap::new(),
            key: format!("{:032x}", rand::random::<u128>()),
            user: None,
            allow: Caps::all(),
            overrides: Overrides::default(),
            reuse: true,
            options: JobOptions::default(),
        }
    }

    /// The call that submits it under the id `job`.
    pub fn request(&self, job: JobId) -> Submit {
        let Self { module, entrypoint, args, names, key, user, allow, overrides, reuse, options } =
            self.clone();
        let name = |object: &Object| names.get(&object.handle).cloned().unwrap_or_default();
        let mut paths = Vec::from_iter(args.objects.iter().take(NAMED_OBJECTS).map(name));
        while paths.pop_if(|path| path.is_empty()).is_some() {}
        let (key, waited) = (Some(key), Default::default());
        Submit {
            job,
            key,
            user,
            module,
            entrypoint,
            args,
            paths,
            allow,
            overrides,
            reuse,
            options,
            waited,
            credential_expires_unix_s: None,
        }
    }
}

/// How a task ended.
#[derive(Clone, Debug)]
pub struct Joined {
    /// The task's outcome, which is the same for every join.
    pub outcome: Outcome,
    /// The job's outputs. Empty unless the job has succeeded.
    pub published: BTreeMap<String, Object>,
    /// The accepted attempt's log, if it wrote one.
    pub log: Option<Object>,
    /// The job's totals.
    pub counts: Counts,
}

impl Joined {
    /// The encoded result, or [`Error::Failed`] or [`Error::Cancelled`].
    pub fn payload(&self) -> Result<&Payload, Error> {
        match &self.outcome {
            Outcome::Succeeded(payload) => Ok(payload),
            Outcome::Failed(failure) => Err(Error::Failed(failure.clone())),
            Outcome::Cancelled => Err(Error::Cancelled),
        }
    }

    /// The result, or [`Error::Failed`] or [`Error::Cancelled`].
    pub fn value<T: DeserializeOwned>(&self) -> Result<T, Error> {
        decode(self.payload()?)
    }
}

impl From<Ended> for Joined {
    fn from(Ended { outcome, published, log, counts }: Ended) -> Self {
        Self { outcome, published, log, counts }
    }
}
