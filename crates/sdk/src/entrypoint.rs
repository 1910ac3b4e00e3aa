//! Finds the function that an attempt names, and calls it.

use std::pin::Pin;

use serde::{Serialize, de::DeserializeOwned};

pub use crate::sys::Received;
use crate::{Context, Error, Result, executor, payload, sys};

/// An attempt, from decoding its arguments to encoding its result.
pub type Running = Pin<Box<dyn Future<Output = Result<sys::Sent>>>>;

/// One function that carries the `task` attribute.
pub struct Entrypoint {
    /// What it is spawned by.
    pub name: &'static str,
    /// Begins an attempt.
    pub start: fn(Received) -> Running,
}

inventory::collect!(Entrypoint);

/// Lets the macro name the value inside a `Result`, whatever alias it goes by.
#[diagnostic::on_unimplemented(
    message = "a task cannot return `{Self}`",
    note = "return `kiln::Result<T>`, or a `Result` whose error is a `std::error::Error`"
)]
pub trait Fallible {
    /// What a join gives.
    type Value;

    /// Converts the error.
    fn into_result(self) -> Result<Self::Value>;
}

impl<T, E: Into<Error>> Fallible for Result<T, E> {
    type Value = T;

    fn into_result(self) -> Result<T> {
        self.map_err(Into::into)
    }
}

/// Wraps a task's body in the decoding and encoding of its boundary.
pub fn enter<A, T, F>(args: Received, body: fn(A) -> F) -> Running
where
    A: DeserializeOwned + 'static,
    T: Serialize,
    F: Future<Output = Result<T>> + 'static,
{
    Box::pin(async move {
        let args = payload::decode(&args).context("the arguments do not fit the entrypoint")?;
        payload::encode(&body(args).await?).context("the result")
    })
}

pub(crate) fn run(name: &str, args: Received) -> Result<sys::Sent> {
    let entrypoint = inventory::iter::<Entrypoint>().find(|entrypoint| entrypoint.name == name);
    let entrypoint = entrypoint.context(format_args!("the module has no entrypoint `{name}`"))?;
    executor::block_on((entrypoint.start)(args).as_mut())
}
