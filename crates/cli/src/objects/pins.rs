//! `kiln pin`, `unpin` and `pins`: what the cluster keeps although no job refers to it.

use std::{cmp::Reverse, time::Duration};

use anyhow::Result;
use indicatif::{DecimalBytes, HumanDuration};
use kiln_client::{Client, Error};
use kiln_store::Pin;
use kiln_types::{Handle, Refusal};
use serde_json::{Value, json};

use crate::{
    Context,
    output::{printable, table, utc},
    units,
};

#[derive(clap::Args)]
pub struct PinArgs {
    /// A handle that `kiln put` or a job printed.
    handle: Handle,
    /// Keeps the object for at least this long. Default: until `kiln unpin`.
    #[arg(long = "for", value_parser = units::duration, value_name = "TIME")]
    duration: Option<Duration>,
    /// The label that `kiln pins` shows. Default: the object's previous label, if it had one.
    #[arg(long, value_name = "TEXT")]
    label: Option<String>,
}

pub async fn pin(context: &Context, PinArgs { handle, duration, label }: PinArgs) -> Result<()> {
    let client = context.connect().await?;
    let store = client.store().labelled(&label.unwrap_or_default());
    let object = client.resolve(handle).await?;
    let mut is_pinned = store.pin(handle, duration).await.map_err(Error::from)?;
    // Its job has it, but there was no room to store it by itself. A put says why not.
    if !is_pinned && let kiln_types::Home::Inline(bytes) = object.home {
        store.put_bytes(bytes).await.map_err(Error::from)?;
        is_pinned = store.pin(handle, duration).await.map_err(Error::from)?;
    }
    if !is_pinned {
        return Err(Error::from(Refusal::UnknownObject { handle }).into());
    }
    context.print(json!({ "handle": handle.to_string(), "pinned": true }), "pinned")
}

pub async fn unpin(context: &Context, handle: Handle) -> Result<()> {
    context.connect().await?.store().unpin(handle).await.map_err(Error::from)?;
    context.print(json!({ "handle": handle.to_string(), "pinned": false }), "unpinned")
}

pub async fn list(context: &Context) -> Result<()> {
    let pins = newest_first(&context.connect().await?).await?;
    let header = ["HANDLE", "SIZE", "BY", "WHEN (UTC)", "KEPT", "WHAT"];
    context.print(to_json(&pins), printable(&table(header, pins.iter().map(row))))
}

/// The pins that `client` may see.
pub async fn newest_first(client: &Client) -> Result<Vec<Pin>> {
    let mut pins = client.store().pins().await.map_err(Error::from)?;
    pins.sort_by_key(|pin| Reverse(pin.note.unix_ms));
    Ok(pins)
}

/// The pins as JSON, for `--json` and for the web page.
pub fn to_json(pins: &[Pin]) -> Value {
    let describe = |Pin { handle, left_ms, note, .. }: &Pin| {
        json!({
            "handle": handle.to_string(),
            "left_ms": left_ms,
            "bytes": handle.len_bytes,
            "label": note.label,
            "by": note.by,
            "pinned_unix_ms": note.unix_ms,
        })
    };
    json!({ "pins": Vec::from_iter(pins.iter().map(describe)) })
}

fn row(Pin { handle, left_ms, note, .. }: &Pin) -> [String; 6] {
    let for_time = |left_ms| format!("for {}", HumanDuration(Duration::from_millis(left_ms)));
    [
        handle.to_string(),
        DecimalBytes(handle.len_bytes).to_string(),
        note.by.clone(),
        utc(note.unix_ms),
        left_ms.map_or("until unpinned".into(), for_time),
        // A label with a line break could pass for another user's pin.
        note.label.replace(['\n', '\t'], " "),
    ]
}
