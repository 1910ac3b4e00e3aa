//! Keeps a node's credential and its revocation list up to date, in memory and on disk.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use kiln_net::{Credential, Identity, Principal, Problems, Revocations, Revoked, Router};
use kiln_protocol::trust::{ListMethods, Renew};
use kiln_worker::HeardRevocations;
use tokio::{sync::watch, task::spawn_blocking, time::timeout};

const REVOCATIONS_FILE: &str = "revocations.json";
/// All the nodes that were planned together expire together, so they say so well before.
const WARN_OF_EXPIRY_DAYS: u64 = 30;
const CHECK_EXPIRY_EVERY: Duration = Duration::from_secs(60);

/// The credentials that this node turns away. It saves each that it learns of.
#[derive(Clone)]
pub(crate) struct RevocationList {
    revocations: Revocations,
    to_save: watch::Sender<Revoked>,
}

impl RevocationList {
    /// Loads what the node knew when it last ran, and then follows what the shards say.
    ///
    /// The file may be stale or missing, so users are refused until shard 0 has sent its list. Until
    /// then, the file and the other shards keep out revoked operators and nodes.
    pub(crate) fn follow(
        revocations: Revocations,
        dir: &Path,
        mut heard: watch::Receiver<HeardRevocations>,
    ) -> Self {
        let path = dir.join(REVOCATIONS_FILE);
        let saved = fs::read(&path).ok().and_then(|json| serde_json::from_slice(&json).ok());
        revocations.merge(&Vec::<(Principal, u32)>::into_iter(saved.unwrap_or_default()).collect());
        revocations.mark_stale();
        // Saving is a task of its own, so that a slow disk delays no revocation.
        let (to_save, unsaved) = watch::channel(Revoked::new());
        tokio::spawn(save_each(path, unsaved));
        let list = Self { revocations, to_save };
        let this = list.clone();
        tokio::spawn(async move {
            while heard.changed().await.is_ok() {
                let heard = heard.borrow_and_update();
                this.merge(&heard.revoked);
                if heard.is_complete {
                    this.revocations.mark_complete();
                }
            }
        });
        list
    }

    pub(crate) fn merge(&self, revoked: &Revoked) {
        if let Some(all) = self.revocations.merge(revoked) {
            self.to_save.send_replace(all);
        }
    }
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
pub(crate) fn serve(
    router: &mut Router,
    credential: Credential,
    path: PathBuf,
    problems: Problems,
) {
    let (identity, renewals) = watch::channel(credential.identity().clone());
    tokio::spawn(report_expiry(renewals, problems));
    router.on_call(move |_, Renew { certificates_pem }| {
        let (credential, path, identity) = (credential.clone(), path.clone(), identity.clone());
        let renew = move || -> Result<()> {
            let renewed = credential.renewed(&certificates_pem)?;
            write_private(&path, renewed.pem())?;
            credential.switch_to(&renewed);
            identity.send_replace(renewed.identity().clone());
            Ok(())
        };
        async {
            spawn_blocking(renew).await.map_err(|e| e.to_string())?.map_err(|e| format!("{e:#}"))
        }
    });
    let methods = router.methods();
    router.on_call(move |_, ListMethods| std::future::ready(methods.clone()));
}

async fn report_expiry(mut identity: watch::Receiver<Identity>, problems: Problems) {
    let mut problem = problems.after(Duration::ZERO);
    loop {
        let left = identity.borrow_and_update().time_left();
        if left.is_zero() {
            problem.report("its credential has expired, by its clock; run `kiln cluster renew`");
        } else if left.as_secs() < WARN_OF_EXPIRY_DAYS * 24 * 3600 {
            problem.report(format_args!(
                "its credential expires within {WARN_OF_EXPIRY_DAYS} days; run `kiln cluster renew`"
            ));
        } else {
            problem.clear();
        }
        let pause = if left.is_zero() { CHECK_EXPIRY_EVERY } else { left.min(CHECK_EXPIRY_EVERY) };
        if let Ok(Err(_)) = timeout(pause, identity.changed()).await {
            return;
        }
    }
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
