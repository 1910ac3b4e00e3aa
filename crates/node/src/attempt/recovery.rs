//! Asks for lost results that an attempt needs to be recomputed, and restores their packs.
//!
//! The store goes on looking for the old holders meanwhile, so whichever comes first is used.

use std::time::Duration;

use kiln_protocol::{MAX_MISSING, MissingPacks, Recovery, session::RecomputeTarget};
use kiln_store::{Scratch, Store, StoreError};
use kiln_types::{Failure, FailureKind, Handle, Object, Outcome};
use kiln_worker::Attempt;
use tokio::time::{sleep, timeout};

const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// An attempt that has waited this long for a recomputation ends, and the task's next attempt tries
/// again.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

/// Awaits `work`. While it is stalled on packs that a task of the same job wrote, this asks the
/// leader to run that task again.
pub(crate) async fn with_recovery<T>(
    store: &Store,
    attempt: &Attempt,
    work: impl Future<Output = Result<T, StoreError>>,
) -> Result<T, StoreError> {
    match reporting_missing(store, attempt, work).await {
        Err(StoreError::Lost { handle }) => {
            Box::pin(await_restored(store, attempt, handle)).await?;
            Err(StoreError::Unavailable(format!("{handle} has just been computed again")))
        }
        outcome => outcome,
    }
}

/// Like [`with_recovery`], but repeats `work` once the lost data is restored, so that the attempt
/// can go on.
pub(crate) async fn with_recovery_and_retry<T, F: Future<Output = Result<T, StoreError>>>(
    store: &Store,
    attempt: &Attempt,
    work: impl Fn() -> F,
) -> Result<T, StoreError> {
    match reporting_missing(store, attempt, work()).await {
        Err(StoreError::Lost { handle }) => {
            Box::pin(await_restored(store, attempt, handle)).await?;
            Box::pin(with_recovery(store, attempt, work())).await
        }
        outcome => outcome,
    }
}

async fn reporting_missing<T>(
    store: &Store,
    attempt: &Attempt,
    work: impl Future<Output = T>,
) -> T {
    tokio::select! {
        biased;
        outcome = work => outcome,
        never = async { Box::pin(report_missing(store, attempt)).await } => match never {},
    }
}

/// Keeps reporting the store's missing packs to the leader. The store cannot tell which attempt
/// needs which pack, so all are reported, and the leader ignores those of other jobs.
async fn report_missing(store: &Store, attempt: &Attempt) -> std::convert::Infallible {
    let mut pause = FIRST_PAUSE;
    loop {
        sleep(pause).await;
        pause = (pause * 2).min(LONGEST_PAUSE);
        for missing in store.missing_packs().chunks(MAX_MISSING) {
            attempt.ask_to_recompute(missing.to_vec()).await;
        }
    }
}

/// Waits for `handle`, which the store has reported lost, to be recomputed. Fails if it cannot be.
async fn await_restored(
    store: &Store,
    attempt: &Attempt,
    handle: Handle,
) -> Result<(), StoreError> {
    let writers = store.writers_of_lost(handle).into_iter();
    let missing = Vec::from_iter(writers.map(|writer| MissingPacks { writer, silent: Vec::new() }));
    if missing.is_empty() {
        return Err(StoreError::Lost { handle });
    }
    let verdict = async {
        let mut answers = attempt.ask_to_recompute(missing.clone()).await;
        while answers.is_empty() || answers.contains(&Recovery::Pending) {
            sleep(FIRST_PAUSE * 2).await;
            answers = attempt.ask_to_recompute(missing.clone()).await;
        }
        match answers.into_iter().find(|answer| *answer != Recovery::None) {
            Some(Recovery::Restored) => Ok(()),
            Some(Recovery::Failed(reason)) => Err(StoreError::Irreproducible { handle, reason }),
            _ => Err(StoreError::Lost { handle }),
        }
    };
    let pending = |_| StoreError::Unavailable(format!("{handle} is being computed again"));
    timeout(LONGEST_WAIT, verdict).await.map_err(pending)?
}

/// Restores the original's packs from a recomputation that returned `objects`. Returns a failure if
/// the new result cannot replace the lost one.
pub(crate) async fn restore(
    scratch: &Scratch,
    original: &RecomputeTarget,
    objects: &[Object],
) -> Result<Option<Outcome>, StoreError> {
    let handles = |objects: &[Object]| Vec::from_iter(objects.iter().map(|it| it.handle));
    let message = if handles(objects) != handles(&original.objects) {
        "it gave a different result, so the lost one cannot be made again"
    } else if !scratch.restore(original.writer, &original.objects, objects).await? {
        "it gave the same result, but wrote other bytes or wrote them in another order, so trees and \
         names that lead to the lost copy cannot use this one"
    } else {
        return Ok(None);
    };
    Ok(Some(Failure::new(FailureKind::Error, message).into()))
}
