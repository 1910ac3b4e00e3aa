//! Parents whose children depend on the time, and on the order in which others ended.

use std::time::{Duration, SystemTime};

use futures::future::{Either, select, try_join_all};
use kiln::{Result, time};

fn now_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

#[kiln::task(caps(clock))]
async fn stamp() -> u64 {
    now_us()
}

/// Waits, in a child or by a timer. Gives the time after that, and then a child's stamp.
async fn stamp_after((ms, is_in_child): (u64, bool)) -> Result<(u64, u64)> {
    match is_in_child {
        true => _ = crate::clocks::timer(ms).await?,
        false => time::timer(Duration::from_millis(ms)).await,
    }
    let (waited, stamped) = (now_us(), stamp().await?);
    crate::add(waited, stamped).await?;
    Ok((waited, stamped))
}

/// Has four branches that make equal calls, cancels a child, and waits for a node with the label `gate`.
#[kiln::task(caps(spawn, clock))]
async fn stamp_in_branches() -> Result<Vec<(u64, u64)>> {
    let endless = kiln::spawn(crate::clocks::timer(1_000_000));
    let branches = [(600, true), (400, false), (200, true), (0, false)];
    let stamps = try_join_all(branches.map(stamp_after)).await?;
    endless.cancel();
    crate::nothing().label("gate").await.map(|()| stamps)
}

/// Races a quick child and a slow one against a timer, with the loser polled first each time. It looks at
/// them only once its timer has fired. Gives the winners, and its own age in ms.
#[kiln::task(caps(spawn, clock))]
async fn race_late(timeout_ms: u64) -> Result<(Vec<String>, u64)> {
    let mut timer = time::timer(Duration::from_millis(timeout_ms));
    let [quick, slow] = [0, timeout_ms + 500].map(|ms| kiln::spawn(crate::clocks::timer(ms)));
    time::timer(Duration::from_millis(timeout_ms + 100)).await;
    let mut winners = Vec::new();
    winners.push(if let Either::Left(_) = select(&mut timer, quick).await {
        "timer"
    } else {
        "quick"
    });
    winners.push(if let Either::Left(_) = select(slow, timer).await { "slow" } else { "timer" });
    Ok((winners.into_iter().map(String::from).collect(), time::monotonic().as_millis() as u64))
}

/// Gives each of its children all that it can read of clocks, and then waits for a node with the label `gate`.
#[kiln::task(caps(spawn, clock))]
async fn spawn_with_readings(count: u32) -> Result<()> {
    for _ in 0..count {
        let until = time::processor() + Duration::from_millis(5);
        let spins = (0..).take_while(|_| time::processor() < until && now_us() > 0).count() as u64;
        std::thread::sleep(Duration::from_millis(1));
        let child = kiln::spawn(crate::add(spins + now_us(), time::monotonic().as_nanos() as u64));
        if let Either::Right(((), late)) =
            select(child, time::timer(Duration::from_millis(3))).await
        {
            late.cancel();
        }
    }
    crate::nothing().label("gate").await
}

/// Has a retry, and fails once its only child has been cancelled.
#[kiln::task(caps(spawn, clock), retries = 1)]
async fn retry_a_step() -> Result<()> {
    crate::clocks::timer(1_000_000).await.map(drop)
}

#[kiln::task]
async fn take(_blob: kiln::Blob) {}

/// Once it has passed a node with the label `gate`, this spawns a child with a new blob. It then times an earlier
/// child out, cancels that, and joins a later one. It joins the child with the blob only if it `waits`.
#[kiln::task(caps(spawn, clock, write))]
async fn go_past_a_spawn(waits: bool) -> Result<u64> {
    crate::nothing().label("gate").await?;
    let endless = kiln::spawn(crate::clocks::timer(1_000_000));
    let blob = kiln::Blob::from_bytes(&now_us().to_le_bytes().repeat(20_000))?;
    let slow = kiln::spawn(take(blob));
    select(endless.clone(), time::timer(Duration::from_millis(10))).await;
    endless.cancel();
    let sum = crate::add(1, 2).await?;
    if waits {
        slow.await?;
    }
    Ok(sum)
}
