//! Guests that can starve each other: children that never end unless their parent cancels them, parents
//! that wait with timers, and more memory in all than the nodes have.

use std::time::Duration;

use kiln_protocol::events::Spawn;
use kiln_types::{Outcome, Spec};
use kiln_worker::{Attempt, Stopped};
use rand::{Rng as _, SeedableRng, seq::IndexedRandom};

use super::{Plan, spec};
use crate::Rng;

/// The entrypoints that end by themselves.
pub(crate) const ROOTS: [&str; 3] = ["search", "search", "tickers"];

pub(crate) async fn run(attempt: Attempt) -> Result<(), Stopped> {
    attempt.start().await?;
    attempt.unless_stopped(work(&attempt)).await??;
    attempt.done_computing();
    attempt.finish(Outcome::Succeeded(Default::default()).into());
    Ok(())
}

async fn work(attempt: &Attempt) -> Result<(), Stopped> {
    let plan = Plan::of(&attempt.spec().args);
    let mut rng = Rng::seed_from_u64(plan.seed);
    let (count, timer) = (rng.random_range(1..=30), Duration::from_secs(rng.random_range(1..=8)));
    let kinds = ["endless", "naps", "has a helper", "search"];
    let kind = *kinds[..3 + usize::from(plan.height > 0)].choose(&mut rng).expect("there are some");
    attempt.set_memory(*[1, 60, 200, 300].choose(&mut rng).expect("there are some") << 20);
    attempt.sleep(Duration::from_millis(rng.random_range(1..300))).await?;
    let mut spawn = async |entrypoint: &str, count| {
        let mut children = Vec::new();
        for _ in 0..count {
            let args = Plan { seed: rng.random(), height: 0 }.args(None);
            let spec = Spec { entrypoint: entrypoint.into(), ..spec(args) };
            attempt.await_room_to_spawn().await?;
            children.push(attempt.name_child(&spec));
            attempt.spawn(Spawn::of(children[children.len() - 1], spec.into()))?;
        }
        Ok(children)
    };
    match attempt.spec().entrypoint.as_str() {
        "search" => {
            let children = spawn(kind, count).await?;
            attempt.wait(Some(timer)).await?;
            for child in children {
                attempt.cancel(child).await?;
            }
        }
        "tickers" => {
            let mut left = spawn("ticks", 2 * count).await?.len();
            while left > 0 {
                left -= attempt.wait(None).await?.len();
            }
        }
        "ticks" => {
            spawn("brief", 1).await?;
            while attempt.wait(Some(timer / 4)).await?.is_empty() {}
        }
        "brief" => {}
        endless => {
            match endless {
                "naps" => drop(attempt.wait(Some(timer / 4)).await?),
                "has a helper" => drop(spawn("brief", 1).await?),
                _ => {}
            }
            attempt.sleep(Duration::MAX).await?;
        }
    }
    Ok(())
}
