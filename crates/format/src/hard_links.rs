//! How a tree says that several of its names are one file.
//!
//! Each name is an ordinary entry, so a reader that knows nothing of this sees copies. A folder has a
//! [`TABLE`] if one file can be reached through two of its entries. The table lists all of that
//! file's names below the folder, by their paths from it. So a folder's handle depends only on what
//! is in it, and the outermost table that has a name has all the others too.
//!
//! A table is a tree of symlinks, so lookups in it are observed like any others. Each name has a
//! [`Row`] under its [`key`], and its path under [`path_key`]. Anyone can store any table, so a
//! reader joins only names whose bytes are equal. `journal/hard-links.md` has the other options.

use std::collections::{BTreeMap, BTreeSet};

use kiln_types::{Handle, Item, ObjectKind, TreeEntry};

use crate::node::MAX_SYMLINK_BYTES;

/// The name of a folder's table. A lookup finds it, but listings leave it out. Anything else
/// of this name is a user's own, and is listed.
pub const TABLE: &str = ".kiln-hard-links";
const PATH_ENDING: &str = ".path";

/// The names of a table's symlinks, with their targets.
pub type Table = BTreeMap<String, String>;

/// What a table says of one name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// The key of the file's first name, in byte order of path.
    pub first: String,
    /// How many names the file has.
    pub count: u32,
    /// The key of its next name.
    pub next: Option<String>,
}

impl Row {
    /// Reads the target of a row's symlink.
    pub fn parse(target: &str) -> Option<Self> {
        let mut words = target.split(' ');
        let count = words.next()?.parse().ok().filter(|&it| it > 1)?;
        let mut keys = words.map_while(|it| is_key(it).then(|| it.to_owned()));
        Some(Self { count, first: keys.next()?, next: keys.next() })
    }
}

/// The name of the row for a path from the table's folder.
pub fn key(path: &str) -> String {
    blake3::hash(path.as_bytes()).to_hex()[..32].into()
}

/// Fails if `object` is mounted where the table of the links between a command's mounts goes, and
/// cannot be one. The command would not see it.
pub fn check_mount(path: &str, object: Handle) -> Result<(), &'static str> {
    let is_its_place = path.split('/').filter(|it| !matches!(*it, "" | ".")).eq([TABLE]);
    match is_its_place && (object.kind != ObjectKind::Tree || object.len_bytes > 0) {
        true => Err("Kiln keeps this name for its table of hard links"),
        false => Ok(()),
    }
}

/// Whether a table can have this symlink. A folder that is named [`TABLE`] is a table if it has such
/// symlinks and nothing else. A row and its path need not both be there, since builds remove rows alone.
pub fn belongs_in_table(name: &str, target: &str) -> bool {
    if let Some(its_key) = name.strip_suffix(PATH_ENDING) {
        return its_key == key(target);
    }
    let [count, first, next] = Vec::from_iter(target.splitn(3, ' '))[..] else { return false };
    is_key(name)
        && count.parse::<u32>().is_ok()
        && is_key(first)
        && (next.is_empty() || is_key(next))
}

fn is_key(text: &str) -> bool {
    text.len() == 32 && text.bytes().all(|it| it.is_ascii_hexdigit())
}

/// The name of the symlink whose target is the path that has this key.
pub fn path_key(key: &str) -> String {
    format!("{key}{PATH_ENDING}")
}

/// Makes the tables for `files`, each of which has all the paths of one file. Returns them by the
/// paths of their folders, which are empty or end with a `/`.
pub fn tables(files: impl IntoIterator<Item = Vec<String>>) -> BTreeMap<String, Table> {
    let mut tables = BTreeMap::<String, Table>::new();
    for mut paths in files {
        paths.sort_unstable();
        for folder in BTreeSet::from_iter(paths.windows(2).map(|it| shared_folder(&it[0], &it[1])))
        {
            let from_folder = &paths[paths.partition_point(|it| **it < *folder)..];
            let inside = from_folder.iter().map_while(|it| it.strip_prefix(folder));
            add_file(tables.entry(folder.into()).or_default(), inside);
        }
    }
    tables
}

fn shared_folder<'a>(one: &'a str, other: &str) -> &'a str {
    let shared_bytes = one.bytes().zip(other.bytes()).take_while(|(a, b)| a == b).count();
    let slash = one.as_bytes()[..shared_bytes].iter().rposition(|&it| it == b'/');
    &one[..slash.map_or(0, |at| at + 1)]
}

/// Adds the rows of one file, given its paths in byte order.
pub fn add_file<'a>(table: &mut Table, paths: impl Iterator<Item = &'a str>) {
    let names = paths.filter(|it| it.len() <= MAX_SYMLINK_BYTES).map(|it| (key(it), it));
    let names = Vec::from_iter(names);
    for (index, (key, path)) in names.iter().enumerate() {
        let next = names.get(index + 1).map_or("", |it| &it.0);
        table.insert(key.clone(), format!("{} {} {next}", names.len(), names[0].0));
        table.insert(path_key(key), (*path).into());
    }
}

/// Makes a table of the list that a client of format 9 sends, in which an empty string ends each file.
pub fn table_of_list(list: &[String]) -> Table {
    let mut table = Table::new();
    for paths in list.split(String::is_empty) {
        add_file(&mut table, paths.iter().map(String::as_str));
    }
    table
}

/// The entries of a table's tree.
pub fn entries(table: Table) -> Vec<TreeEntry> {
    table.into_iter().map(|(name, to)| TreeEntry { name, item: Item::Symlink(to) }).collect()
}

/// The paths of each file in a table.
pub fn files_in(table: &Table) -> impl Iterator<Item = Vec<&str>> {
    let mut files = BTreeMap::<_, Vec<_>>::new();
    for (key, target) in table {
        if let Some((row, path)) = Row::parse(target).zip(table.get(&path_key(key))) {
            files.entry(row.first).or_default().push(path.as_str());
        }
    }
    files.into_values()
}

#[test]
fn a_folder_has_the_same_table_wherever_it_is() {
    let of = |paths: &[&str]| tables([Vec::from_iter(paths.iter().map(|&it| it.into()))]);
    let whole = of(&["d/e/b", "d-é", "d/e/a", "d/e/f/c", "d-è"]);
    assert_eq!(Vec::from_iter(whole.keys()), ["", "d/e/"]);
    assert_eq!(whole["d/e/"], of(&["a", "b", "f/c"])[""]);
    assert_eq!(Vec::from_iter(files_in(&whole[""]).map(|it| it.len())), [5]);
    let row = Row { first: key("a"), count: 3, next: Some(key("f/c")) };
    assert_eq!(Row::parse(&whole["d/e/"][&key("b")]), Some(row));
    assert!(of(&["only"]).is_empty());
}
