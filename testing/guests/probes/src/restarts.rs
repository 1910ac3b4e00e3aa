//! Parents whose children depend on the time, and on the order in which others ended.

use std::time::{Duration, SystemTime};

use futures::future::try_join_all;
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
