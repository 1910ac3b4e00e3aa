//! Open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use std::{
    fs::File,
    time::{Duration, UNIX_EPOCH},
};

use kiln_types::{Item, TreeEntry};

use super::Farm;

#[test]
#[should_panic = "it saw other times"]
fn a_script_that_reads_both_the_files_that_it_compares_sees_which_is_newer() {
    let farm = Farm::start("--nodes 1");
    let [a, b] = ["a", "b"].map(|it| farm.cluster.write(&format!("src/{it}"), it));
    farm.cluster.write("src/pick", "cat a b >/dev/null; [ a -nt b ] && printf a || printf b");
    let newer = [(b, 2), (a, 1)].map(|(older, seconds)| {
        File::open(older).unwrap().set_modified(UNIX_EPOCH + Duration::from_secs(seconds)).unwrap();
        farm.printed(&[], ". ./pick")
    });
    assert_eq!(newer, ["a", "b"], "it saw other times");
}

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
