"""A parent takes many seconds to join children that have all ended, since each recall gives its slot away."""

from harness.local import LocalCluster

GUEST = """
use kiln::{Result, time};
use std::time::Duration;
#[kiln::task(memory = "16 MiB")] async fn report(_number: u32, len: usize) -> String { "x".repeat(len) }
#[kiln::task(caps(clock), memory = "16 MiB")] async fn other(_number: u32) { time::sleep(Duration::from_millis(30)) }
/// How many milliseconds it takes to join children that have ended, while others are queued.
#[kiln::task(caps(spawn, clock))]
async fn parent(len: usize) -> Result<u64> {
    let reports = Vec::from_iter((0..5000).map(|it| kiln::spawn(report(it, len))));
    reports[4999].clone().await?;
    time::timer(Duration::from_secs(2)).await;
    let _others = Vec::from_iter((0..8000).map(|it| kiln::spawn(other(it))));
    time::sleep(Duration::from_millis(300));
    let start = time::monotonic();
    for task in reports { task.await?; }
    Ok((time::monotonic() - start).as_millis() as u64)
}
"""


def run(farm, control):
    module = farm.build(GUEST)
    farm.up("--nodes", 4, "--slots", 2, "--shards", 1, "--disk-budget", "1GiB")
    took_ms = farm.run(module, "parent", 200 if control else 2000, limit=600)["result"]
    return int(took_ms > 5_000), f"joining 5,000 children that had ended took {took_ms} ms"


LocalCluster.show(run)
