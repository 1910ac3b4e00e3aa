//! An edit that a task would not have seen does not make it run again.

use super::{
    random::{Snapshot, Step},
    rig::{MemoryIndex, Run, interpret},
};
use crate::fake::{Farm, failure};

/// `files` is a list of `path=text`.
fn snapshot(blob: &str, files: &str) -> Snapshot {
    let files = files.split_whitespace().filter_map(|file| file.split_once('='));
    let empty = Snapshot { blob: blob.into(), ..Snapshot::default() };
    files.fold(empty, |snapshot, (path, text)| snapshot.with(path, text))
}

async fn remember(farm: &Farm, index: &mut MemoryIndex, steps: &[Step], snapshot: &Snapshot) {
    let Run { spec, observed, .. } = interpret(farm, steps, snapshot).await;
    let (record, selector) = observed.unwrap();
    index.add(&spec, &record, &selector);
}

async fn is_hit(farm: &Farm, index: &MemoryIndex, steps: &[Step], snapshot: &Snapshot) -> bool {
    index.find(farm, &interpret(farm, steps, snapshot).await.spec).await.is_some()
}

fn lookup(path: &str) -> Step {
    Step::Lookup(0, path.into())
}

#[tokio::test]
async fn only_an_edit_to_what_was_observed_is_a_miss() {
    let read = |start, end| vec![lookup("d/f"), Step::Read(0, start, end)];
    let child = |steps, is_cached| vec![Step::Child { steps, args: vec![0], is_cached }];
    // Each has a program, an edit of `d/f=abcd` that is a hit, and one that is a miss.
    let cases = [
        (read(0, 9), "d/f=abcd d/g=x", "d/f=abcde"),
        (read(1, 3), "d/f=xbcxx", "d/f=abxd"),
        (vec![lookup("d/f"), Step::Length(0)], "d/f=wxyz", "d/f=abc"),
        (vec![lookup("d/f"), Step::IsEmpty(0)], "d/f=x", "d/f="),
        (vec![lookup("d/f")], "d/f=", "d/f/g="),
        (vec![lookup("e/f")], "e/g=x", "e/f=x"),
        (vec![lookup("d"), Step::List(0)], "d/f=longer e=x", "d/f=abcd d/g=x"),
        (vec![lookup("d"), Step::Return(0)], "d/f=abcd e=x", "d/f=abcx"),
        (child(read(1, 3), true), "d/f=xbcx", "d/f=axcd"),
        (child(child(read(1, 3), true), true), "d/f=xbcx", "d/f=axcd"),
        ([vec![lookup("d")], child(vec![], false)].concat(), "d/f=abcd e=x", "d/f=abcx"),
    ];
    let farm = Farm::new();
    for (steps, hit, miss) in cases {
        let mut index = MemoryIndex::default();
        remember(&farm, &mut index, &steps, &snapshot("", "d/f=abcd")).await;
        assert!(is_hit(&farm, &index, &steps, &snapshot("other", hit)).await, "{steps:?}");
        assert!(!is_hit(&farm, &index, &steps, &snapshot("", miss)).await, "{steps:?}");
    }
}

/// Using such an id without failing would tell the guest that the folder exists.
#[tokio::test]
async fn a_guest_is_not_granted_the_folders_along_a_path() {
    let steps = [lookup("d/missing"), Step::Guess(0)];
    let run = interpret(&Farm::new(), &steps, &snapshot("", "d/f=abcd")).await;
    assert!(failure(run.outcome).message.contains("does not hold"));
}

/// Each run reads a blob's first byte, and looks that up: one identity, with a shape for each byte.
#[tokio::test]
async fn an_identity_keeps_more_shapes_and_records_than_any_key_has_room_for() {
    let (farm, mut index) = (Farm::new(), MemoryIndex::default());
    let steps = [Step::Follow { blob: 0, tree: 0 }, Step::Read(0, 0, 9)];
    let names = (b'0'..=b'~').filter(|&byte| byte != b'=').map(char::from);
    let mut cases: Vec<_> = names.map(|name| (format!("{name}."), format!("{name}=x"))).collect();
    cases.extend((0..100).map(|commit| ("a.".into(), format!("a={commit}"))));
    for (blob, files) in &cases {
        remember(&farm, &mut index, &steps, &snapshot(blob, files)).await;
    }
    for (blob, files) in &cases {
        let edited = snapshot(blob, &format!("{files} unread=x"));
        assert!(is_hit(&farm, &index, &steps, &edited).await, "{files}");
    }
}
