//! Open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use std::fs::File;

use kiln_types::{Item, TreeEntry};

use super::Farm;

#[test]
#[should_panic = "it saw another mode"]
fn a_file_that_is_standard_input_has_its_own_mode() {
    let farm = Farm::start("--nodes 1");
    let input = File::open(farm.cluster.write("input", "text")).unwrap();
    let script = "cat; [ -x /dev/stdin ] || printf ' is plain'";
    let output = farm.shell(&[], script).stdin(input).output().unwrap();
    assert!(output.stdout.starts_with(b"text"), "{output:?}");
    assert_eq!(output.stdout, b"text is plain", "it saw another mode");
}

#[tokio::test]
#[should_panic = "whose name is Kiln's own"]
async fn what_an_earlier_release_stored_under_the_name_of_the_table_can_be_removed() {
    let farm = Farm::start("--nodes 1");
    let entry = TreeEntry { name: ".kiln-hard-links".into(), item: Item::Symlink("mine".into()) };
    let tree = farm.cluster.client().await.store().put_tree(vec![entry]).await.unwrap().object;
    farm.printed(&[&format!("--dir={}::/in", tree.handle)], "rm /in/.kiln-hard-links");
}
