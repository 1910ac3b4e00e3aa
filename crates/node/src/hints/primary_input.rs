//! Guesses the primary input of a task that has no counterpart: the input that its siblings do not
//! share. Its location says where to run the task, and its size is the only estimate of the task's
//! duration that a first build has.
//!
//! A compiler is given a whole tree, and the path of its source file among its arguments. So the
//! strings that a child has, and its previous sibling lacks, are tried as paths in its trees.

use std::{collections::HashSet, ops::Range};

use kiln_store::Store;
use kiln_types::{Item, Object, ObjectKind, Spec, TreeEntry};
use rmpv::{ValueRef, decode::read_value_ref_with_max_depth};
use tokio::{
    task::consume_budget,
    time::{Instant, timeout_at},
};

use crate::inputs::Inputs;

/// One child's last few new strings are tried, in its first few trees.
const MAX_PATHS: usize = 4;
const MAX_TREES: usize = 4;
/// A path may begin with this many folders that only say where its tree is mounted.
const MAX_MOUNT_DEPTH: usize = 2;
const MAX_PATH_BYTES: usize = 512;
const MAX_VALUE_DEPTH: usize = 32;

/// The largest file that the task names, unless it says what it will read. `sibling` is the value of
/// the arguments of the child before it.
pub(super) async fn named_file(
    store: &Store,
    spec: &Spec,
    sibling: Option<&[u8]>,
    deadline: Instant,
) -> Option<Inputs> {
    if !spec.reads.is_empty() {
        return None;
    }
    let file = timeout_at(deadline, largest_named_file(store, spec, sibling)).await.ok()??;
    // An empty file still counts as the primary input, with the smallest possible size.
    let range = 0..file.handle.len_bytes.max(1);
    Some(vec![(file, range)])
}

/// The longest range that the task is likely to read, or else its largest object.
pub(super) fn largest_input_bytes(spec: &Spec, likely_inputs: Option<&Inputs>) -> u64 {
    let len_bytes = |range: &Range<u64>| range.end.saturating_sub(range.start);
    let largest_bytes = match likely_inputs {
        Some(inputs) => inputs.iter().map(|(_, range)| len_bytes(range)).max(),
        None if spec.reads.is_empty() => {
            spec.args.objects.iter().map(|it| it.handle.len_bytes).max()
        }
        None => spec.reads.iter().map(|read| len_bytes(&read.range)).max(),
    };
    largest_bytes.unwrap_or(0)
}

/// The sizes of the largest inputs of one parent's new children so far.
#[derive(Default)]
pub(super) struct SiblingSizes {
    count: u32,
    log_sum: f64,
}

impl SiblingSizes {
    /// Adds a child's size, and returns it, or the geometric mean of them all if that is more.
    ///
    /// Siblings tend to do one kind of work, and a small input of a slow kind may take as long as a
    /// large one. By its own size alone it would start last, and hold up the job (`journal/siblings.md`).
    pub(super) fn raise_to_usual(&mut self, size_bytes: u64) -> u64 {
        if size_bytes == 0 {
            return 0;
        }
        let log = (size_bytes as f64).log2();
        (self.count, self.log_sum) = (self.count + 1, self.log_sum + log);
        size_bytes.max((self.log_sum / f64::from(self.count)).exp2() as u64)
    }
}

async fn largest_named_file(store: &Store, spec: &Spec, sibling: Option<&[u8]>) -> Option<Object> {
    let trees = spec.args.objects.iter().filter(|it| it.handle.kind == ObjectKind::Tree);
    let trees = Vec::from_iter(trees.take(MAX_TREES));
    trees.first()?;
    let mut files = Vec::new();
    for path in own_paths(&spec.args.value, sibling.unwrap_or_default()) {
        for &tree in &trees {
            // Without this, lookups that need no fetch would never yield, or see the deadline.
            consume_budget().await;
            if let Ok(Some(TreeEntry { item: Item::File { object, .. }, .. })) =
                store.lookup(tree, path).await
            {
                files.push(object);
            }
        }
    }
    files.into_iter().max_by_key(|file| file.handle.len_bytes)
}

/// The candidate paths within a tree, made from the strings that `value` has and `sibling` lacks.
fn own_paths<'a>(value: &'a [u8], sibling: &[u8]) -> Vec<&'a str> {
    let shared = HashSet::<&str>::from_iter(file_names(sibling));
    let own = file_names(value).into_iter().rev().filter(|name| !shared.contains(name));
    let paths = own.take(MAX_PATHS).flat_map(|name| {
        let unmounted = |path: &&'a str| Some(path.split_once('/')?.1);
        std::iter::successors(Some(name.trim_start_matches('/')), unmounted)
            .take(MAX_MOUNT_DEPTH + 1)
    });
    paths.collect()
}

/// The strings in a value that look like files' names, as `a.c` and the end of `--in=src/a` do.
fn file_names(mut value: &[u8]) -> Vec<&str> {
    let value = read_value_ref_with_max_depth(&mut value, MAX_VALUE_DEPTH);
    let (mut unread, mut names) = (Vec::from_iter(value), Vec::new());
    while let Some(value) = unread.pop() {
        match value {
            ValueRef::Array(items) => unread.extend(items.into_iter().rev()),
            ValueRef::Map(fields) => unread.extend(fields.into_iter().rev().map(|(_, it)| it)),
            ValueRef::String(text) => names.extend(text.into_str().and_then(file_name)),
            _ => {}
        }
    }
    names
}

fn file_name(text: &str) -> Option<&str> {
    let name = text.rsplit('=').next()?;
    (name.len() <= MAX_PATH_BYTES && name.contains(['.', '/'])).then_some(name)
}

#[test]
fn a_small_input_among_large_ones_goes_before_a_larger_one_among_small_ones() {
    let last_of = |sizes: [u64; 4]| {
        let mut siblings = SiblingSizes::default();
        sizes.map(|size_bytes| siblings.raise_to_usual(size_bytes))[3]
    };
    assert!(last_of([9_000, 9_000, 9_000, 1_000]) > last_of([500, 500, 500, 2_000]));
    assert!(last_of([500, 500, 500, 2_000]) > last_of([500, 500, 500, 1_000]));
    assert_eq!(last_of([500, 500, 500, 0]), 0, "a task with no input goes first");
}

#[test]
fn a_command_is_sized_by_the_paths_that_its_sibling_lacks() {
    let command = |file: &str| {
        let args = ["clang", "-I/src/include", "-O2", file].map(rmpv::Value::from);
        let mut value = Vec::new();
        rmpv::encode::write_value(&mut value, &vec![rmpv::Value::from(args.to_vec())].into())
            .unwrap();
        value
    };
    let [first, second] = ["/src/a.c", "--in=/top/src/lib/b.c"].map(command);
    assert_eq!(own_paths(&second, &first), ["top/src/lib/b.c", "src/lib/b.c", "lib/b.c"]);
    assert_eq!(own_paths(&[0xdd, 0xff, 0xff, 0xff, 0xff], &first), [""; 0]);
}
