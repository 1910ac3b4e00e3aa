//! Paths as text. A *place* is an absolute path with no `.`, `..` or symlink before its last name.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, iter,
    path::PathBuf,
};

use ahash::AHashMap;
use kiln_format::times::PathKey;

/// Linux follows this many symlinks in one path.
const MAX_LINKS: usize = 40;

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

/// Whether one of `paths` is `folder`, or is below it.
pub fn has_any_within(paths: &BTreeSet<String>, folder: &str) -> bool {
    let first_below = || paths.range(join(folder, "")..).next();
    paths.contains(folder) || first_below().is_some_and(|it| is_within(it, folder))
}

/// The keys of `map` that are below `folder`.
pub fn keys_below<'a, T>(
    map: &'a BTreeMap<String, T>,
    folder: &'a str,
) -> impl Iterator<Item = &'a String> {
    map.range(join(folder, "")..).map(|it| it.0).take_while(move |it| is_within(it, folder))
}

/// The way from the place `folder` to `place`.
pub fn relative(place: &str, folder: &str) -> PathBuf {
    let mut above = ancestors(folder).enumerate();
    let (count, shared) = above.find(|it| is_within(place, it.1)).unwrap_or((0, "/"));
    let down = place[shared.len()..].split('/').filter(|it| !it.is_empty());
    iter::repeat_n("..", count).chain(down).collect()
}

/// The parts of a command or a message that could be paths.
pub fn words(text: &str) -> impl Iterator<Item = &str> {
    let ends_word = |it: char| it <= ' ' || "\"'`‘’=,:;()<>|&@".contains(it);
    let quoted = ['"', '\''].into_iter().flat_map(|quote| text.split(quote).skip(1).step_by(2));
    text.split(ends_word).filter(|it| !it.is_empty()).chain(quoted)
}

/// Where a path leads, and the places of the symlinks on the way.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    pub end: String,
    pub links: Vec<String>,
}

/// Follows paths from one folder, and remembers the way. They need not exist.
pub struct Resolver {
    from: String,
    known: AHashMap<String, Route>,
}

impl Resolver {
    pub fn new(from: &str) -> Self {
        Self { from: from.into(), known: AHashMap::new() }
    }

    /// Follows every symlink but one at the last name.
    pub fn place(&mut self, path: &str) -> String {
        let whole = join(&self.from, path);
        match split(&whole) {
            (_, "" | "." | "..") => self.follow(&whole, MAX_LINKS).end,
            (folder, name) => join(&self.follow(folder, MAX_LINKS).end, name),
        }
    }

    pub fn route(&mut self, path: &str) -> Route {
        self.follow(&join(&self.from, path), MAX_LINKS)
    }

    fn follow(&mut self, path: &str, links_left: usize) -> Route {
        let known = ancestors(path).find_map(|it| Some((it.len(), self.known.get(it)?.clone())));
        let (mut len, mut route) = known.unwrap_or((0, Route { end: "/".into(), links: vec![] }));
        for name in path[len..].split('/').skip(1) {
            len += 1 + name.len();
            match name {
                "" | "." => continue,
                ".." => route.end = parent(&route.end).into(),
                _ => self.enter(&mut route, name, links_left),
            }
            self.known.insert(path[..len].into(), route.clone());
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
        route.end = onward.end;
    }
}

/// Shows steps a folder at another path, so that checkouts in different places share results.
#[derive(Clone, Debug, Default)]
pub struct Mapping(pub Option<(String, String)>);

impl Mapping {
    /// `text` as steps see it.
    pub fn outward(&self, text: &str) -> String {
        self.0.as_ref().map_or_else(|| text.into(), |(here, there)| replace(text, here, there))
    }

    /// What stands for a place in the tables of times and of modes.
    pub fn key(&self, place: &str) -> PathKey {
        self.outward(place)[1..].split('/').fold(PathKey::root(), PathKey::child)
    }

    /// What a step's `text` means on this machine.
    pub fn inward(&self, text: &str) -> String {
        self.0.as_ref().map_or_else(|| text.into(), |(here, there)| replace(text, there, here))
    }
}

/// Replaces the folder `from` where it begins a path, which may follow a flag such as `-I`.
fn replace(text: &str, from: &str, to: &str) -> String {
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
    assert_eq!(resolver.route("link/../c"), Route { end: at("a/c"), links: vec![at("link")] });
    assert_eq!([resolver.place("link"), resolver.place(".//link/c")], [at("link"), at("a/b/c")]);
    assert_eq!(resolver.route("loop").end, at("loop"));
}
