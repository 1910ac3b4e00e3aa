//! What is submitted, and what a join gives back.

use std::collections::BTreeMap;

use kiln_protocol::{Counts, Ended, Overrides, Submit};
use kiln_types::{Caps, Handle, JobId, Object, Outcome, Payload};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Error, decode, encode_args};

/// A job to submit. Submitting the same one twice makes one job.
#[derive(Clone, Debug)]
pub struct Job {
    /// A stored WebAssembly component.
    pub module: Handle,
    /// The function to run.
    pub entrypoint: String,
    /// Its arguments.
    pub args: Payload,
    /// Names the job among its user's. It starts out random; choose one to make a submit safe to
    /// repeat from another process.
    pub key: String,
    /// Whose job it is, if not the credential's. Only an operator may say.
    pub user: Option<String>,
    /// The most that any of its tasks may do. It starts out as everything.
    pub allow: Caps,
    /// Changes to the options that the entrypoint declares.
    pub overrides: Overrides,
    /// Whether its tasks may reuse earlier results. It starts out true.
    pub reuse: bool,
}

impl Job {
    /// Calls `entrypoint` with `args`: a tuple with one member for each, or `()` for none.
    pub fn new(module: Handle, entrypoint: &str, args: &impl Serialize) -> Result<Self, Error> {
        Ok(Self::with_payload(module, entrypoint, encode_args(args)?))
    }

    /// Calls `entrypoint` with arguments that are already encoded.
    pub fn with_payload(module: Handle, entrypoint: &str, args: Payload) -> Self {
        Self {
            module,
            entrypoint: entrypoint.into(),
            args,
            key: format!("{:032x}", rand::random::<u128>()),
            user: None,
            allow: Caps::all(),
            overrides: Overrides::default(),
            reuse: true,
        }
    }

    /// The call that submits it under the id `job`.
    pub fn request(&self, job: JobId) -> Submit {
        let Self { module, entrypoint, args, key: _, user, allow, overrides, reuse } = self.clone();
        Submit { job, user, module, entrypoint, args, allow, overrides, reuse }
    }
}

/// How a task ended.
#[derive(Clone, Debug)]
pub struct Joined {
    /// The same for every join.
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
