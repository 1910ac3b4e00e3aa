//! Tasks that go on until they are cancelled.

use std::time::Duration;

use kiln::{Blob, Result, time};
use kiln_audit_plan::{Known, Swarm, Work};

use crate::{FOR_EVER_MS, work};

/// Lets all the parents get slots before their children want them.
const HEAD_START: Duration = Duration::from_millis(300);

#[kiln::task(caps(spawn, clock), grants(read), memory = "16 MiB")]
async fn swarm(shape: Swarm, input: Known<Blob>) {
    let spawn = |index| kiln::spawn(spawner(index, shape.clone(), input.clone()));
    let parents: Vec<_> = (0..shape.parents).map(spawn).collect();
    if let Some(ms) = shape.cancel_after_ms {
        time::sleep(Duration::from_millis(ms));
        parents[0].cancel();
    }
    time::timer(Duration::from_millis(FOR_EVER_MS)).await;
}

#[kiln::task(caps(spawn, clock), grants(read), memory = "64 MiB")]
async fn spawner(_index: u32, shape: Swarm, input: Known<Blob>) {
    time::sleep(HEAD_START);
    for &work in &shape.endless {
        drop(kiln::spawn(endless(work, input.clone())));
    }
    time::sleep(HEAD_START);
    for index in 0..u32::MAX {
        drop(kiln::spawn(nap(index, shape.leaf_ms)));
        if index >= shape.burst {
            time::sleep(Duration::from_millis(shape.pause_ms));
        }
    }
}

#[kiln::task(caps(clock), memory = "16 MiB")]
pub(crate) async fn nap(_index: u32, ms: u64) {
    time::sleep(Duration::from_millis(ms));
}

/// When it spins, it makes no host call at all.
#[kiln::task(caps(read, clock), memory = "16 MiB")]
async fn endless(how: Work, input: Known<Blob>) -> Result<bool> {
    if how == Work::Spin {
        loop {
            std::hint::black_box(());
        }
    }
    work(how, FOR_EVER_MS, &input).await
}
