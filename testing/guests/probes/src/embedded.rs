//! Calls into modules that a test has embedded in this one, and which are copies of it.

use futures::future::try_join_all;
use kiln::{Call, Result};

/// Spawns a tree of tasks, `width` wide. Each level runs in the next of `modules`, where an empty name
/// is the same one again. Gives the sum of the leaves' numbers, which count up from `first`.
#[kiln::task(caps(spawn), memory = "32 MiB")]
async fn descend(modules: Vec<String>, width: u64, first: u64) -> Result<u64> {
    let Some((module, rest)) = modules.split_first() else { return Ok(first) };
    let name = if module.is_empty() { "descend".into() } else { format!("{module}::descend") };
    let leaves = width.pow(rest.len() as u32);
    let child = |index| Call::<u64>::named(&name, &(rest, width, first + index * leaves));
    Ok(try_join_all((0..width).map(child).map(kiln::spawn)).await?.into_iter().sum())
}
