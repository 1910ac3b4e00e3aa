//! `kiln put` and `kiln get`.

pub mod image;
pub mod location;
pub mod ls;
pub mod pins;
pub mod quota;

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail};
use kiln_client::{Client, Error, path_label};
use kiln_files::{LinkedName, LocalFiles, LocalPath, Staged, Wanted};
use kiln_store::{Progress, StoreError, Stored};
use kiln_types::{Handle, Item, Object};
use serde_json::json;

use self::location::{Found, Location};
use crate::{
    Context, errors::Usage, jobs::outputs::download_guard, output, signals::Signals,
    watch::TaskSelector,
};

#[derive(clap::Args)]
pub struct PutArgs {
    /// A file, a folder, or `-` for standard input.
    path: PathBuf,
    /// Also stores the files that `.kilnignore` excludes.
    #[arg(long)]
    no_ignore: bool,
    /// Reads every file, even those whose timestamps show no change since the last put.
    #[arg(long)]
    reread: bool,
    /// The label that `kiln pins` shows. Default: the label that you gave it before, or else the full path.
    #[arg(long, value_name = "TEXT")]
    label: Option<String>,
}

#[derive(clap::Args)]
pub struct GetArgs {
    /// A handle, TREE/PATH with a tree's handle, or JOB or JOB:PATH for a job's outputs.
    #[arg(value_name = "WHAT")]
    location: Location,
    /// Where to write the file or folder. Default: the last part of PATH, in this folder.
    #[arg(short, long, value_name = "PATH")]
    output: Option<PathBuf>,
    /// Also looks inside this job's trees, for a file or a folder whose handle a task printed.
    #[arg(long = "in", value_name = "JOB")]
    job: Option<TaskSelector>,
}

pub async fn put(context: &Context, args: PutArgs) -> Result<()> {
    let client = context.connect().await?;
    let mut local = client.local_path(&args.path);
    local.honours_ignore_files = !args.no_ignore;
    local.trusts_index = !args.reread;
    let stored = match args.path == Path::new("-") {
        true => upload_input(&client, output::Blocking(std::io::stdin()), args.label).await?,
        false => upload_local(&client, local, args.label).await?.0,
    };
    print_stored(context, stored)
}

fn print_stored(context: &Context, stored: Stored) -> Result<()> {
    let Stored { object, sent_bytes, read_bytes } = stored;
    let handle = object.handle;
    let json = json!({ "handle": handle.to_string(), "bytes": handle.len_bytes, "read_bytes": read_bytes, "sent_bytes": sent_bytes });
    context.print(json, handle)
}

pub async fn upload(client: &Client, path: &Path) -> Result<Stored> {
    Ok(upload_local(client, client.local_path(path), None).await?.0)
}

pub async fn upload_noting_links(
    client: &Client,
    path: &Path,
) -> Result<(Object, Vec<LinkedName>)> {
    let (stored, linked) = upload_local(client, client.local_path(path), None).await?;
    Ok((stored.object, linked))
}

/// Stores what `input` reads from standard input.
pub async fn upload_input(
    client: &Client,
    input: impl std::io::Read + Send + 'static,
    label: Option<String>,
) -> Result<Stored> {
    let store = client.store().labelled_by_user(label, "standard input");
    let stored = store.put_stream(input, upload_progress()).await;
    stored.map_err(Error::from).context("cannot store standard input")
}

async fn upload_local(
    client: &Client,
    local: LocalPath,
    label: Option<String>,
) -> Result<(Stored, Vec<LinkedName>)> {
    let path = local.path.clone();
    let store = client.store().labelled_by_user(label, &path_label(&path));
    let stored = LocalFiles::new(&store).put_path_noting_links(local, upload_progress()).await;
    stored.map_err(Error::from).with_context(|| format!("cannot store {}", path.display()))
}

pub async fn get(context: &Context, args: GetArgs) -> Result<()> {
    let (GetArgs { location, output, job }, client) = (args, context.connect().await?);
    let Found { name, what } = match (location, job) {
        (location, None) => location.find(&client).await?,
        (Location::InObject(handle, path), Some(job)) if path.is_empty() => {
            let object = find_in_job(&client, handle, job).await?;
            Found { name: String::new(), what: Wanted::Item(object.into()) }
        }
        (_, Some(_)) => bail!(Usage("--in goes only with a handle".into())),
    };
    let Some(path) = output.or((!name.is_empty()).then(|| name.clone().into())) else {
        bail!(Usage("say where to write it, with -o PATH".into()))
    };
    let handle = match &what {
        Wanted::Item(Item::File { object, .. } | Item::Folder(object)) => Some(object.handle),
        Wanted::Item(Item::Symlink(target)) => {
            bail!("{name:?} is a symlink to {target:?}; give the path that it leads to")
        }
        Wanted::Folder(none) if none.is_empty() => bail!("it has no outputs"),
        Wanted::Folder(_) => None,
    };
    let signals =
        fetch(client.files().stage_get(what, &path, download_guard(), fetch_progress())).await?;
    // A get that fails leaves nothing, so no signal may fail it from here on.
    std::mem::forget(signals);
    let json = json!({ "handle": handle.map(|it| it.to_string()), "path": path.to_string_lossy() });
    if context.json { output::line(json) } else { Ok(()) }
}

async fn find_in_job(client: &Client, handle: Handle, job: TaskSelector) -> Result<Object, Error> {
    match client.find_inside(job.resolve(client).await?.job, handle).await {
        Ok(Some(object)) => Ok(object),
        Ok(None) => client.resolve(handle).await,
        Err(unsearched) => client.resolve(handle).await.or(Err(unsearched)),
    }
}

/// Shows how many bytes have been read.
pub fn upload_progress() -> impl Fn(Progress) {
    let counter = output::byte_counter("storing");
    move |progress| counter.set_position(progress.read_bytes)
}

/// Shows how many bytes have been fetched.
pub fn fetch_progress() -> impl Fn(u64) {
    let counter = output::byte_counter("fetching");
    move |bytes| counter.set_position(bytes)
}

/// Downloads with `stage`, and moves that into place. A signal stops the download, which removes
/// its files. It does not stop the moves, and stays caught until what this returns is dropped.
pub async fn fetch(stage: impl Future<Output = Result<Staged, StoreError>>) -> Result<Signals> {
    let mut signals = Signals::catch()?;
    let staged = tokio::select! {
        staged = stage => staged.map_err(Error::from)?,
        reason = signals.next() => return Err(reason),
    };
    staged.commit().await.map_err(Error::from)?;
    Ok(signals)
}
