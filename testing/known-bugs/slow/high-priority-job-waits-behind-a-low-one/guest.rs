use futures::future::try_join_all;
use kiln::{Result, time};
use std::time::Duration;

#[kiln::task(caps(clock), cache)]
async fn cook(asset: u32) -> u32 {
    time::sleep(Duration::from_secs(1));
    asset
}

#[kiln::task(caps(spawn), grants(clock))]
async fn cook_all(from: u32, count: u32) -> Result<usize> {
    Ok(try_join_all((from..from + count).map(|it| kiln::spawn(cook(it)))).await?.len())
}
