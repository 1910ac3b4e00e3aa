//! `kiln cluster remove`: after the shards have forgotten nodes, the cluster's folder does too.

use std::fs;

use anyhow::Result;
use kiln_node::write_private;
use serde_json::json;

use super::folder::Folder;
use crate::{
    Context,
    operate::drain::{self, RemoveArgs},
    output::note,
};

pub async fn run(context: &Context, args: RemoveArgs) -> Result<()> {
    let replicas = drain::remove(context, &args).await?;
    let (folder, names) = (Folder::open(&context.cluster_dir()?)?, &args.nodes.names);
    let mut file = folder.read()?;
    let gone = Vec::from_iter(file.nodes.extract_if(.., |node| names.contains(&node.name)));
    let contact_count = file.contacts.len();
    file.contacts.retain(|contact| gone.iter().all(|node| node.address != *contact));
    if file.contacts.len() < contact_count {
        file.contacts.extend(replicas);
        file.contacts.sort();
        file.contacts.dedup();
        file.nodes.iter().try_for_each(|node| set_contacts(&folder, &node.name, &file.contacts))?;
        note(format!(
            "a contact has gone; copies of node.toml and cluster.json should now have contacts = {:?}",
            file.contacts
        ));
    }
    folder.write(&file)?;
    for node in &gone {
        let _ = fs::remove_dir_all(folder.config(&node.name).with_file_name(""));
    }
    context.print(json!({ "removed": names }), format!("removed {}", names.join(", ")))
}

fn set_contacts(folder: &Folder, name: &str, contacts: &[String]) -> Result<()> {
    let path = folder.config(name);
    let Ok(text) = fs::read_to_string(&path) else { return Ok(()) };
    let mut config: toml::Table = text.parse()?;
    config.insert("contacts".into(), contacts.to_vec().into());
    write_private(&path, &config.to_string())
}
