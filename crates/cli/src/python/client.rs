//! `kiln python-client`: the requests of `sdk/python/kiln/_client.py`.
//!
//! Values pass still encoded, in hexadecimal, since JSON would not keep their types.

use std::{fs, io, path::PathBuf};

use anyhow::Result;
use kiln_client::{Client, Error, JobRequest, Joined};
use kiln_files::LocalPath;
use kiln_python::Project;
use kiln_types::{Item, Object, Outcome, Payload, TreeEntry};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};

use super::{
    Script,
    objects::{self, Description, InTree},
    with_code,
};
use crate::{
    Context, cluster,
    jobs::{
        join::FailedCommand,
        submit::{JobArgs, submit_job},
    },
    objects::upload,
    output,
    watch::TaskSelector,
};

const PAGE_LEN: usize = 4096;

/// `submit` reads a [`Call`] from standard input, `list` and `read` an [`InTree`], and `handle` and `get`
/// a [`Description`].
#[derive(clap::Subcommand)]
pub enum Request {
    Submit(Box<JobArgs>),
    /// Gives the id that a name stands for now.
    Find {
        task: TaskSelector,
    },
    Join {
        task: TaskSelector,
    },
    List,
    Read {
        start: u64,
        end: u64,
    },
    /// Copies what `kiln put` would store of PATH into the file SPOOL, and needs no cluster.
    Snapshot {
        path: PathBuf,
        spool: PathBuf,
        #[arg(long)]
        no_ignore: bool,
    },
    Handle,
    Get {
        output: PathBuf,
    },
    /// Copies the interpreter to where the `kiln` in PREFIX/bin will find it. `cargo xtask dist` does this.
    Install {
        prefix: PathBuf,
    },
}

#[derive(Deserialize)]
struct Call {
    folder: PathBuf,
    script: PathBuf,
    declaration: String,
    import_folders: Vec<PathBuf>,
    reserved_names: Vec<String>,
    value: String,
    objects: Vec<Source>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Source {
    Here(PathBuf),
    Described(Description),
}

pub async fn run(context: &Context, request: Request) -> Result<()> {
    let reply = match request {
        Request::Submit(options) => submit(context, *options, input()?).await?,
        Request::Join { task } => {
            let client = context.connect().await?;
            let task = task.resolve(&client).await?;
            let mut joined = client.join(task).await?;
            if let Some(command) = FailedCommand::of(&client, task, &joined).await? {
                joined.outcome = command.failure.into();
            }
            ending(&joined)
        }
        Request::Find { task } => {
            json!({ "job": task.resolve(&context.connect().await?).await?.to_string() })
        }
        Request::Install { prefix } => {
            let path = prefix.join(kiln_python::installed_path());
            fs::create_dir_all(path.with_file_name(""))?;
            return Ok(fs::copy(kiln_python::interpreter()?, path).map(drop)?);
        }
        Request::List => {
            let (client, tree) = given_object(context).await?;
            entries(&client, &tree).await?.into_iter().map(row).collect()
        }
        Request::Read { start, end } => {
            let (client, blob) = given_object(context).await?;
            hex::encode(client.store().read(&blob, start..end).await.map_err(Error::from)?).into()
        }
        Request::Snapshot { path, spool, no_ignore } => {
            let local = LocalPath { honours_ignore_files: !no_ignore, ..(&path).into() };
            json!(objects::snapshot(local, &spool)?)
        }
        Request::Handle => input::<Description>()?.handle()?.to_string().into(),
        Request::Get { output } => {
            input::<Description>()?.write(context, &output).await?;
            json!({})
        }
    };
    output::line(reply)
}

fn input<T: DeserializeOwned>() -> Result<T> {
    Ok(serde_json::from_reader(io::stdin().lock())?)
}

async fn given_object(context: &Context) -> Result<(Client, Object)> {
    let client = context.connect().await?;
    let object = input::<InTree>()?.object(&client).await?;
    Ok((client, object))
}

async fn submit(context: &Context, options: JobArgs, call: Call) -> Result<Value> {
    let mut project = Project::read_in(&call.folder, &call.script)?;
    project.check_names(&call.reserved_names)?;
    project.home.add_import_folders(call.import_folders);
    project.home.add_arguments(call.objects.iter().filter_map(|it| match it {
        Source::Here(path) => Some(path),
        Source::Described(_) => None,
    }));
    let script = Script::of(project)?;
    if context.cluster.is_none() {
        cluster::start_local(context, script.has_images()).await?;
    }
    let client = context.connect().await?;
    let script = script.store(&client).await?;
    let mut args = Payload { value: hex::decode(call.value)?.into(), ..Payload::default() };
    for source in &call.objects {
        args.objects.push(match source {
            Source::Here(path) => upload(&client, path).await?.object,
            Source::Described(it) => it.store(&client).await?,
        });
    }
    let job = JobRequest::with_payload(script.interpreter(), &call.declaration, args);
    let task =
        submit_job(&client, &options.apply(with_code(job, &script.code(&client).await?))).await?;
    Ok(json!({ "job": task.to_string() }))
}

fn ending(joined: &Joined) -> Value {
    let handle = |object: &Object| object.handle.to_string();
    match &joined.outcome {
        Outcome::Succeeded(result) => json!({
            "state": "succeeded",
            "value": hex::encode(&result.value),
            "objects": Value::from_iter(result.objects.iter().map(handle)),
            "published": Value::from_iter(joined.published.iter().map(|(name, it)| (name, handle(it)))),
        }),
        Outcome::Failed(it) => {
            json!({ "state": "failed", "failure": [it.kind.code(), it.message, it.backtrace] })
        }
        Outcome::Cancelled => {
            json!({ "state": "cancelled", "failure": ["cancelled", "it was cancelled", []] })
        }
    }
}

pub(super) async fn entries(client: &Client, tree: &Object) -> Result<Vec<TreeEntry>> {
    let mut entries = Vec::<TreeEntry>::new();
    loop {
        let after = entries.last().map(|it| it.name.as_str());
        let page = client.store().list(tree, after, PAGE_LEN).await.map_err(Error::from)?;
        if page.is_empty() {
            return Ok(entries);
        }
        entries.extend(page);
    }
}

/// An entry's name, the number of its case of `content` in `kiln.wit`, and its handle or target.
pub(super) fn row(TreeEntry { name, item }: TreeEntry) -> Value {
    match item {
        Item::File { object, executable } => {
            json!([name, u8::from(executable), object.handle.to_string()])
        }
        Item::Folder(object) => json!([name, 2, object.handle.to_string()]),
        Item::Symlink(target) => json!([name, 3, target]),
    }
}
