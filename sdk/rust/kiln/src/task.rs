//! Spawning a task, and joining it.

use std::{
    marker::PhantomData,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned, ser::Error as _,
};

use crate::{
    Call, Error, Result,
    executor::{self, JoinState, Joiner},
    payload, sys,
};

/// Starts a child at once. If it is refused, awaiting it gives the reason. Needs `spawn`.
pub fn spawn<T>(call: Call<T>) -> Task<T> {
    Task::new(call.child.and_then(|mut child| {
        let prefix = match (call.home, child.module) {
            (None, _) | (Some((_, true)), None) => String::new(),
            (Some((crate_name, _)), None) => [crate_name, "::"].concat(),
            // `kiln.wit` says what this separator means.
            (Some((crate_name, _)), Some(_)) => [crate_name, "\0"].concat(),
        };
        child.entrypoint.insert_str(0, &prefix);
        // `Guest::spawn` in `sandbox/guest/tasks.rs` answers this host call.
        let spawned = sys::spawn(&child);
        // Remove the crate prefix, so that errors name the task as the cluster's own reports do.
        child.entrypoint.drain(..prefix.len());
        let name = call.shown_name.unwrap_or(child.entrypoint);
        match spawned {
            Ok(id) => Ok(executor::spawned(id, name)),
            Err(refusal) => Err(Error::failed(refusal).context(format_args!("`{name}`"))),
        }
    }))
}

impl<T: DeserializeOwned> IntoFuture for Call<T> {
    type Output = Result<T>;
    type IntoFuture = Task<T>;

    fn into_future(self) -> Task<T> {
        spawn(self)
    }
}

/// A task's handle, and a future of its result.
///
/// It can be cloned, and passed to another task to be joined there, but not returned. Dropping it
/// leaves the task running until its parent ends.
pub struct Task<T> {
    join: Result<Arc<JoinState>, Box<Error>>,
    joiner: Joiner,
    returns: PhantomData<fn() -> T>,
}

impl<T> Task<T> {
    fn new(join: Result<Arc<JoinState>>) -> Self {
        Self { join: join.map_err(Box::new), joiner: Joiner::default(), returns: PhantomData }
    }

    /// Cancels the task and its descendants, and returns once none of them can start.
    /// Only its parent may do this.
    pub fn cancel(&self) {
        if let Ok(join) = &self.join {
            sys::cancel(join.id);
        }
    }
}

impl<T: DeserializeOwned> Future for Task<T> {
    type Output = Result<T>;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<Result<T>> {
        let Self { join, joiner, .. } = self.get_mut();
        let join = join.as_ref().map_err(|refusal| Error::clone(refusal))?;
        let result = match std::task::ready!(join.poll(context.waker(), joiner)) {
            Ok(payload) => payload::decode(payload).map_err(|error| error.context("its result")),
            Err(failure) => Err(Error::failed(failure.clone())),
        };
        Poll::Ready(result.map_err(|error| error.context(join)))
    }
}

impl<T> Clone for Task<T> {
    fn clone(&self) -> Self {
        Self { join: self.join.clone(), joiner: Joiner::default(), returns: PhantomData }
    }
}

/// Handles are equal if they name the same task. A refused spawn names none.
impl<T> PartialEq for Task<T> {
    fn eq(&self, other: &Self) -> bool {
        matches!((&self.join, &other.join), (Ok(this), Ok(other)) if this.id == other.id)
    }
}

impl<T> Serialize for Task<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        payload::serialize_task(self.join.as_ref().map_err(S::Error::custom)?.id, serializer)
    }
}

impl<'de, T> Deserialize<'de> for Task<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let id = payload::deserialize_task(deserializer)?;
        // A sender's copy of its own value may name its own child, which must not count as given.
        Ok(Self::new(Ok(if payload::is_incoming() {
            executor::given(id)
        } else {
            executor::unwatched(id)
        })))
    }
}
