//! Fetches the objects and libraries that a command names, all at once.
//!
//! A linker opens its inputs one by one, and each was made on another node. So it would wait for a few
//! round trips for each of thousands. None of this is recorded as a read.

use std::path::{Component, Path, PathBuf};

use futures::{StreamExt, stream};
use kiln_command::{Invocation, MAX_LIST_BYTES, commands_in};
use kiln_types::{Item, Object};

use super::AttemptHost;

const ENDINGS: [&str; 6] = ["a", "lib", "o", "obj", "rlib", "so"];
/// A compile names one object, which is its output.
const LEAST_INPUTS: usize = 3;
const MAX_RESPONSE_FILES: usize = 4;
const LOOKUPS_AT_ONCE: usize = 64;

/// Hints at each input, in the command's order. Returns `None` if it does not look like a link.
pub(super) async fn fetch_inputs(host: &AttemptHost) -> Option<()> {
    let spec = host.attempt.spec();
    let invocation = Invocation::decode(&spec.args).ok()?;
    let files = Files { host, objects: &spec.args.objects, invocation: &invocation };
    let mut texts = invocation.args.clone();
    if let Some(more) = invocation.settings.more_args {
        texts.extend(
            files.text(files.objects.get(more as usize)?).await?.split('\0').map(Into::into),
        );
    }
    let mut words = Vec::from_iter(texts.iter().flat_map(|it| words_in(it)));
    let responses = words.iter().filter_map(|it| it.strip_prefix('@')).take(MAX_RESPONSE_FILES);
    for path in Vec::from_iter(responses.map(String::from)) {
        if let Some(file) = files.find(&path).await {
            words.extend(words_in(&files.text(&file).await?));
        }
    }
    words.retain(|it| is_input(it));
    (words.len() >= LEAST_INPUTS).then_some(())?;
    let finds = stream::iter(words).map(async |it| files.find(&it).await);
    let mut found = finds.buffered(LOOKUPS_AT_ONCE).boxed();
    while let Some(file) = found.next().await {
        file.inspect(|it| _ = host.ahead.hint(it, 0..it.handle.len_bytes));
    }
    Some(())
}

/// A command's files, as far as their paths lead through no symlink.
struct Files<'a> {
    host: &'a AttemptHost,
    objects: &'a [Object],
    invocation: &'a Invocation,
}

impl Files<'_> {
    async fn find(&self, path: &str) -> Option<Object> {
        let path = absolute(&self.invocation.settings.cwd, path);
        let mounts = self.invocation.mounts.iter();
        let below =
            mounts.filter_map(|(at, id)| Some((path.strip_prefix(at).ok()?.to_str()?, *id)));
        let (rest, id) = below.min_by_key(|it| it.0.len())?;
        match self.host.node.store.lookup(self.objects.get(id as usize)?, rest).await.ok()??.item {
            Item::File { object, .. } => Some(object),
            Item::Folder(_) | Item::Symlink(_) => None,
        }
    }

    async fn text(&self, blob: &Object) -> Option<String> {
        let range = 0..blob.handle.len_bytes.min(MAX_LIST_BYTES);
        Some(String::from_utf8_lossy(&self.host.node.store.read(blob, range).await.ok()?).into())
    }
}

fn words_in(text: &str) -> Vec<String> {
    commands_in(text).unwrap_or_default().concat()
}

/// A shared library may have a version after its ending.
fn is_input(word: &str) -> bool {
    let name = word.trim_end_matches(|it: char| it.is_ascii_digit() || it == '.');
    !word.starts_with('-') && name.rsplit_once('.').is_some_and(|it| ENDINGS.contains(&it.1))
}

fn absolute(folder: &str, path: &str) -> PathBuf {
    let mut place = PathBuf::new();
    for step in Path::new(folder).join(path).components() {
        if step == Component::ParentDir { _ = place.pop() } else { place.push(step) }
    }
    place
}

#[test]
fn a_links_inputs_are_found_among_its_words() {
    let words =
        words_in(": && cc -o out 'a b.o' ../x/./liby.so.1.2 -Wl,-soname,z.so /z.a c.c && :");
    let places = words.iter().filter(|it| is_input(it)).map(|it| absolute("/p/build", it));
    let expected = ["/p/build/a b.o", "/p/x/liby.so.1.2", "/z.a"].map(PathBuf::from);
    assert_eq!(Vec::from_iter(places), expected);
}
