//! `kiln pin`, `unpin` and `pins`: what the cluster keeps although no job refers to it.

use std::time::Duration;

use anyhow::Result;
use indicatif::HumanDuration;
use kiln_client::Error;
use kiln_store::Pin;
use kiln_types::{Handle, Refusal};
use serde_json::json;

use crate::{Context, units};

#[derive(clap::Args)]
pub struct PinArgs {
    /// What `kiln put` or a job gave.
    handle: Handle,
    /// Keeps it for at least this long. Default: until `kiln unpin`.
    #[arg(long = "for", value_parser = units::duration, value_name = "TIME")]
    duration: Option<Duration>,
}

pub async fn pin(context: &Context, PinArgs { handle, duration }: PinArgs) -> Result<()> {
    if !context.connect().await?.store().pin(handle, duration).await.map_err(Error::from)? {
        return Err(Error::from(Refusal::UnknownObject { handle }).into());
    }
    context.print(json!({ "handle": handle.to_string(), "pinned": true }), "pinned")
}

pub async fn unpin(context: &Context, handle: Handle) -> Result<()> {
    context.connect().await?.store().unpin(handle).await.map_err(Error::from)?;
    context.print(json!({ "handle": handle.to_string(), "pinned": false }), "unpinned")
}

pub async fn list(context: &Context) -> Result<()> {
    let pins = context.connect().await?.store().pins().await.map_err(Error::from)?;
    let json = |pin: &Pin| json!({ "handle": pin.handle.to_string(), "left_ms": pin.left_ms });
    let line = |pin: &Pin| match pin.left_ms.map(Duration::from_millis) {
        Some(left) => format!("{}  for {}", pin.handle, HumanDuration(left)),
        None => format!("{}  until unpinned", pin.handle),
    };
    let text = Vec::from_iter(pins.iter().map(line)).join("\n");
    context.print(json!({ "pins": Vec::from_iter(pins.iter().map(json)) }), text)
}
