//! `kiln cluster backup` and `restore`.

use std::{
    cell::RefCell,
    fmt,
    path::{Path, PathBuf},
};

use anyhow::{Result, anyhow};
use indicatif::{DecimalBytes, ProgressBar};
use kiln_backup::{Backup, Missing, NameChanges, Summary};
use kiln_client::AUTHORITY_FILE;
use kiln_net::{Credential, Revoked};
use serde_json::{Value, json};

use super::{
    bootstrap,
    folder::{CREDENTIAL_FILE, ClusterFolder},
    up,
};
use crate::{
    Context,
    errors::Fields,
    output::{byte_counter, note, printable, table, utc},
};

#[derive(clap::Args)]
pub struct BackupArgs {
    /// The folder to write. If it has an earlier backup of this cluster, only what is new is copied.
    #[arg(short, long, value_name = "DIR")]
    output: PathBuf,
    /// Does not read the earlier backup's data again, and so does not find or mend damage to it.
    #[arg(long)]
    quick: bool,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The folder that `kiln cluster backup` wrote.
    #[arg(value_name = "DIR")]
    backup: PathBuf,
    /// Only reads the backup, and says what could be restored. It needs no cluster.
    #[arg(long)]
    pub(super) check: bool,
}

/// Some pins or jobs could not be copied, or some files are damaged.
#[derive(Debug)]
pub struct Incomplete(String);

impl fmt::Display for Incomplete {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Incomplete {}

pub async fn backup(context: &Context, BackupArgs { output, quick }: BackupArgs) -> Result<()> {
    let client = context.connect().await?;
    let summary = kiln_backup::save(&client, &output, quick, progress()).await.map_err(unwrap)?;
    for file in &summary.damaged_files {
        note(format!(
            "warning: {file} was damaged or missing, and has been replaced; check that disk"
        ));
    }
    let done = format!(
        "backed up {}; fetched {}, and {} now has {}",
        contents(&summary),
        DecimalBytes(summary.copied_bytes),
        output.display(),
        DecimalBytes(summary.stored_bytes)
    );
    finish(context, json!(summary), done, &summary.missing, &[])
}

pub async fn check(context: &Context, args: RestoreArgs) -> Result<()> {
    let summary = Backup::open(&args.backup)?.check(progress()).await?;
    let done =
        format!("the backup of {} UTC has {}", utc(summary.taken_unix_ms), contents(&summary));
    finish(context, json!(summary), done, &summary.missing, &summary.damaged_files)
}

pub async fn restore(context: &Context, dir: &Path, args: RestoreArgs) -> Result<()> {
    let mut backup = Backup::open(&args.backup)?;
    backup.catch_up(&NameChanges::of(dir))?;
    if dir.join(AUTHORITY_FILE).exists() {
        start_shards(context, &ClusterFolder::open(dir)?, &backup).await?;
    }
    let client = context.connect_to(dir).await?;
    let summary = backup.restore(&client, progress()).await.map_err(unwrap)?;
    let (mut json, keeps_credentials) =
        (json!(summary), backup.has_authority_of(client.credential()));
    json["credentials_work"] = keeps_credentials.into();
    let taken = utc(summary.taken_unix_ms);
    note(match keeps_credentials {
        true => format!(
            "users' credentials work as before, and so do the revocations that were made from this \
             folder; if anyone was revoked after {taken} UTC from another folder, or since this one \
             was copied, revoke them again, with --unlisted if `kiln cluster users` lacks them"
        ),
        false => {
            "this cluster has another authority, so give each user a new credential under the same \
                  name, with `kiln cluster add-user`"
                .into()
        }
    });
    let done = format!("restored {} from the backup of {taken} UTC", contents(&summary));
    finish(context, json, done, &summary.missing, &summary.damaged_files)
}

/// Starts the nodes that are this machine's, and makes the shards if every node's folder is empty.
async fn start_shards(context: &Context, folder: &ClusterFolder, backup: &Backup) -> Result<()> {
    let file = folder.read()?;
    let own = file.credential(folder.path(), context.credential.as_deref())?;
    let revoked = if backup.has_authority_of(&own) { backup.revoked() } else { Revoked::new() };
    let of_nodes =
        file.nodes.iter().map(|it| folder.config(&it.name).with_file_name(CREDENTIAL_FILE));
    let of_nodes = Vec::from_iter(of_nodes.filter_map(|path| Credential::load(&path).ok()));
    backup.ensure_spares(std::slice::from_ref(&own))?;
    let spares_nodes = || Ok(backup.ensure_spares(&of_nodes)?);
    let args = up::UpArgs::default();
    let made = bootstrap::for_restore(context, folder, &own, revoked, spares_nodes);
    match file.nodes.iter().any(|it| it.dir.is_some())
        && file.bootstrapped
        && !up::is_running(folder)
    {
        true => tokio::try_join!(made, up::bring_up(context, folder, &args)).map(drop),
        false => made.await,
    }
}

/// So that the cluster's errors get their usual codes and advice.
fn unwrap(error: kiln_backup::Error) -> anyhow::Error {
    match error {
        kiln_backup::Error::Cluster(error) => error.into(),
        other => other.into(),
    }
}

/// Shows a counter of bytes for each stage in turn.
fn progress() -> impl Fn(&'static str, u64) {
    let shown = RefCell::new(("", ProgressBar::hidden()));
    move |stage, size_bytes| {
        if shown.borrow().0 != stage {
            shown.replace((stage, byte_counter(stage)));
        }
        shown.borrow().1.inc(size_bytes);
    }
}

fn contents(Summary { users, revoked, pins, jobs, live_jobs, .. }: &Summary) -> String {
    let live = format!(" (and left out {live_jobs} that had not ended)");
    let live = if *live_jobs > 0 { &live } else { "" };
    format!("{users} users, {revoked} revoked users, {pins} pins and {jobs} pinned jobs{live}")
}

fn finish(
    context: &Context,
    json: Value,
    done: String,
    missing: &[Missing],
    damaged: &[String],
) -> Result<()> {
    if missing.is_empty() && damaged.is_empty() {
        return context.print(json, done);
    }
    note(printable(&done));
    damaged.iter().for_each(|file| note(format!("damaged or missing: {file}")));
    let row = |it: &Missing| {
        [&it.what, &it.user, &it.name, &it.reason].map(|it| it.replace(['\n', '\t'], " "))
    };
    if !missing.is_empty() {
        note(printable(&table(["MISSING", "USER", "NAME", "WHY"], missing.iter().map(row))));
    }
    let reason = format!(
        "{} pins or jobs are missing, and {} files are damaged",
        missing.len(),
        damaged.len()
    );
    Err(anyhow!(Incomplete(reason)).context(Fields("incomplete", json)))
}
