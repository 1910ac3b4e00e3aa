//! What a module says about its entrypoints.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Caps, Object, Options, Payload, Refusal, Spec};

/// A module's entrypoints.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// In order of name.
    pub entrypoints: Vec<Entrypoint>,
}

impl Manifest {
    /// The entrypoint called `name`.
    pub fn entrypoint(&self, name: &str) -> Result<&Entrypoint, Refusal> {
        self.entrypoints.iter().find(|entrypoint| entrypoint.name == name).ok_or_else(|| {
            let known = self.entrypoints.iter().map(|entrypoint| entrypoint.name.clone()).collect();
            Refusal::UnknownEntrypoint { entrypoint: name.into(), known }
        })
    }
}

/// A function that can be run as a task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entrypoint {
    /// What it is spawned by.
    pub name: String,
    /// Its arguments.
    pub params: Vec<Param>,
    /// What it may do itself.
    pub caps: Caps,
    /// What it may pass on to children, besides `caps`.
    pub grants: Caps,
    /// How it asks to be run.
    pub options: Options,
}

impl Entrypoint {
    /// The spec that calls this entrypoint of `module`, just as it is declared.
    pub fn spec(&self, module: Object, args: Payload) -> Spec {
        Spec {
            module,
            entrypoint: self.name.clone(),
            args,
            caps: self.caps,
            grants: self.grants,
            options: self.options.clone(),
            reads: Vec::new(),
        }
    }
}

/// One argument of an entrypoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Param {
    /// Its name in the source.
    pub name: String,
    /// Its type as written in the source, such as `Blob`, `u32` or `Vec<String>`.
    pub shape: String,
}

impl fmt::Display for Param {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {}", self.name, self.shape)
    }
}
