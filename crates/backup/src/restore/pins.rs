//! Restores one batch of pins.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use kiln_client::Client;
use kiln_objects::{Pin, PinNote};
use kiln_protocol::backup::RestorePin;
use kiln_types::Handle;

use super::data::{CALLS_AT_ONCE, Sender, left_ms};
use crate::{Result, listing, manifest::SavedPin};

const TOO_MANY_PINS: &str = "its user has too many pins";

/// The pins that the cluster had before the restore.
pub(super) type Present = BTreeMap<(Handle, Option<String>), SavedPin>;

pub(super) async fn present(client: &Client) -> Result<Present> {
    let pins = listing::pins(client).await?.0.into_iter();
    Ok(pins.map(|it| ((it.handle, it.user.clone()), it)).collect())
}

/// Returns for each pin why it was refused, if it was.
pub(super) async fn restore(
    sender: &mut Sender<'_>,
    pins: &[&SavedPin],
    present: &Present,
) -> Result<Vec<Option<String>>> {
    sender.send(pins.iter().map(|it| it.handle.hash).collect()).await?;
    let commits = stream::iter(pins).map(|pin| commit(sender, pin, present));
    let refusals = commits.buffered(CALLS_AT_ONCE).try_collect().await?;
    sender.upload.secure().await?;
    Ok(refusals)
}

async fn commit(sender: &Sender<'_>, pin: &SavedPin, present: &Present) -> Result<Option<String>> {
    let Sender { client, upload, .. } = sender;
    let object = upload.object(pin.handle)?;
    upload.commit(&object).await?;
    // A pin that is there is made again, since its data may have been lost. But its label stays.
    let described = match present.get(&(pin.handle, pin.user.clone())) {
        Some(later) if pin.is_label_automatic || !later.is_label_automatic => later,
        _ => pin,
    };
    let SavedPin { label, is_label_automatic, by, pinned_unix_ms, .. } = described;
    let restored = Pin {
        handle: pin.handle,
        left_ms: left_ms(pin.left_ms),
        packs: Vec::from_iter(client.store().hinted_root(&object).map(|it| it.pack)),
        // No pin of the operator's keeps these packs, so the next recount charges them to this user.
        shared_bytes: 0,
        note: PinNote::new(label, !is_label_automatic, by, *pinned_unix_ms).into(),
    };
    if !client.leaders().call(&RestorePin { user: pin.user.clone(), pin: restored }).await? {
        return Ok(Some(TOO_MANY_PINS.into()));
    }
    // A collection that began before the pin was made sees only this hold.
    upload.commit(&object).await?;
    Ok(None)
}
