//! Lists of the files that have several names. A tree holds those as copies, so such a list goes
//! beside a command's mounts, and beside its files.

/// The paths of one file, from the command's root and without the first `/`.
pub type LinkedPaths = Vec<String>;

/// Makes a blob in which a NUL follows each path, and another follows each file's last.
pub fn encode_hard_links(files: &[LinkedPaths]) -> String {
    let strings = files.iter().flat_map(|paths| paths.iter().map(String::as_str).chain([""]));
    strings.flat_map(|it| [it, "\0"]).collect()
}

/// The files in the strings of such a blob.
pub fn hard_links_in(strings: &[String]) -> Vec<LinkedPaths> {
    strings.split(String::is_empty).filter(|paths| paths.len() > 1).map(Vec::from).collect()
}
