//! Keeps a node's credential up to date, in memory and on disk.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use kiln_net::{Credential, Identity, Problems, Router};
use kiln_protocol::{
    meters::GetExpiry,
    trust::{ListMethods, Renew},
};
use tokio::{sync::watch, task::spawn_blocking, time::timeout};

/// All the nodes that were planned together expire together, so they say so well before.
const WARN_OF_EXPIRY_DAYS: u64 = 30;
const CHECK_EXPIRY_EVERY: Duration = Duration::from_secs(60);

/// Adds the routes that renew the credential and list the methods. Call this last, since the list
/// has only the methods that `router` has by now.
pub(crate) fn serve(
    router: &mut Router,
    credential: Credential,
    path: PathBuf,
    problems: Problems,
) {
    let (identity, renewals) = watch::channel(credential.identity().clone());
    tokio::spawn(report_expiry(renewals.clone(), problems));
    router.on_call(move |_, GetExpiry| std::future::ready(renewals.borrow().expires_s));
    router.on_call(move |_, Renew { certificates_pem }| {
        let (credential, path, identity) = (credential.clone(), path.clone(), identity.clone());
        let renew = move || -> Result<()> {
            let renewed = credential.renewed(&certificates_pem)?;
            renewed.verify()?;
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
    let advice = match identity.borrow().sponsors.is_empty() {
        true => "run `kiln cluster renew`",
        false => "renew the operator who made its pool's token, and have it join with a new token",
    };
    loop {
        let left = identity.borrow_and_update().time_left();
        if left.is_zero() {
            problem.report(format_args!("its credential has expired, by its clock; {advice}"));
        } else if left.as_secs() < WARN_OF_EXPIRY_DAYS * 24 * 3600 {
            problem.report(format_args!(
                "its credential expires within {WARN_OF_EXPIRY_DAYS} days; {advice}"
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
