//! The tasks that `make_live_jobs.py` leaves half done. It builds them with the SDK of the release that it records.

use std::{
    future::poll_fn,
    pin::pin,
    task::Poll,
    time::{Duration, SystemTime},
};

use kiln::{ErrorKind, Result, time::timer};

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// Gives another result each time that it runs.
#[kiln::task(caps(clock))]
async fn stamp() -> u64 {
    unix_ms()
}

#[kiln::task(caps(clock))]
async fn nap(ms: u64) {
    timer(Duration::from_millis(ms)).await;
}

/// Races a child against a timer, cancels the loser, and says which won.
#[kiln::task(caps(spawn, clock))]
async fn race(child_ms: u64, timer_ms: u64) -> Result<String> {
    stamp().await?;
    let (began, child) = (kiln::time::monotonic(), kiln::spawn(nap(child_ms)));
    let (mut joined, mut timeout) = (pin!(child.clone()), pin!(timer(Duration::from_millis(timer_ms))));
    let has_timed_out = poll_fn(|cx| match joined.as_mut().poll(cx) {
        Poll::Ready(_) => Poll::Ready(false),
        Poll::Pending => timeout.as_mut().poll(cx).map(|()| true),
    });
    if !has_timed_out.await {
        return Ok("child".into());
    }
    assert!(kiln::time::monotonic() - began >= Duration::from_millis(timer_ms), "the timer was early");
    child.cancel();
    assert_eq!(child.await.unwrap_err().kind(), ErrorKind::Cancelled);
    Ok("timer".into())
}

/// Has cancelled one child, and has a parent below it, by the time that it waits.
#[kiln::task(caps(spawn, clock))]
async fn nested(ms: u64) -> Result<String> {
    let unwanted = kiln::spawn(nap(1_000_000));
    unwanted.cancel();
    race(1_000_000, ms).await
}

/// Goes on without its first step if a client cancels that.
#[kiln::task(caps(spawn, clock))]
async fn tolerant(ms: u64) -> Result<String> {
    _ = nap(1_000_000).await;
    nap(ms).await?;
    Ok("went on".into())
}

/// Fails each time until the recording is over.
#[kiln::task(caps(spawn, clock), retries = 1000)]
async fn retried(until_unix_ms: u64) -> Result<String> {
    let began = stamp().await?;
    timer(Duration::from_millis(500)).await;
    if began < until_unix_ms {
        kiln::bail!("too soon");
    }
    Ok("at last".into())
}
