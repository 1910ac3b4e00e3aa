//! The parts of `kiln cluster drain` and `remove` that update the cluster's folder. The work on the
//! running cluster is in `operate/drain.rs`.

use std::fs;

use anyhow::Result;
use kiln_client::{ClusterFile, resolve};
use kiln_node::write_private;
use serde_json::json;

use super::folder::ClusterFolder;
use crate::{
    Context,
    operate::drain::{self, DrainArgs, DrainedNodes, RemoveArgs},
    output::note,
};

pub async fn drain(context: &Context, args: DrainArgs) -> Result<()> {
    let drained = drain::drain(context, &args).await?;
    let folder = ClusterFolder::open(&context.cluster_dir()?)?;
    let mut file = folder.read()?;
    replace_contacts(&folder, &mut file, &drained)?;
    let report =
        json!({ "nodes": args.nodes.names, "safe_to_remove": true, "contacts": file.contacts });
    context.print(report, format!("{}: safe to stop and remove", args.nodes))
}

pub async fn remove(context: &Context, args: RemoveArgs) -> Result<()> {
    let listed = ClusterFile::read(&context.cluster_dir()?)?.nodes;
    let drained = drain::remove(context, &args, &listed).await?;
    let folder = ClusterFolder::open(&context.cluster_dir()?)?;
    let names = &args.nodes.names;
    let mut file = folder.read()?;
    folder.keep_first_config(&file, names)?;
    let gone = Vec::from_iter(file.nodes.extract_if(.., |node| names.contains(&node.name)));
    replace_contacts(&folder, &mut file, &drained)?;
    folder.write(&file)?;
    for node in &gone {
        if let Err(error) = folder.set_node_aside(&node.name) {
            note(format!("warning: the files in config/{} stay there: {error:#}", node.name));
        }
    }
    context.print(
        json!({ "removed": names, "contacts": file.contacts }),
        format!("{}: removed", args.nodes),
    )
}

/// Replaces the drained nodes in the folder's lists of contacts. This must happen before they stop,
/// since they may be the only contacts that the folder has.
fn replace_contacts(
    folder: &ClusterFolder,
    file: &mut ClusterFile,
    drained: &DrainedNodes,
) -> Result<()> {
    // A name that does not resolve just now may well do so later.
    let stays = |contact: &String| !resolve(contact).is_ok_and(|it| drained.nodes.contains(&it));
    let count = file.contacts.len();
    file.contacts.retain(stays);
    let known = Vec::from_iter(file.contacts.iter().filter_map(|contact| resolve(contact).ok()));
    let left = known.len();
    if file.contacts.len() == count && left > 0 {
        return Ok(());
    }
    let new = drained.replicas.iter().filter(|address| !known.contains(address));
    file.contacts.extend(new.map(ToString::to_string));
    file.nodes.iter().try_for_each(|node| set_contacts(folder, &node.name, &file.contacts))?;
    let advice = match left {
        0 => "WARNING: no contact is staying, so users will be cut off. FIRST put these",
        _ => "some contacts are going. Before the last one does, put these",
    };
    note(format!(
        "{advice} in each user's cluster.json and each node's node.toml: {:?}\n\
         Tokens have the old list, so then replace each pool's with `kiln cluster add-pool`.",
        file.contacts
    ));
    folder.write(file)
}

/// Changes only that value, since the rest of the file may have the operator's comments.
fn set_contacts(folder: &ClusterFolder, name: &str, contacts: &[String]) -> Result<()> {
    #[derive(serde::Deserialize)]
    struct Config {
        contacts: Option<toml::Spanned<Vec<String>>>,
    }
    let path = folder.config(name);
    let Ok(mut text) = fs::read_to_string(&path) else { return Ok(()) };
    let list = toml::Value::from(contacts.to_vec());
    match toml::from_str::<Config>(&text)?.contacts {
        Some(old) => text.replace_range(old.span(), &list.to_string()),
        None => text = format!("contacts = {list}\n{}", text.trim_start_matches('\u{feff}')),
    }
    write_private(&path.canonicalize()?, &text)
}
