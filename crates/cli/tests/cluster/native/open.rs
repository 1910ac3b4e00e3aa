//! Open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use kiln_types::{Item, TreeEntry};
use rustix::fs::{XattrFlags, getxattr, setxattr};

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
#[should_panic = "the copy has no attribute"]
fn a_file_that_is_moved_keeps_its_extended_attributes() {
    let farm = Farm::start("--nodes 1");
    let original = farm.cluster.write("src/a", "text");
    setxattr(original, "user.tag", b"x", XattrFlags::empty()).unwrap();
    farm.printed(&["-o", &farm.cluster.path("")], "mv a b");
    getxattr(farm.cluster.path("src/b"), "user.tag", &mut [0u8; 1])
        .expect("the copy has no attribute");
}
