//! Paths as text. A *place* is an absolute path with no `.`, `..` or symlink before its last name.

use std::{fs, iter, sync::LazyLock};

use ahash::AHashMap;

/// Linux follows this many symlinks in one path.
const MAX_LINKS: usize = 40;

/// The place of the user's home folder.
pub static HOME: LazyLock<Option<String>> =
    LazyLock::new(|| Some(std::env::home_dir()?.canonicalize().ok()?.to_str()?.into()));

pub fn join(folder: &str, path: &str) -> String {
    if path.starts_with('/') {
        path.into()
    } else {
        [folder.trim_end_matches('/'), "/", path].concat()
    }
}

/// The folder and the name of an absolute path. The root is its own folder.
pub fn split(path: &str) -> (&str, &str) {
    match path.rsplit_once('/') {
        Some(("", name)) => ("/", name),
        Some(parts) => parts,
        None => ("/", path),
    }
}

pub fn parent(path: &str) -> &str {
    split(path).0
}

/// The path itself, and each folder above it.
pub fn ancestors(path: &str) -> impl Iterator<Item = &str> {
    iter::successors(Some(path), |&it| (it != "/").then(|| parent(it)))
}

/// Whether `path` is `folder`, or is below it.
pub fn is_within(path: &str, folder: &str) -> bool {
    let rest = path.strip_prefix(folder.trim_end_matches('/'));
    rest.is_some_and(|it| it.is_empty() || it.starts_with('/'))
}

/// What follows the last dot of the last name.
pub fn ending(path: &str) -> &str {
    split(path).1.rsplit_once('.').map_or("", |it| it.1)
}

/// Whether `word` is in a list that has spaces between its words.
pub fn has(list: &str, word: &str) -> bool {
    // This is called for each path that each step has read, and bytes split faster than text.
    list.as_bytes().split(|&it| it == b' ').any(|it| it == word.as_bytes())
}

/// The names in a folder that are UTF-8. There are none if it cannot be read.
pub fn names_in(folder: &str) -> impl Iterator<Item = String> + use<> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|it| it.file_name().into_string().ok())
}

/// Where a path leads, and the places of the symlinks on the way.
#[derive(Clone, Debug, Default)]
pub struct Route {
    pub end: String,
    pub links: Vec<String>,
    /// The folders that it leaves by `..`.
    pub left: Vec<String>,
}

/// Follows paths from one folder. They need not exist. It remembers the way through folders, so what
/// it says may be out of date: that can cost a step its place on the farm, but not make it wrong.
pub struct Resolver {
    from: String,
    folders: AHashMap<String, Route>,
}

impl Resolver {
    pub fn new(from: &str) -> Self {
        Self { from: from.into(), folders: AHashMap::new() }
    }

    /// Forgets the ways that it has found.
    pub fn forget(&mut self) {
        self.folders.clear();
    }

    /// Follows every symlink but one at the last name.
    pub fn place(&mut self, path: &str) -> String {
        let whole = join(&self.from, path);
        match split(&whole) {
            (_, "" | "." | "..") => self.folder(&whole, MAX_LINKS).end,
            (folder, name) => join(&self.folder(folder, MAX_LINKS).end, name),
        }
    }

    /// Follows every symlink.
    pub fn route(&mut self, path: &str) -> Route {
        self.follow(&join(&self.from, path), MAX_LINKS)
    }

    fn folder(&mut self, path: &str, links_left: usize) -> Route {
        if let Some(route) = self.folders.get(path) {
            return route.clone();
        }
        let route = self.follow(path, links_left);
        self.folders.insert(path.into(), route.clone());
        route
    }

    fn follow(&mut self, path: &str, links_left: usize) -> Route {
        if path == "/" {
            return Route { end: path.into(), ..Route::default() };
        }
        let (folder, name) = split(path);
        let mut route = self.folder(folder, links_left);
        match name {
            "" | "." => {}
            ".." => {
                let above = parent(&route.end).into();
                route.left.push(std::mem::replace(&mut route.end, above));
            }
            _ => self.enter(&mut route, name, links_left),
        }
        route
    }

    fn enter(&mut self, route: &mut Route, name: &str, links_left: usize) {
        let place = join(&route.end, name);
        let target = fs::read_link(&place).ok().filter(|_| links_left > 0);
        let Some(target) = target.as_deref().and_then(|it| it.to_str()) else {
            return route.end = place;
        };
        let onward = self.follow(&join(&route.end, target), links_left - 1);
        route.links.extend(iter::once(place).chain(onward.links).take(MAX_LINKS));
        route.left.extend(onward.left.into_iter().take(MAX_LINKS));
        route.end = onward.end;
    }
}

/// Replaces the folder `from` where it begins a path, which may follow a flag such as `-I`.
pub fn replace(text: &str, from: &str, to: &str) -> String {
    let is_in_name = |it: char| it.is_alphanumeric() || "._-+".contains(it);
    let (mut replaced, mut copied) = (String::new(), 0);
    for (start, _) in text.match_indices(from) {
        let before = text[..start].rsplit(|it| !is_in_name(it) && it != '/').next().unwrap_or("");
        let begins_path = before.is_empty() || before.starts_with('-') && !before.contains('/');
        if begins_path && !text[start + from.len()..].starts_with(is_in_name) {
            replaced.extend([&text[copied..start], to]);
            copied = start + from.len();
        }
    }
    replaced + &text[copied..]
}

#[test]
fn a_mapping_changes_only_whole_folders_at_the_start_of_a_path() {
    let text = "cd /a/b && cc -I/a/b/inc '/a/b/x.c' /a/bc /z/a/b -I/z/a/b ../a/b -DX=/a/b";
    let mapped = "cd /s && cc -I/s/inc '/s/x.c' /a/bc /z/a/b -I/z/a/b ../a/b -DX=/s";
    assert_eq!(replace(text, "/a/b", "/s"), mapped);
}

#[test]
fn a_route_goes_up_from_where_a_symlink_leads_and_ends_even_in_a_loop() {
    let scratch = tempfile::tempdir().unwrap();
    let top = scratch.path().canonicalize().unwrap().display().to_string();
    let at = |path| join(&top, path);
    std::os::unix::fs::symlink("a/b", at("link")).unwrap();
    std::os::unix::fs::symlink("loop/../loop", at("loop")).unwrap();
    let mut resolver = Resolver::new(&top);
    let Route { end, links, left } = resolver.route("link/../c");
    assert_eq!((end, links, left), (at("a/c"), vec![at("link")], vec![at("a/b")]));
    assert_eq!([resolver.place("link"), resolver.place(".//link/c")], [at("link"), at("a/b/c")]);
    assert_eq!(resolver.route("loop").end, at("loop"));
}
