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
