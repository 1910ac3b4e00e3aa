//! One run of `kiln ninja`.

use std::sync::{Arc, atomic::AtomicBool};

use kiln_client::Client;
use tokio_util::sync::CancellationToken;

use crate::{Counts, Error, Event, Options};

/// Under this name, the `kiln` program is `kiln ninja`. Generators want a single executable.
pub const PROGRAM_NAME: &str = "kiln-ninja";

/// One run of `kiln ninja`.
pub struct Build {
    /// Whether Ctrl-C interrupted it.
    pub is_ctrl_c: Arc<AtomicBool>,
}

impl Build {
    /// Reads the build file.
    pub fn new(_: &Options, _: &(dyn Fn(Event) + Sync), _: CancellationToken) -> Result<Self, Error> {
        Err(Error::Refused("the engine is being rewritten".into()))
    }

    /// Builds the targets.
    pub async fn run<E>(&mut self, _: impl AsyncFn() -> Result<Client, E>) -> Result<(), E> {
        Ok(())
    }

    /// What has been done so far.
    pub fn counts(&self) -> Counts {
        Counts::default()
    }
}
