//! Keeps a node's credential and its revocation list up to date, in memory and on disk.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use kiln_net::{Credential, Principal, Revocations, Revoked, Router};
use kiln_protocol::trust::{ListMethods, Renew};
use tokio::{sync::watch, task::spawn_blocking};

const REVOCATIONS_FILE: &str = "revocations.json";

/// Loads what the node knew when it last ran, and then follows what shard 0 says.
///
/// The file may be stale or missing, so users are refused until shard 0 has sent its list. Until
/// then, the file keeps out revoked operators and nodes.
pub(crate) fn follow_revocations(
    revocations: Revocations,
    dir: &Path,
    mut heard: watch::Receiver<Revoked>,
) {
    let path = dir.join(REVOCATIONS_FILE);
    let saved = fs::read(&path).ok().and_then(|json| serde_json::from_slice(&json).ok());
    revocations.merge(&Vec::<(Principal, u32)>::into_iter(saved.unwrap_or_default()).collect());
    revocations.mark_stale();
    // Saving is a task of its own, so that a slow disk delays no revocation.
    let (to_save, unsaved) = watch::channel(Revoked::new());
    tokio::spawn(save_each(path, unsaved));
    tokio::spawn(async move {
        while heard.changed().await.is_ok() {
            let merged = revocations.merge(&heard.borrow_and_update());
            if let Some(all) = merged {
                to_save.send_replace(all);
            }
        }
    });
}

async fn save_each(path: PathBuf, mut unsaved: watch::Receiver<Revoked>) {
    while unsaved.changed().await.is_ok() {
        let (path, all) = (path.clone(), Vec::from_iter(unsaved.borrow_and_update().clone()));
        let save = move || write_private(&path, &serde_json::to_string(&all)?);
        if let Ok(Err(error)) = spawn_blocking(save).await {
            tracing::warn!("{error:#}");
        }
    }
}

/// Adds the routes that renew the credential and list the methods. Call this last, since the list
/// has only the methods that `router` has by now.
pub(crate) fn serve(router: &mut Router, credential: Credential, path: PathBuf) {
    router.on_call(move |_, Renew { certificates_pem }| {
        let (credential, path) = (credential.clone(), path.clone());
        let renew = move || {
            let renewed = credential.renewed(&certificates_pem)?;
            write_private(&path, renewed.pem()).map(|()| credential.switch_to(&renewed))
        };
        async {
            spawn_blocking(renew).await.map_err(|e| e.to_string())?.map_err(|e| format!("{e:#}"))
        }
    });
    let methods = router.methods();
    router.on_call(move |_, ListMethods| std::future::ready(methods.clone()));
}

/// Replaces `path`, all at once and durably, with a file that only its owner can read.
pub fn write_private(path: &Path, text: &str) -> Result<()> {
    let write = || -> io::Result<()> {
        let dir = path.parent().filter(|dir| *dir != Path::new("")).unwrap_or(Path::new("."));
        fs::create_dir_all(dir)?;
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(dir)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
