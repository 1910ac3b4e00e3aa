//! What is left after a loss that an operator has accepted must be whole, and stay so.

use kiln_catalog::{Catalog, Command};
use kiln_store::{Durability, StoreClient, TreeEntry};
use kiln_types::{Handle, Item, Object, PackId};

use crate::rig::*;

/// Makes a job's output on `root_node`: a tree whose one file was written on `file_node`, and has no
/// name of its own. Returns the tree and the file's pack.
async fn output(rig: &Rig, root_node: usize, file_node: usize) -> (Object, PackId) {
    let beside = |index: usize| rig.set_partners(vec![rig.info(index ^ 1)]);
    beside(file_node);
    let file = rig.result(file_node, &data(1, 200_000)).await;
    rig.await_report(file_node, pack_of(&file)).await;
    beside(root_node);
    let scratch = rig.store(root_node).scratch();
    let entry = TreeEntry { name: "a".into(), item: file.clone().into() };
    let tree = [scratch.make_tree(vec![entry]).await.unwrap()];
    let tree = scratch.persist(&tree, Durability::Output).await.unwrap().0.remove(0);
    rig.ledger.unname(pack_of(&file));
    (tree, pack_of(&file))
}

async fn is_readable(client: &StoreClient, tree: Handle) -> bool {
    let found = client.lookup(&tree.into(), "a").await;
    let Ok(Some(TreeEntry { item: Item::File { object, .. }, .. })) = found else { return false };
    client.read(&object, 0..object.handle.len_bytes).await.is_ok()
}

/// Makes a pack's shard forget everything, as a forced recovery from a replica that is far behind does.
fn force_shard_of(rig: &Rig, pack: PackId) {
    let (shard, mut generations) = (usize::from(pack.shard(3).0), rig.ledger.generations.lock());
    *rig.ledger.catalogs[shard].lock() = Catalog::default();
    generations[shard] += 1;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_copy_of_a_tree_is_read_and_pinned_in_place_of_one_that_has_lost_a_file() {
    let rig = Rig::new(6, kiln_store::Tuning { patience_ms: 20_000, ..QUICK });
    let (whole, _) = output(&rig, 0, 0).await;
    // Shards answer in any order, and each lists first what it has held last.
    rig.ledger.advance(1);
    for root_node in [0, 2, 3] {
        let (_, file) = output(&rig, root_node, 4).await;
        rig.settle().await;
        let collect = Command::Collect { packs: vec![file], since_ms: u64::MAX };
        rig.ledger.catalogs[usize::from(file.shard(3).0)].lock().apply(collect);
    }
    for found in
        [rig.client().resolve(whole.handle).await, rig.store(5).resolve(whole.handle).await]
    {
        assert_eq!(pack_of(&found.unwrap().unwrap()), pack_of(&whole));
    }
    assert!(is_readable(&rig.client(), whole.handle).await);
    assert!(rig.client().pin(whole.handle, None).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pin_of_a_tree_that_has_lost_a_file_fails_long_before_its_timeout() {
    let rig = Rig::new(6, kiln_store::Tuning { patience_ms: 3_600_000, ..QUICK });
    let (tree, file) = output(&rig, 0, 4).await;
    rig.settle().await;
    let collect = Command::Collect { packs: vec![file], since_ms: u64::MAX };
    rig.ledger.catalogs[usize::from(file.shard(3).0)].lock().apply(collect);
    let is_refused = async || rig.client().pin(tree.handle, None).await == Ok(false);
    eventually("the pin fails", is_refused).await;
}

/// A pinned tree whose root's pack is in another shard than both its pin and its file's pack.
async fn pinned_across_shards() -> (Rig, Object) {
    loop {
        let rig = Rig::new(8, COLLECTING);
        // Until the pin is made, nothing else would keep the packs.
        let delay = rig.ledger.delay(&["Advance"]);
        let (tree, file) = output(&rig, 2, 4).await;
        let shard = pack_of(&tree).shard(3);
        if shard != file.shard(3) && shard != kiln_types::ShardId::of(&tree.handle.hash, 3) {
            assert!(rig.client().pin(tree.handle, None).await.unwrap());
            rig.settle().await;
            delay.outcome.send_replace(Some(Ok(())));
            return (rig, tree);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pin_outlives_the_forcing_of_its_packs_shard_even_while_the_holders_are_down() {
    let (mut rig, tree) = pinned_across_shards().await;
    force_shard_of(&rig, pack_of(&tree));
    eventually("it is found again", async || is_readable(&rig.client(), tree.handle).await).await;

    rig.settle().await;
    let listed = rig.listed(pack_of(&tree));
    let holders = Vec::from_iter((0..8).filter(|&it| listed.contains(&rig.info(it).node.into())));
    holders.iter().for_each(|&index| rig.stop(index));
    force_shard_of(&rig, pack_of(&tree));
    let rounds = rig.ledger.delay(&["Announce", "Advance"]);
    rounds.outcome.send_replace(Some(Ok(())));
    let have_passed = async || rounds.caught.load(std::sync::atomic::Ordering::Relaxed) > 4 * 3;
    eventually("the collector has had four rounds", have_passed).await;
    let abandoned = rig.client().abandoned_packs().await.unwrap();
    assert!(rig.client().is_harmed(&tree, &abandoned).await.unwrap());

    holders.iter().for_each(|&index| rig.start(index));
    eventually("it is found again", async || is_readable(&rig.client(), tree.handle).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pin_does_not_count_on_a_holder_that_has_been_wiped() {
    let mut rig = Rig::new(3, kiln_store::Tuning { repair_delay_ms: 3_600_000, ..QUICK });
    let result = rig.result(1, &data(1, 50_000)).await;
    for index in rig.holders() {
        let is_listed = async || {
            rig.store(index).flush_reports().await;
            rig.listed(pack_of(&result)).contains(&rig.info(index).node.into())
        };
        eventually("the copy is reported", is_listed).await;
    }
    rig.wipe(1);
    assert!(rig.client().pin(result.handle, None).await.unwrap());
    assert!(rig.holders().len() >= 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_lost_is_told_from_what_was_collected() {
    let mut rig = Rig::new(2, QUICK);
    let result = rig.result(0, &data(1, 50_000)).await;
    rig.settle().await;
    assert!(!rig.store(0).is_lost("ada", &result).await);
    rig.stop(1);
    (0..2).for_each(|index| rig.wipe(index));
    assert!(rig.store(0).is_lost("ada", &result).await);
    let collect = Command::Collect { packs: vec![pack_of(&result)], since_ms: u64::MAX };
    rig.ledger.catalogs.iter().for_each(|it| _ = it.lock().apply(collect.clone()));
    assert!(!rig.store(0).is_lost("ada", &result).await);
}
