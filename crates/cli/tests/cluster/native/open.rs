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
