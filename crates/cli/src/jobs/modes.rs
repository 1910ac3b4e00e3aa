//! Chooses whether a native program sees the real permissions of what is mounted from this machine.

use anyhow::{Context as _, Result};
use kiln_client::{Client, Error, Tree};
use kiln_files::{LocalFiles, Originals};
use kiln_format::modes::TABLE;
use kiln_types::ObjectKind;

/// The table of modes, and where to mount it. A compile does without, so that checkouts share it,
/// unless it has a file as a mount, which would otherwise be executable.
pub(super) async fn table(
    client: &Client,
    originals: &Originals,
    is_compile: bool,
) -> Result<Option<(String, Tree)>> {
    if is_compile && originals.mounts.iter().all(|it| it.object.handle.kind == ObjectKind::Tree) {
        return Ok(None);
    }
    let local =
        originals.mounts.iter().map(|it| (it.inside.clone(), Some(client.local_path(&it.path))));
    let mounts = local.chain(originals.other_mounts.iter().map(|it| (it.clone(), None))).collect();
    let table = LocalFiles::new(&client.store().labelled("files' modes"))
        .put_modes(mounts, super::stdin::metadata())
        .await;
    let table = table.map_err(Error::from).context("cannot store the files' modes")?;
    Ok(Some((format!("/{TABLE}"), table.object.try_into()?)))
}
