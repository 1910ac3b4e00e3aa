//! What one client or guest must not be able to do to the data of others, or to a node.

use kiln_catalog::Command;
use kiln_store::{Shards, StoreError};

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn no_client_can_have_a_pack_copied_to_every_node() {
    let rig = Rig::new(6, QUICK);
    let pack = pack_of(&rig.client().put_bytes(data(1, 9000)).await.unwrap().object);
    let raise = Command::Raise { packs: vec![pack], copies: u8::MAX };
    rig.ledger.write(pack.shard(3), raise).await.unwrap();
    rig.settle().await;
    assert_eq!(rig.holders().len(), 3);
}

/// Two uploads of the same bytes can do this to each other by chance.
#[tokio::test(flavor = "multi_thread")]
async fn a_pinned_object_outlives_whatever_a_client_says_of_its_copies() {
    let rig = Rig::new(3, COLLECTING);
    let object = rig.client().put_bytes(data(1, MIB)).await.unwrap().object;
    let (handle, pack) = (object.handle, pack_of(&object));
    rig.ledger.write(pack.shard(3), Command::Supersede { handle, pack }).await.unwrap();
    await_collections(&rig).await;
    assert_eq!(rig.client().read(&handle.into(), 0..9).await, Ok(data(1, 9)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pinned_object_outlives_a_false_copy_that_claims_to_supersede_it() {
    let rig = Rig::new(3, COLLECTING);
    let client = rig.client();
    let object = client.put_bytes(data(1, MIB)).await.unwrap().object;
    let (handle, pack) = (object.handle, pack_of(&object));
    client.pin(handle, None).await.unwrap();
    let other = pack_of(&client.put_bytes(data(2, 9000)).await.unwrap().object);
    rig.ledger.write(other.shard(3), Command::Name(vec![(handle, other)])).await.unwrap();
    rig.ledger.write(pack.shard(3), Command::Supersede { handle, pack }).await.unwrap();
    await_collections(&rig).await;
    assert_eq!(rig.client().read(&handle.into(), 0..9).await, Ok(data(1, 9)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_that_ignores_a_full_cluster_piles_nothing_up_in_memory() {
    let rig = Rig::with(vec![0, 1], QUICK, MIB as u64);
    let scratch = rig.store(0).scratch();
    let try_to_write = async |seed| {
        let mut writer = scratch.writer();
        writer.write(&data(seed, MIB / 4)).await?;
        writer.finish().await
    };
    for seed in 0..400 {
        assert!(matches!(try_to_write(seed).await, Err(StoreError::Full)) || seed < 100);
    }
    // Each pack that was refused stays in memory, and was offered to the other node twice.
    assert!(rig.store(0).stats().sent_bytes < 2 * 16 * MIB as u64, "{:?}", rig.store(0).stats());
}

#[tokio::test(flavor = "multi_thread")]
async fn get_does_not_replace_a_device_or_a_socket() {
    let (rig, dir) = (Rig::new(1, QUICK), tempfile::tempdir().unwrap());
    let (client, path) = (rig.client(), dir.path().join("socket"));
    let _socket = std::os::unix::net::UnixListener::bind(&path).unwrap();
    let object = client.put_bytes(data(1, 9)).await.unwrap().object;
    assert!(client.get(&object, &path, |_| {}).await.is_err() && !path.is_file());
}
