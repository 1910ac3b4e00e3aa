//! Asks for lost results that an attempt needs to be recomputed, and restores their packs.
//!
//! The store goes on looking for the old holders meanwhile, so whichever comes first is used.

use std::time::Duration;

use kiln_protocol::{MAX_MISSING, MissingPacks, Recovery, session::RecomputeTarget};
use kiln_store::{Scratch, Store, StoreError};
use kiln_types::{Failure, FailureKind, Handle, Object, Outcome};
use kiln_worker::Attempt;
use tokio::time::{Instant, sleep, timeout};

const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// An attempt that has waited this long for a recomputation ends, and the task's next attempt tries
/// again.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

/// Awaits `work`. While it is stalled on packs that a task of the same job wrote, this asks the
/// leader to run that task again.
pub(crate) async fn with_recovery<T, F: Future<Output = Result<T, StoreError>>>(
    store: &Store,
    attempt: &Attempt,
    work: impl Fn() -> F,
) -> Result<T, StoreError> {
    outwait_loss(store, attempt, || recover(store, attempt, &work), is_loss).await
}

/// Like [`with_recovery`], but repeats `work` once the lost data is restored, so that the attempt
/// can go on.
pub(crate) async fn with_recovery_and_retry<T, F: Future<Output = Result<T, StoreError>>>(
    store: &Store,
    attempt: &Attempt,
    work: impl Fn() -> F,
) -> Result<T, StoreError> {
    let work = || async {
        match reporting_missing(store, attempt, work()).await {
            Err(StoreError::Lost { handle }) => {
                match Box::pin(retry_until_restored(store, attempt, handle, &work)).await? {
                    Some(done) => Ok(done),
                    None => Box::pin(recover(store, attempt, &work)).await,
                }
            }
            outcome => outcome,
        }
    };
    outwait_loss(store, attempt, work, is_loss).await
}

/// Repeats `work` for a while if it finds data lost sooner than the store would give up on a holder
/// that is down. One that says that it lacks the data may only have started without its disk.
///
/// The first attempt to miss data does not wait, since the next looks for other copies of its
/// arguments. The other five make up its time.
pub(crate) async fn outwait_loss<T, E, F: Future<Output = Result<T, E>>>(
    store: &Store,
    attempt: &Attempt,
    work: impl Fn() -> F,
    is_loss: fn(&E) -> bool,
) -> Result<T, E> {
    let (patience, mut pause) = (store.patience(), FIRST_PAUSE);
    loop {
        let began = attempt.follows_a_miss().then(Instant::now);
        let is_early = |began: Instant| {
            attempt.note_miss(began).elapsed() < patience * 6 / 5 && began.elapsed() < patience
        };
        match work().await {
            Err(error) if is_loss(&error) && began.is_some_and(is_early) => {}
            outcome => return outcome,
        }
        sleep(pause).await;
        pause = (pause * 2).min(LONGEST_PAUSE);
    }
}

/// A result that came out differently is no more lost than any other: its holders may yet come back.
fn is_loss(error: &StoreError) -> bool {
    matches!(error, StoreError::Lost { .. } | StoreError::Irreproducible { .. })
}

async fn recover<T, F: Future<Output = Result<T, StoreError>>>(
    store: &Store,
    attempt: &Attempt,
    work: &impl Fn() -> F,
) -> Result<T, StoreError> {
    match reporting_missing(store, attempt, work()).await {
        Err(StoreError::Lost { handle }) => {
            let done = Box::pin(retry_until_restored(store, attempt, handle, work)).await?;
            done.ok_or_else(|| {
                StoreError::Unavailable(format!("{handle} has just been computed again"))
            })
        }
        outcome => outcome,
    }
}

/// Waits for `handle` to be recomputed. A recomputation keeps trying its `work` meanwhile, since its
/// parent's puts packs back as it goes, and may wait for this one before it ends.
async fn retry_until_restored<T, F: Future<Output = Result<T, StoreError>>>(
    store: &Store,
    attempt: &Attempt,
    handle: Handle,
    work: &impl Fn() -> F,
) -> Result<Option<T>, StoreError> {
    let retry = async {
        let mut pause = FIRST_PAUSE;
        loop {
            sleep(pause).await;
            pause = (pause * 2).min(LONGEST_PAUSE);
            match work().await {
                Err(StoreError::Lost { .. }) => {}
                outcome => return outcome.map(Some),
            }
        }
    };
    tokio::select! {
        restored = await_restored(store, attempt, handle) => restored.map(|()| None),
        done = retry, if attempt.recomputes().is_some() => done,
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
            attempt.ask_to_recompute(missing.to_vec(), false).await;
        }
    }
}

/// Waits for `handle`, which the store has reported lost, to be recomputed. Fails if it cannot be.
async fn await_restored(
    store: &Store,
    attempt: &Attempt,
    handle: Handle,
) -> Result<(), StoreError> {
    let searched = store.missing_packs();
    let describe = |writer| {
        let search = searched.iter().find(|it| it.writer == writer);
        search.cloned().unwrap_or(MissingPacks { writer, silent: Vec::new() })
    };
    let missing = Vec::from_iter(store.writers_of_lost(handle).into_iter().map(describe));
    if missing.is_empty() {
        return Err(StoreError::Lost { handle });
    }
    let verdict = async {
        let mut answers = attempt.ask_to_recompute(missing.clone(), true).await;
        while answers.is_empty() || answers.contains(&Recovery::Pending) {
            sleep(FIRST_PAUSE * 2).await;
            answers = attempt.ask_to_recompute(missing.clone(), true).await;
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

/// Has the lost packs of a task's earlier attempts put back, since its recomputation must link to them as the
/// original did. If they cannot be, it goes ahead without them, and fails only if it then writes other packs.
pub(crate) async fn await_earlier_packs(
    scratch: &Scratch,
    attempt: &Attempt,
) -> Result<(), StoreError> {
    let restored = async {
        loop {
            let lost = scratch.earlier_writers_with_losses().await?.into_iter().take(MAX_MISSING);
            let missing =
                Vec::from_iter(lost.map(|writer| MissingPacks { writer, silent: Vec::new() }));
            if missing.is_empty() {
                return Ok(());
            }
            let answers = attempt.ask_to_recompute(missing, false).await;
            if !answers.is_empty() && !answers.contains(&Recovery::Pending) {
                return Ok(());
            }
            sleep(FIRST_PAUSE).await;
        }
    };
    let pending =
        |_| StoreError::unavailable("an earlier attempt's packs are being computed again");
    timeout(LONGEST_WAIT, restored).await.map_err(pending)?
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
    } else if !scratch.restore(original.writer, &original.objects, objects).await?
        // What a lost attempt wrote after its last spawn was cut where nobody knows, and nothing leads to it.
        && !original.is_superseded
    {
        "it gave the same result, but wrote other bytes or wrote them in another order, so trees and \
         names that lead to the lost copy cannot use this one"
    } else {
        return Ok(None);
    };
    Ok(Some(Failure::new(FailureKind::Error, message).into()))
}
