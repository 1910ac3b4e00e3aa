//! What a module says about its entrypoints, and about the modules that it carries.

use std::{collections::BTreeSet, fmt, ops::Range};

use serde::{Deserialize, Serialize};

use crate::{
    Cap, Caps, Declaration, Handle, Limits, NATIVE_LABEL, Object, Options, Payload, Refusal, Spec,
};

/// The most that an entrypoint's name may take.
pub const MAX_ENTRYPOINT_BYTES: usize = 128;
/// The only entrypoint of a WASI command. It answers to any name, which the program gets as its own.
pub(crate) const COMMAND: &str = "*";
/// The only entrypoint of an interpreter. See [`Manifest::is_interpreter`].
const INTERPRETED: &str = "*.*";

/// A module's entrypoints.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// In order of name.
    pub entrypoints: Vec<Entrypoint>,
    /// The modules inside this one, at any depth, in order of name.
    pub modules: Vec<EmbeddedModule>,
    /// Roughly what each guest takes besides its linear memory. It counts against the task's limit.
    pub instance_bytes: u64,
    /// The functions of WASI that its code imports.
    pub wasi_imports: BTreeSet<String>,
    /// Set if it has timers, and was built with a Rust SDK that can let the later end win a race.
    pub old_timers: Option<OldTimers>,
}

/// The timers of an earlier Rust SDK. `sandbox/guest/old_races.rs` says when each can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OldTimers {
    /// Up to format 12, the SDK kept its own deadlines.
    Format12,
    /// The SDK of format 13 used the host's timers.
    Format13 {
        /// Whether the module has the `Shared` of `futures`, which can keep a timer's end for later races.
        has_shared: bool,
    },
}

/// A whole module that another carries, so that it can spawn its tasks. Those run, and are reused,
/// under the inner module's own handle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EmbeddedModule {
    /// What comes before `::` in the name of one of its entrypoints.
    pub name: String,
    /// Where its bytes begin in the outer module.
    pub offset_bytes: u64,
    /// Computed from those bytes, and never declared, since knowing a hash must grant nothing.
    pub handle: Handle,
}

impl EmbeddedModule {
    /// Where its bytes are in the outer module.
    pub fn range(&self) -> Range<u64> {
        self.offset_bytes..self.offset_bytes + self.handle.len_bytes
    }
}

impl Manifest {
    /// What every WASI command declares. `docs/tools.md` describes its arguments and its result.
    pub fn of_command() -> Self {
        let params = [
            ("args", "Vec<String>"),
            ("env", "Vec<String>"),
            ("stdin", "Option<Blob>"),
            ("mounts", "Vec<Mount>"),
        ];
        let limits = Limits { memory_bytes: 1 << 30, ..Limits::default() };
        let entrypoint = Entrypoint {
            name: COMMAND.into(),
            params: params
                .map(|(name, shape)| Param { name: name.into(), shape: shape.into() })
                .into(),
            caps: [Cap::Read, Cap::Write, Cap::Clock].into_iter().collect(),
            grants: Caps::default(),
            options: Options { limits, cache: true, ..Options::default() },
        };
        Self { entrypoints: vec![entrypoint], ..Self::default() }
    }

    /// What every image declares, which is the module of a native command.
    pub fn of_image() -> Self {
        let mut manifest = Self::of_command();
        let Entrypoint { caps, options, .. } = &mut manifest.entrypoints[0];
        *caps = [Cap::Read, Cap::Write, Cap::Native].into_iter().collect();
        options.limits.memory_bytes = 2 << 30;
        options.labels.insert(NATIVE_LABEL.into());
        manifest
    }

    /// Whether the module is a command, of either kind.
    pub fn is_command(&self) -> bool {
        matches!(&self.entrypoints[..], [only] if only.name == COMMAND)
    }

    /// Whether the module is an interpreter, whose tasks are in code that comes with each call.
    ///
    /// It cannot list them, so a call gives a whole [`Declaration`] in place of a name. The code is
    /// the last object of the arguments, and the task may mount that without `read`.
    pub fn is_interpreter(&self) -> bool {
        matches!(&self.entrypoints[..], [only] if only.name == INTERPRETED)
    }

    /// Whether its code imports this function of WASI.
    pub fn imports(&self, function: &str) -> bool {
        self.wasi_imports.contains(function)
    }

    /// The spec that calls the entrypoint `name` of `module`, for a parent that may grant `grantable`.
    pub fn spec(
        &self,
        name: &str,
        module: Object,
        args: Payload,
        grantable: Caps,
    ) -> Result<Spec, Refusal> {
        if self.is_interpreter() {
            let declared = Declaration::parse(name).and_then(Declaration::into_entrypoint);
            return Ok(declared
                .map_err(|reason| Refusal::BadModule { reason })?
                .spec(module, args));
        }
        let mut spec =
            Spec { entrypoint: name.into(), ..self.entrypoint(name)?.spec(module, args) };
        // A command cannot say whether it needs the real time, so it gets that only if it may.
        if self.is_command() && !grantable.allows(Cap::Clock) {
            spec.caps = spec.caps.without(Cap::Clock);
        }
        Ok(spec)
    }

    /// The embedded modules that may have the entrypoint `name`, and what they would call it.
    ///
    /// There are none if this module has it itself. `textures::cook` can only be in `textures`. A bare
    /// `cook` may be in any of them, and the caller accepts it if it is in exactly one.
    pub fn candidates<'a>(&self, name: &'a str) -> (&[EmbeddedModule], &'a str) {
        if self.modules.is_empty() || self.entrypoints.iter().any(|it| it.name == name) {
            return (&[], name);
        }
        let Some((module, inner_name)) = name.split_once("::") else {
            return (&self.modules, name);
        };
        let named = self.modules.iter().find(|it| it.name == module);
        (named.map_or(&[], std::slice::from_ref), inner_name)
    }

    /// The entrypoint that answers to `name`.
    pub fn entrypoint(&self, name: &str) -> Result<&Entrypoint, Refusal> {
        let is_any =
            (self.is_command() || self.is_interpreter()) && name.len() <= MAX_ENTRYPOINT_BYTES;
        self.entrypoints.iter().find(|it| is_any || it.name == name).ok_or_else(|| {
            let own = self.entrypoints.iter().map(|entrypoint| entrypoint.name.clone());
            let known =
                own.chain(self.modules.iter().map(|it| format!("{}::*", it.name))).collect();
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
            nans: crate::Nans::NATIVE,
            platforms: Vec::new(),
            reads: Vec::new(),
            paths: Vec::new(),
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
