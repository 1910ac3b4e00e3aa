use futures::future::try_join_all;
use kiln::{Result, time};
use std::time::Duration;

#[kiln::task]
async fn tiny(item: u32) -> u32 {
    item
}

#[kiln::task(caps(spawn))]
async fn group() -> Result<u32> {
    for task in Vec::from_iter((0..100_000).map(|it| kiln::spawn(tiny(it)))) {
        task.await?;
    }
    Ok(1)
}

#[kiln::task(caps(spawn))]
async fn huge(groups: u32) -> Result<usize> {
    Ok(try_join_all((0..groups).map(|_| kiln::spawn(group()))).await?.len())
}

#[kiln::task(caps(spawn, clock))]
async fn steady() -> Result<()> {
    for step in 0..10_000 {
        tiny(step).await?;
        time::timer(Duration::from_millis(300)).await;
    }
    Ok(())
}
