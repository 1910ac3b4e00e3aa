//! What an entrypoint declares, and the spawns that are refused because of it.

use super::failures::failure;
use crate::{
    ErrorKind,
    entrypoint::Entrypoint,
    sys::{self, HANDLE_BYTES, MAX_PAYLOAD_BYTES},
};

/// The settings of an entrypoint that the test host enforces.
#[derive(Clone, Copy)]
#[allow(missing_docs, reason = "`docs/sdk.md` documents them")]
pub struct TaskSettings {
    pub crate_name: &'static str,
    pub name: &'static str,
    pub caps: &'static [&'static str],
    pub grants: &'static [&'static str],
    pub cache: bool,
    pub retries: u32,
    pub log_bytes: u64,
    pub write_bytes: u64,
    pub live_children: u32,
}

impl TaskSettings {
    /// A task with no settings.
    pub const DEFAULT: Self = Self {
        crate_name: "",
        name: "",
        caps: &[],
        grants: &[],
        cache: false,
        retries: 0,
        log_bytes: 1 << 20,
        write_bytes: 64 << 30,
        live_children: 250_000,
    };

    /// The test itself.
    pub(super) const FIRST: Self = Self {
        name: "the test",
        caps: &["spawn", "read", "write", "publish", "log", "clock", "native"],
        log_bytes: u64::MAX,
        ..Self::DEFAULT
    };

    pub(super) fn allows(&self, cap: &str) -> bool {
        includes(self.caps, cap)
    }

    fn may_grant(&self, cap: &str) -> bool {
        self.allows(cap) || includes(self.grants, cap)
    }

    /// How `child` is to be run, if this task may spawn it.
    pub(super) fn child(&self, child: &sys::Child) -> Result<Self, sys::Failure> {
        if let Some(excess) = excess(&child.args) {
            let message = format!("the arguments take {excess}; write them to a blob");
            return Err(failure(ErrorKind::OversizedArguments, message));
        }
        let declared = self.find(&child.entrypoint.replace('\0', "::"))?.overridden_by(child);
        let name = declared.name;
        if let Some(cap) =
            declared.caps.iter().chain(declared.grants).find(|cap| !self.may_grant(cap))
        {
            let message = format!(
                "`{name}` needs the `{cap}` capability, which its parent may not grant; \
                 add it to the parent's `caps(..)` or `grants(..)`"
            );
            return Err(failure(ErrorKind::MissingCapability, message));
        }
        if declared.cache && declared.may_grant("publish") {
            let message = format!("`{name}` is marked `cache` but may publish; drop one of them");
            return Err(failure(ErrorKind::CachedPublisher, message));
        }
        Ok(declared)
    }

    /// Whether `name` is this entrypoint's, with or without its crate's in front.
    pub(super) fn has_name(&self, name: &str) -> bool {
        self.name == name || name.split_once("::") == Some((self.crate_name, self.name))
    }

    /// Resolves `name` to the entrypoint of this task's own crate or, failing that, of the only
    /// crate that has one.
    fn find(&self, name: &str) -> Result<Self, sys::Failure> {
        let all = Entrypoint::all().map(|entrypoint| entrypoint.declared);
        let found: Vec<_> = all.filter(|declared| declared.has_name(name)).collect();
        let own = found.iter().find(|declared| declared.crate_name == self.crate_name);
        let is_only = |first: &&Self| found.iter().all(|it| it.crate_name == first.crate_name);
        let chosen = own.or(found.first().filter(is_only)).copied();
        let is_beside =
            |it: &&Self| chosen.is_some_and(|chosen| chosen.crate_name == it.crate_name);
        if found.iter().filter(is_beside).count() > 1 {
            let message =
                format!("the crate has two entrypoints called `{name}`; give one a `name`");
            return Err(failure(ErrorKind::UnknownEntrypoint, message));
        }
        chosen.ok_or_else(|| {
            let message = format!(
                "the module has no entrypoint `{name}`; if it is in another module, give the test \
                 a task of that name to stand in for it"
            );
            failure(ErrorKind::UnknownEntrypoint, message)
        })
    }

    fn overridden_by(self, child: &sys::Child) -> Self {
        Self {
            cache: child.cache.unwrap_or(self.cache),
            retries: child.retries.unwrap_or(self.retries),
            log_bytes: child.log_bytes.unwrap_or(self.log_bytes),
            write_bytes: child.write_bytes.unwrap_or(self.write_bytes),
            live_children: child.live_children.unwrap_or(self.live_children),
            ..self
        }
    }
}

/// Whether `caps` includes `cap`. The `spawn` capability implies `join`.
fn includes(caps: &[&str], cap: &str) -> bool {
    caps.contains(&cap) || cap == "join" && caps.contains(&"spawn")
}

/// Says how large `sent` is, if that is too large to cross a boundary.
pub(super) fn excess(sent: &sys::Sent) -> Option<String> {
    let size_bytes = sent.value.len() + HANDLE_BYTES * (sent.objects.len() + sent.tasks.len());
    (size_bytes > MAX_PAYLOAD_BYTES)
        .then(|| format!("{size_bytes} bytes and the limit is {MAX_PAYLOAD_BYTES}"))
}
