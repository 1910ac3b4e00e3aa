//! `kiln ls`.

use anyhow::Result;
use indicatif::DecimalBytes;
use kiln_client::Error;
use kiln_files::Wanted;
use kiln_types::Item;
use serde_json::{Value, json};

use super::location::{Found, Location};
use crate::{
    Context,
    output::{printable, table},
};

#[derive(clap::Args)]
pub struct LsArgs {
    /// JOB or JOB:PATH for a job's outputs, or TREE or TREE/PATH with a tree's handle.
    #[arg(value_name = "WHAT")]
    location: Location,
}

pub async fn list(context: &Context, LsArgs { location }: LsArgs) -> Result<()> {
    let client = context.connect().await?;
    let entries = match location.find(&client).await? {
        Found { what: Wanted::Folder(entries), .. } => entries,
        Found { what: Wanted::Item(Item::Folder(tree)), .. } => {
            client.files().entries(&tree).await.map_err(Error::from)?
        }
        Found { name, what } => [(name.into(), what)].into(),
    };
    let entries = entries.iter().map(|(name, what)| (name.to_string_lossy(), what));
    if context.json {
        let entries = Vec::from_iter(entries.map(|(name, what)| describe(&name, what)));
        return context.print(json!({ "entries": entries }), "");
    }
    let rows = entries.map(|(name, what)| row(&name, what));
    context.print(Value::Null, printable(&table(["SIZE", "NAME"], rows)))
}

fn describe(name: &str, what: &Wanted) -> Value {
    let (mut json, object) = match what {
        Wanted::Folder(_) => (json!({ "kind": "folder" }), None),
        Wanted::Item(Item::Folder(tree)) => (json!({ "kind": "folder" }), Some(tree)),
        Wanted::Item(Item::File { object, executable }) => {
            (json!({ "kind": "file", "executable": executable }), Some(object))
        }
        Wanted::Item(Item::Symlink(target)) => {
            (json!({ "kind": "symlink", "target": target }), None)
        }
    };
    json["name"] = name.into();
    json["bytes"] = size_bytes(what).into();
    json["handle"] = json!(object.map(|object| object.handle.to_string()));
    json
}

fn row(name: &str, what: &Wanted) -> [String; 2] {
    let mark = match what {
        Wanted::Folder(_) | Wanted::Item(Item::Folder(_)) => "/".into(),
        Wanted::Item(Item::File { .. }) => String::new(),
        Wanted::Item(Item::Symlink(target)) => format!(" -> {target}"),
    };
    // A name with a line break could pass for two.
    let name = format!("{name}{mark}").replace(['\n', '\t'], "\u{fffd}");
    [DecimalBytes(size_bytes(what)).to_string(), name]
}

/// A folder's is that of all the files below it.
fn size_bytes(what: &Wanted) -> u64 {
    match what {
        Wanted::Folder(entries) => entries.values().map(size_bytes).fold(0, u64::saturating_add),
        Wanted::Item(Item::File { object, .. } | Item::Folder(object)) => object.handle.len_bytes,
        Wanted::Item(Item::Symlink(_)) => 0,
    }
}
