//! A hostile folder may give one thing for a name when it is listed, and another when it is looked
//! up. A record must then not match an honest folder, since its guest saw a mixture of the two.

use kiln_types::{Handle, Item, JobId, Object, ObjectKind, TreeEntry};

use crate::{Questions, Recorder};

fn object(kind: ObjectKind) -> Object {
    Handle { kind, len_bytes: 1, hash: [0; 32] }.into()
}

fn file(executable: bool) -> Item {
    Item::File { object: object(ObjectKind::Blob), executable }
}

fn observes_whole(mut recorder: Recorder) -> bool {
    recorder.record().args.open().is_some_and(|args| args.children[0].asked.has(Questions::WHOLE))
}

/// What a lookup gives for a name that is listed as a plain file, and whether that is a lie.
fn lookups() -> [(Option<Item>, bool); 3] {
    [(Some(file(false)), false), (Some(file(true)), true), (None, true)]
}

fn list(recorder: &mut Recorder) {
    recorder.observe_page(0, "", vec![TreeEntry { name: "a".into(), item: file(false) }]);
}

#[test]
fn a_folder_whose_listing_contradicts_a_lookup_counts_whole() {
    for (item, is_lie) in lookups() {
        let mut recorder = Recorder::new(&[object(ObjectKind::Tree)], true);
        recorder.add_child(0, "a", item);
        list(&mut recorder);
        assert_eq!(observes_whole(recorder), is_lie);
    }
}

#[test]
fn a_folder_that_shows_a_child_something_else_than_its_parent_counts_whole() {
    for (item, is_lie) in lookups() {
        let [mut parent, mut child] =
            [(); 2].map(|()| Recorder::new(&[object(ObjectKind::Tree)], true));
        let (row, task) = (child.add_child(0, "a", item), JobId([0; 16]).root());
        child.observe_entry(row);
        list(&mut parent);
        parent.pass_to_child(task, &[0]);
        parent.child_succeeded(task, &Default::default());
        for (.., passed) in parent.take_passed() {
            parent.fold(passed, Some(&child.record()));
        }
        assert_eq!(observes_whole(parent), is_lie);
    }
}

#[test]
fn a_range_that_another_attempt_has_hashed_gives_the_record_that_hashing_it_again_would() {
    let record = |blob: u8, first_byte: u8, cuts: &[u64]| {
        let handle = Handle { kind: ObjectKind::Blob, len_bytes: 1 << 20, hash: [blob; 32] };
        let bytes =
            Vec::from_iter((0..1 << 20).map(|at| first_byte.wrapping_add((at / 999) as u8)));
        let mut recorder = Recorder::new(&[handle.into()], true);
        for cut in cuts.windows(2) {
            let piece = bytes[cut[0] as usize..cut[1] as usize].to_vec();
            recorder.observe_range(0, cut[0]..cut[1], &[piece.into()]);
        }
        recorder.record().fingerprint()
    };
    let (first, later) = ([0, 100_000, 300_000], [100_000, 300_000]);
    let whole_run = record(1, 0, &first);
    assert_eq!(record(1, 0, &first), whole_run);
    assert_eq!(record(1, 0, &[0, 100_000, 100_010, 200_000, 300_000]), whole_run);
    assert_eq!(record(1, 0, &later), record(2, 0, &later));
    assert_ne!(record(3, 1, &first), whole_run);
}
