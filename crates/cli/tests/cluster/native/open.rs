//! Open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use kiln_types::{Item, TreeEntry};

use super::Farm;

#[tokio::test]
#[should_panic = "whose name is Kiln's own"]
async fn what_an_earlier_release_stored_under_the_name_of_the_table_can_be_removed() {
    let farm = Farm::start("--nodes 1");
    let entry = TreeEntry { name: ".kiln-hard-links".into(), item: Item::Symlink("mine".into()) };
    let tree = farm.cluster.client().await.store().put_tree(vec![entry]).await.unwrap().object;
    farm.printed(&[&format!("--dir={}::/in", tree.handle)], "rm /in/.kiln-hard-links");
}

#[test]
#[should_panic = "the write is lost"]
fn a_write_reaches_a_name_outside_though_its_own_is_removed() {
    let farm = Farm::start("--nodes 1");
    let other = farm.cluster.write("other", "old");
    std::fs::hard_link(&other, farm.cluster.path("src/a")).unwrap();
    let is_refused = !farm.sh(&["-o", &farm.cluster.path("")], "printf new >a; rm a").finish().0;
    assert!(is_refused || std::fs::read(other).unwrap() == b"new", "the write is lost");
}
