//! `kiln cluster backup` and `restore`.

use std::{
    cell::RefCell,
    fmt,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, anyhow, ensure};
use futures::future::join_all;
use indicatif::{DecimalBytes, ProgressBar};
use kiln_backup::{Backup, Missing, NameChanges, Names, Summary};
use kiln_client::AUTHORITY_FILE;
use kiln_net::{Principal, Role, Runtimes, Tls};
use serde_json::{Value, json};

use super::{
    bootstrap,
    folder::ClusterFolder,
    lost_names::{KeepCredentials, LostNames, Plan},
    up,
};
use crate::{
    Context,
    errors::Fields,
    output::{byte_counter, note, printable, table, utc},
};

const NODE_IS_SILENT: &str = "a planned node has stopped answering; start it, and run this again";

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
    #[command(flatten)]
    keep: KeepCredentials,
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
    if dir.join(AUTHORITY_FILE).exists() {
        start_shards(context, &ClusterFolder::open(dir)?, &backup, args.keep).await?;
    }
    let ended_before = backup.names().generation(&Principal::everyone());
    backup.catch_up(&NameChanges::of(dir))?;
    let client = context.connect_to(dir).await?;
    if !backup.has_authority_of(client.credential()) {
        // This cluster may have been emptied too, and had names of its own.
        let own = NameChanges::of(dir).under(client.credential().cluster_id())?;
        Names::from_iter(own).give_to(&client).await?;
    }
    let summary = backup.restore(&client, progress()).await.map_err(unwrap)?;
    let credentials_work = backup.has_authority_of(client.credential())
        && backup.names().generation(&Principal::everyone()) == ended_before;
    let mut json = json!(summary);
    json["credentials_work"] = credentials_work.into();
    note(match credentials_work {
        true => "users' credentials work as before",
        false => {
            "the credentials from before do not work here, so give each user a new one under the same \
             name, with `kiln cluster add-user`"
        }
    });
    let taken = utc(summary.taken_unix_ms);
    let done = format!("restored {} from the backup of {taken} UTC", contents(&summary));
    finish(context, json, done, &summary.missing, &summary.damaged_files)
}

/// Starts the nodes that are this machine's, and makes the shards if every node's folder is empty.
async fn start_shards(
    context: &Context,
    folder: &ClusterFolder,
    backup: &Backup,
    keep: KeepCredentials,
) -> Result<()> {
    let file = folder.read()?;
    let mut own = file.credential(folder.path(), context.credential.as_deref())?;
    if own.holder().role == Role::Operator {
        // Nodes that have no shards answer nobody else.
        own = folder.authority()?.endorse(&own)?;
    }
    let (lost, is_same_authority) =
        (LostNames::new(context, folder, &own, keep), backup.has_authority_of(&own));
    let known = if is_same_authority { backup.names() } else { Names::default() };
    lost.with(&known)?.ensure_spares(own.identity())?;
    let network = Tls::network(&own, Runtimes::current());
    let prepare = async |planned: &[SocketAddr], others: &[SocketAddr]| {
        let running = join_all(planned.iter().map(|&it| bootstrap::identity_at(&own, it))).await;
        let running = Option::<Vec<_>>::from_iter(running).context(NODE_IS_SILENT)?;
        let ensure_spares_all = || {
            let names = lost.with(&known)?;
            anyhow::Ok(
                running
                    .iter()
                    .chain([own.identity()])
                    .try_for_each(|it| names.ensure_spares(it))?,
            )
        };
        // A node that is revoked must not be asked who else is.
        ensure_spares_all()?;
        ensure!(lost.exchange(&network, planned, &known).await? == planned.len(), NODE_IS_SILENT);
        ensure_spares_all()?;
        // A cluster that was planned afresh has no credentials from before.
        if file.bootstrapped || folder.awaits_restore() || is_same_authority {
            lost.end_credentials(&known, Some(Plan { file: &file, replicas: &running }))?;
        }
        ensure!(lost.exchange(&network, planned, &known).await? == planned.len(), NODE_IS_SILENT);
        lost.tell(&network, others, &known).await.map(drop)
    };
    let made = bootstrap::for_restore(context, folder, &network, prepare);
    if file.nodes.iter().all(|it| it.dir.is_none()) || !file.bootstrapped || up::is_running(folder)
    {
        return made.await;
    }
    // The credential with which the nodes were first awaited may have been replaced meanwhile.
    let args = up::UpArgs::default();
    tokio::select! {
        made = made => made?,
        Err(error) = up::bring_up(context, folder, &args) => return Err(error),
    }
    up::bring_up(context, folder, &args).await.map(drop)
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
        "{} pins, jobs or settings are incomplete, and {} files are damaged",
        missing.len(),
        damaged.len()
    );
    Err(anyhow!(Incomplete(reason)).context(Fields("incomplete", json)))
}
