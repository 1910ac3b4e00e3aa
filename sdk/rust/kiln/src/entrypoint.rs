//! Finds the function that an attempt names, and calls it.

use std::pin::Pin;

use kiln_sdk_value::Equality;
use serde::{Serialize, de::DeserializeOwned};

pub use crate::sys::Received;
use crate::{Context, Result, executor, payload, sys};

/// An attempt, from decoding its arguments to encoding its result.
pub type TaskFuture = Pin<Box<dyn Future<Output = Result<sys::Sent>>>>;

/// One function that carries the `task` attribute.
pub struct Entrypoint {
    /// The name by which it is spawned.
    pub name: &'static str,
    /// Whether it has the `join` capability.
    pub may_join: bool,
    /// The settings that the test host enforces. A cluster reads the same settings from the
    /// module's manifest.
    #[cfg(not(target_family = "wasm"))]
    pub declared: crate::testing::TaskSettings,
    /// Begins an attempt.
    pub start: fn(Received) -> TaskFuture,
}

inventory::collect!(Entrypoint);

impl Entrypoint {
    pub(crate) fn all() -> impl Iterator<Item = &'static Self> {
        inventory::iter::<Self>()
    }
}

/// A type that can be a task's argument or result. The macro requires this of each such type only
/// to give a clear error message.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot travel to or from a task",
    note = "give it `#[derive(serde::Serialize, serde::Deserialize)]`, or pass its bytes in a `Blob`"
)]
pub trait Travels: Serialize + DeserializeOwned {}

#[diagnostic::do_not_recommend]
impl<T: Serialize + DeserializeOwned> Travels for T {}

/// Compiles only if `T` can cross a boundary.
pub const fn travels<T: Travels>() {}

/// Wraps a task's body in the decoding and encoding of its boundary.
pub fn enter<A, T, F>(args: Received, equality: Equality<T>, body: fn(A) -> F) -> TaskFuture
where
    A: Serialize + DeserializeOwned + 'static,
    T: Serialize + DeserializeOwned + 'static,
    F: Future<Output = Result<T>> + 'static,
{
    Box::pin(async move {
        let args =
            payload::decode_arguments(&args).context("the arguments do not fit the entrypoint")?;
        payload::encode_result(&body(args).await?, equality).context("the result")
    })
}

/// Runs the entrypoint called `name`. In a native test several crates may have one of that name,
/// and `is_it` chooses among them.
pub(crate) fn run(
    name: &str,
    is_it: impl Fn(&Entrypoint) -> bool,
    args: Received,
) -> Result<sys::Sent> {
    let entrypoint = Entrypoint::all().find(|it| it.name == name && is_it(it));
    let entrypoint = entrypoint.context(format_args!("the module has no entrypoint `{name}`"))?;
    executor::set_may_join(entrypoint.may_join);
    executor::block_on((entrypoint.start)(args).as_mut())
}
