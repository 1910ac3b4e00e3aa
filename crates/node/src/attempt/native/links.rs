//! The table of hard links between a command's mounts. A client lists them by the paths that it gave
//! the mounts, and the view needs them by where the image's symlinks have led those.

use std::{collections::HashMap, path::Path};

use kiln_format::hard_links::{TABLE, Table, add_file, entries, files_in, table_of_list};
use kiln_observation::{ObjectId, PAGE_LEN, Recorder};
use kiln_sandbox::Host;
use kiln_types::{Failure, FailureKind, Item, Object, ObjectKind};

use super::{AttemptHost, NoResult};

/// A table that must be rewritten is held in memory. This is about 50,000 names.
const MAX_TABLE_BYTES: usize = 32 << 20;
const ROW_BYTES: usize = 128;

/// Puts the right table among `mounts`. Each was at the same place in `given`. `list` has the links if
/// the client is of format 9.
pub(super) async fn mount_table(
    host: &AttemptHost,
    recorder: &mut Recorder,
    list: &[String],
    given: &[(String, ObjectId)],
    mounts: &mut Vec<(String, ObjectId)>,
) -> Result<(), NoResult> {
    let place = format!("/{TABLE}");
    let mounted = mounts.iter().find(|it| it.0 == place).filter(|_| given != *mounts);
    let mounted = mounted.and_then(|&(_, id)| Some((id, recorder.granted(id)?.clone())));
    let table = match mounted {
        _ if !list.is_empty() => table_of_list(list),
        Some((id, tree)) if tree.handle.kind == ObjectKind::Tree => {
            recorder.observe_whole(id);
            read(host, &tree).await?
        }
        _ => return Ok(()),
    };
    let table = host.make_tree(entries(moved(&table, given, mounts)?)).await?;
    mounts.retain(|it| it.0 != place);
    mounts.push((place, recorder.hold(table)));
    Ok(())
}

async fn read(host: &AttemptHost, tree: &Object) -> Result<Table, NoResult> {
    let (mut table, mut after, mut size_bytes) = (Table::new(), None::<String>, 0);
    loop {
        let page = host.list(tree, after.as_deref(), PAGE_LEN).await?;
        let Some(last) = page.last() else { return Ok(table) };
        after = Some(last.name.clone());
        for entry in page {
            let target = if let Item::Symlink(target) = entry.item { target } else { "".into() };
            count(&mut size_bytes, entry.name.len() + target.len())?;
            table.insert(entry.name, target);
        }
    }
}

fn moved(
    table: &Table,
    given: &[(String, ObjectId)],
    mounts: &[(String, ObjectId)],
) -> Result<Table, Failure> {
    let places = given.iter().zip(mounts).map(|(old, new)| (Path::new(&old.0), Path::new(&new.0)));
    let places: HashMap<_, _> = places.collect();
    let (mut moved, mut size_bytes) = (Table::new(), 0);
    for names in files_in(table) {
        let mut paths = Vec::new();
        for path in names.into_iter().map(|it| Path::new("/").join(it)) {
            let in_mount = |old| Some(places.get(old)?.join(path.strip_prefix(old).ok()?));
            let new = path.ancestors().find_map(in_mount).unwrap_or_else(|| path.clone());
            count(&mut size_bytes, new.as_os_str().len())?;
            paths.push(new.to_string_lossy().trim_matches('/').to_owned());
        }
        paths.sort_unstable();
        add_file(&mut moved, paths.iter().map(String::as_str));
    }
    Ok(moved)
}

fn count(size_bytes: &mut usize, text_bytes: usize) -> Result<(), Failure> {
    *size_bytes += ROW_BYTES + text_bytes;
    if *size_bytes <= MAX_TABLE_BYTES {
        return Ok(());
    }
    let message = "the mounts have too many hard links between them for one's path to lead through \
                   a symlink of the image; give the path that it leads to";
    Err(Failure::new(FailureKind::Misuse, message))
}
