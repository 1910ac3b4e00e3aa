use futures::future::{Either, select};
use kiln::{Result, time};
use std::{pin::pin, time::Duration};

fn ms(n: u64) -> Duration { Duration::from_millis(n) }

#[kiln::task]
async fn save(_round: u32) {}

/// Works in rounds of 200 ms until 2 s are over, and gives up after 50 rounds.
#[kiln::task(caps(spawn, clock))]
async fn search(saves_each: bool) -> Result<u32> {
    let (deadline, mut rounds, mut saves) = (time::monotonic() + ms(2_000), 0, Vec::new());
    while rounds < 50 {
        if saves_each || rounds == 0 { saves.push(kiln::spawn(save(rounds))) }
        let round = pin!(async { time::sleep(ms(200)) });
        match select(time::timer(deadline.saturating_sub(time::monotonic())), round).await {
            Either::Left(_) => break,
            Either::Right(_) => rounds += 1,
        }
    }
    for it in saves { it.await? }
    Ok(rounds)
}
