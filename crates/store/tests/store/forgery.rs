//! A custom client with a user's credential, which lies about packs, links and names.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use kiln_catalog::{Answer, Command, Query};
use kiln_format::{
    BlobBuilder, Chunk, Chunker, Link, Pack, PackManifest, Packer, TreeBuilder, UploadKey,
};
use kiln_net::{Access, Call, Lane};
use kiln_store::{Durability, Shards, Tuning};
use kiln_types::{Handle, Home, NodeRef, Object, PackId};
use serde::{Deserialize, Serialize};

use crate::rig::*;

#[derive(Serialize, Deserialize)]
struct WritePack(Pack, Option<[u8; 32]>);

#[derive(Debug, Serialize, Deserialize)]
enum WritePackError {
    Full,
    Busy,
    Failed(String),
}

impl Call for WritePack {
    const METHOD: &'static str = "store.keep";
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Anyone;
    type Reply = Result<NodeRef, WritePackError>;
}

#[derive(Serialize, Deserialize)]
struct CommitUpload(Handle, PackId, Option<(u64, u64)>, (String, bool));

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum VerifyError {
    FalseLink(PackId),
    Missing(PackId),
    TooLarge,
    Unavailable(String),
}

impl Call for CommitUpload {
    const METHOD: &'static str = "store.commit";
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Anyone;
    type Reply = Result<(), VerifyError>;
}

/// The packer of one upload.
fn packer(series: u8) -> Packer {
    Packer::for_upload(UploadKey([series; 32]), 2)
}

/// A packer that chooses its ids, as only a node may.
fn node_packer(series: u8) -> Packer {
    Packer::new(PackId([series; 16]), 2)
}

/// The blob's handle, and its packs with the root's last.
fn pack_blob(mut packer: Packer, bytes: &[u8]) -> (Handle, Vec<Pack>) {
    let (mut chunker, mut blob) = (Chunker::default(), BlobBuilder::default());
    for chunk in chunker.push(bytes).into_iter().chain(chunker.finish()) {
        blob.push(&mut packer, &Chunk::new(chunk)).unwrap();
    }
    let handle = blob.finish(&mut packer).unwrap().handle();
    packer.flush();
    (handle, packer.take_sealed())
}

/// A sound pack of other bytes.
fn impostor(id: PackId) -> Pack {
    let mut pack = pack_blob(packer(1), b"other").1.remove(0);
    pack.manifest.id = id;
    pack
}

/// The true nodes of a blob, but with links that say that its last chunks are in `elsewhere`.
fn forge(series: u8, bytes: &Bytes, elsewhere: PackId) -> (Handle, Vec<Pack>) {
    let (mut packer, honest) = (packer(series), pack_blob(packer(99), bytes).1);
    packer.reuse(
        &PackManifest { id: elsewhere, ..honest[honest.len() - 2].manifest.clone() }.fingerprints(),
    );
    pack_blob(packer, bytes)
}

async fn offer(rig: &Rig, index: usize, pack: &Pack) -> Result<NodeRef, WritePackError> {
    let key = (1..=3).map(|series| UploadKey([series; 32])).find(|key| key.owns(pack));
    let request = WritePack(pack.clone(), Some(key.map_or([1; 32], |key| key.0)));
    rig.user_network().call(rig.endpoints[index].address(), &request).await.unwrap()
}

/// Stores a pack on a node in the name of a node, which may use any id.
async fn plant(rig: &Rig, index: usize, pack: &Pack) {
    let (node, request) = (&rig.endpoints[index], WritePack(pack.clone(), None));
    node.network().call(node.address(), &request).await.unwrap().unwrap();
    rig.await_report(index, pack.manifest.id).await;
}

/// Stores packs on the first two nodes, and returns the id of the last.
async fn store(rig: &Rig, packs: &[Pack]) -> PackId {
    for (pack, index) in packs.iter().flat_map(|pack| [(pack, 0), (pack, 1)]) {
        offer(rig, index, pack).await.unwrap();
        rig.await_report(index, pack.manifest.id).await;
    }
    packs.last().unwrap().manifest.id
}

async fn commit(rig: &Rig, handle: Handle, pack: PackId) -> Result<(), VerifyError> {
    rig.user_network()
        .call(rig.endpoints[2].address(), &CommitUpload(handle, pack, None, Default::default()))
        .await
        .unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn other_bytes_under_a_pack_s_id_get_no_receipt_and_replace_nothing() {
    let rig = Rig::new(1, QUICK);
    let object = rig.result(0, &data(1, MIB)).await;
    let (network, keep) = (rig.endpoints[0].network(), WritePack(impostor(pack_of(&object)), None));
    let offer = async || network.call(rig.endpoints[0].address(), &keep).await.unwrap();
    let over_sound = offer().await;

    rig.damage(0, "packs-v1", |file, len_bytes| flip(file, len_bytes / 2));
    rig.store(0).read(&object, 0..u64::MAX).await.unwrap_err();
    let over_damaged = offer().await;
    assert_eq!(rig.store(0).read(&object, 0..9).await, Ok(data(1, 9)));
    assert!(over_sound.is_err() && over_damaged.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_cannot_take_an_id_that_another_writer_has_used_or_is_about_to() {
    let rig = Rig::new(5, QUICK);
    let upload = rig.client().put_bytes(data(1, 9000)).await.unwrap().object;
    for used in [pack_of(&upload), pack_of(&rig.result(0, &data(2, 9000)).await)] {
        let next = PackId((u128::from_be_bytes(used.0) + 1).to_be_bytes());
        for (id, index) in (0..5).flat_map(|index| [(used, index), (next, index)]) {
            offer(&rig, index, &impostor(id)).await.unwrap_err();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_cannot_swap_their_own_pack_once_another_s_upload_may_refer_to_it() {
    let rig = Rig::new(4, QUICK);
    let pack = store(&rig, &pack_blob(packer(1), &data(1, MIB)).1).await;
    let stored = rig.client().put_bytes(data(1, MIB)).await.unwrap();
    assert_eq!((stored.sent_bytes, pack_of(&stored.object)), (0, pack));
    for index in 0..4 {
        offer(&rig, index, &impostor(pack)).await.unwrap_err();
    }
}

/// The catalog cannot object: it has not heard of the id yet, or has forgotten it.
#[tokio::test(flavor = "multi_thread")]
async fn a_user_cannot_store_other_bytes_or_links_under_their_own_id_that_is_not_listed() {
    let (rig, (file, _)) = (Rig::new(1, QUICK), pack_blob(packer(2), b"bytes"));
    let [honest, relinked] = [8, 9].map(|elsewhere| {
        let mut packer = packer(1);
        folder_of(&mut packer, Link::root(file, PackId([elsewhere; 16])));
        packer.flush();
        packer.take_sealed().remove(0)
    });
    let id = honest.manifest.id;
    let relinked = Pack { manifest: PackManifest { id, ..relinked.manifest }, ..relinked };
    for other in [relinked, impostor(id)] {
        other.verify().unwrap();
        offer(&rig, 0, &other).await.unwrap_err();
    }
    offer(&rig, 0, &honest).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_false_copy_gets_an_object_s_name_and_the_true_one_is_not_collected() {
    let rig = Rig::new(3, Tuning { hold_ms: 3000, ..QUICK });
    let (client, bytes) = (rig.client(), data(1, 8 * MIB));
    let handle = client.put_bytes(bytes.clone()).await.unwrap().object.handle;
    let other = pack_of(&client.put_bytes(data(2, 9000)).await.unwrap().object);
    let nowhere = PackId([9; 16]);

    assert_eq!(commit(&rig, handle, other).await, Err(VerifyError::FalseLink(other)));
    for (series, to, error) in
        [(1, other, VerifyError::FalseLink(other)), (2, nowhere, VerifyError::Missing(nowhere))]
    {
        let (forged, packs) = forge(series, &bytes, to);
        assert_eq!(forged, handle);
        assert_eq!(commit(&rig, handle, store(&rig, &packs).await).await, Err(error));
    }
    let is_swept = async || rig.total(|it| it.durable_bytes) < 3 * 9 * MIB as u64;
    eventually("the forgeries are collected", is_swept).await;
    assert!(rig.client().read(&handle.into(), 0..u64::MAX).await.unwrap() == bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_true_copy_gets_an_object_s_name_only_once_it_is_durable() {
    let rig = Rig::new(3, Tuning { repair_delay_ms: 3_600_000, ..QUICK });
    let (handle, packs) = pack_blob(packer(1), &data(1, MIB));
    let pack = packs[0].manifest.id;
    offer(&rig, 0, &packs[0]).await.unwrap();
    rig.await_report(0, pack).await;
    assert!(matches!(commit(&rig, handle, pack).await, Err(VerifyError::Unavailable(_))));
    assert_eq!(commit(&rig, handle, store(&rig, &packs).await).await, Ok(()));
}

fn folder_of(packer: &mut Packer, only: Link) -> Link {
    let mut folder = TreeBuilder::default();
    folder.push(packer, "only".into(), only, false).unwrap();
    folder.finish(packer).unwrap()
}

/// Stores a true copy of `bytes`, in a pack that also keeps 4 MiB of junk. Gives that pack.
async fn graft(rig: &Rig, bytes: &[u8]) -> PackId {
    let junk = pack_blob(packer(1), &data(2, 4 * MIB));
    let (junk, mut packer) = (Link::root(junk.0, store(rig, &junk.1).await), packer(2));
    folder_of(&mut packer, junk);
    store(rig, &pack_blob(packer, bytes).1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_copy_of_a_pinned_object_adds_nothing_to_what_the_pin_costs() {
    let (rig, bytes) = (Rig::new(3, Tuning { hold_ms: 2000, ..QUICK }), data(1, 9000));
    let object = rig.client().put_bytes(bytes.clone()).await.unwrap().object;
    let (handle, grafted) = (object.handle, graft(&rig, &bytes).await);
    commit(&rig, handle, grafted).await.unwrap();
    let found = rig.client().resolve(handle).await.unwrap().unwrap();
    assert_eq!(pack_of(&found), pack_of(&object), "an upload displaced a whole copy");

    // A task's output gets its name all the same.
    rig.ledger
        .write(
            grafted.shard(3),
            Command::Name(vec![(handle, grafted)], kiln_types::HoldEpoch(u64::MAX)),
        )
        .await
        .unwrap();
    await_collections(&rig).await;
    let accounts = rig.client().usage().await.unwrap();
    let pinned_bytes: u64 = accounts.iter().map(|it| it.usage.pinned_bytes).sum();
    assert!((9000..MIB as u64).contains(&pinned_bytes), "the pin costs {pinned_bytes} bytes");
}

#[tokio::test(flavor = "multi_thread")]
async fn committing_a_named_copy_takes_the_name_from_no_whole_one() {
    let (rig, bytes) = (Rig::new(3, QUICK), data(1, 9000));
    let object = rig.client().put_bytes(bytes.clone()).await.unwrap().object;
    let (handle, pinned, grafted) = (object.handle, pack_of(&object), graft(&rig, &bytes).await);
    let scratch = rig.store(0).scratch();
    scratch
        .persist(
            &[Object {
                handle,
                home: Home::Pack { pack: grafted, holders: vec![rig.info(0).node] },
            }],
            Durability::Output,
        )
        .await
        .unwrap();
    commit(&rig, handle, grafted).await.unwrap();
    // Its pin would otherwise need both copies, and pay for both.
    let superseded = rig.ledger.read(pinned.shard(3), Query::Superseded(handle)).await;
    assert_eq!(superseded, Ok(Answer::Locations(Vec::new())));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pinned_later_copy_is_found_once_the_holders_of_the_first_are_down() {
    let (mut rig, bytes) =
        (Rig::new(5, Tuning { repair_delay_ms: 3_600_000, ..QUICK }), data(1, 9000));
    rig.set_partners(vec![rig.info(4)]);
    let scratch = rig.store(3).scratch();
    let first = scratch.persist(&[write(&scratch, &bytes).await], Durability::Output).await;
    let first = pack_of(&first.unwrap().0[0]);
    rig.await_report(3, first).await;
    rig.await_report(4, first).await;
    let (handle, packs) = pack_blob(packer(1), &bytes);
    let later = store(&rig, &packs).await;
    let pinned = CommitUpload(handle, later, Some((u64::MAX, u64::MAX)), Default::default());
    rig.user_network().call(rig.endpoints[2].address(), &pinned).await.unwrap().unwrap();
    assert_eq!(pack_of(&rig.store(0).resolve(handle).await.unwrap().unwrap()), first);

    [3, 4].into_iter().for_each(|index| rig.stop(index));
    let down = [3, 4].map(|index| rig.info(index).node.address);
    rig.down.send_replace(std::sync::Arc::new(down.into()));
    assert_eq!(pack_of(&rig.store(0).resolve(handle).await.unwrap().unwrap()), later);
}

async fn charged_bytes(rig: &Rig, user: &str) -> u64 {
    let accounts = rig.client().usage().await.unwrap();
    accounts.iter().filter(|it| &*it.user == user).map(|it| it.usage.total_bytes()).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn whoever_keeps_a_file_never_pays_for_what_its_first_writer_attached_and_that_is_freed() {
    let (rig, bytes) = (Rig::new(3, Tuning { hold_ms: 1500, ..QUICK }), data(1, 9000));
    let (grafted, victim) = (graft(&rig, &bytes).await, rig.client_of("bob"));
    let object = victim.put_bytes(bytes.clone()).await.unwrap().object;
    assert_eq!(pack_of(&object), grafted);
    let is_freed = async || {
        // Using the file holds its pack, over and over.
        victim.put_bytes(bytes.clone()).await.unwrap();
        let size_bytes = charged_bytes(&rig, "bob").await;
        assert!(size_bytes < 10_000, "9,000 bytes cost {size_bytes}");
        size_bytes >= 9000
            && charged_bytes(&rig, "ada").await == 0
            && rig.total(|it| it.durable_bytes) < 100_000
    };
    eventually("only the file is stored and paid for", is_freed).await;
    assert_eq!(rig.client().read(&object, 0..9000).await, Ok(bytes));
}

#[tokio::test(flavor = "multi_thread")]
async fn two_users_who_keep_parts_of_a_third_s_pack_each_pay_for_their_own() {
    let (rig, bytes) = (Rig::new(3, Tuning { hold_ms: 1500, ..QUICK }), data(1, 9000));
    graft(&rig, &bytes).await;
    rig.client_of("bob").put_bytes(bytes).await.unwrap();
    rig.client_of("eve").put_bytes(data(2, 4 * MIB)).await.unwrap();
    eventually("eve pays", async || charged_bytes(&rig, "eve").await >= 4 * MIB as u64).await;
    assert!(charged_bytes(&rig, "bob").await < 10_000);
}

/// Its writer could pay to keep the chain, so that it is never pruned.
#[tokio::test(flavor = "multi_thread")]
async fn a_long_chain_of_packs_below_a_file_adds_few_round_trips_to_a_result_that_has_it() {
    const CHAIN_LEN: usize = 120;
    let (rig, mut packer) = (Rig::new(2, Tuning { repair_delay_ms: 100, ..QUICK }), packer(1));
    let mut link = TreeBuilder::default().finish(&mut packer).unwrap();
    for _ in 0..CHAIN_LEN {
        packer.flush();
        link = folder_of(&mut packer, link);
    }
    packer.flush();
    let (mut packs, link) = (packer.take_sealed(), packer.settled(link));
    let mut packer = self::packer(2);
    folder_of(&mut packer, link);
    let (handle, top) = pack_blob(packer, &data(1, 9000));
    packs.extend(top);
    let pack = store(&rig, &packs).await;
    // Nobody has told this node where the packs are, so it asks the catalog at each layer.
    let (object, scratch) =
        (Object { handle, home: Home::Pack { pack, holders: Vec::new() } }, rig.store(0).scratch());
    let before = rig.ledger.inspections.load(Relaxed);
    scratch.persist(&[object], Durability::Result).await.unwrap();
    let layer_count = rig.ledger.inspections.load(Relaxed) - before;
    assert!(layer_count < CHAIN_LEN / 3, "{layer_count}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_result_copies_none_of_the_packs_that_its_file_s_first_writer_attached() {
    let rig = Rig::new(3, Tuning { repair_delay_ms: 3_600_000, ..QUICK });
    let (junk, packs) = pack_blob(packer(1), &data(2, MIB));
    let (attached, mut packer) = (packs[0].manifest.id, packer(2));
    offer(&rig, 0, &packs[0]).await.unwrap();
    rig.await_report(0, attached).await;
    folder_of(&mut packer, Link::root(junk, attached));
    let (handle, top) = pack_blob(packer, &data(1, 9000));
    let home = Home::Pack { pack: store(&rig, &top).await, holders: Vec::new() };
    rig.store(2).scratch().persist(&[Object { handle, home }], Durability::Result).await.unwrap();
    assert!(rig.total(|it| it.durable_bytes) < 2 * MIB as u64);
}

/// Expected to fail: see `journal/bugs/users-shared-chunk-stalls-results.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic = "the attached pack is copied"]
async fn an_output_has_repair_copy_none_of_the_packs_that_its_file_s_first_writer_attached() {
    let rig = Rig::new(3, QUICK);
    let (junk, packs) = pack_blob(packer(1), &data(2, MIB));
    let (attached, mut packer) = (packs[0].manifest.id, packer(2));
    for index in [0, 1] {
        offer(&rig, index, &packs[0]).await.unwrap();
        rig.await_report(index, attached).await;
    }
    folder_of(&mut packer, Link::root(junk, attached));
    let (handle, top) = pack_blob(packer, &data(1, 9000));
    let home = Home::Pack { pack: store(&rig, &top).await, holders: Vec::new() };
    rig.settle().await;
    assert_eq!(rig.listed(attached).len(), 2);
    let output = [Object { handle, home }];
    rig.store(2).scratch().persist(&output, Durability::Output).await.unwrap();
    eventually("it is left alone", async || rig.listed(attached).len() > 2).await;
    panic!("the attached pack is copied");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pack_of_tiny_records_is_charged_about_what_it_takes() {
    let (rig, mut packer) = (Rig::new(1, QUICK), packer(1));
    for number in 0..4000_u16 {
        let chunk = Chunk::new(number.to_le_bytes().to_vec().into());
        BlobBuilder::default().push(&mut packer, &chunk).unwrap();
    }
    packer.flush();
    offer(&rig, 0, &packer.take_sealed()[0]).await.unwrap();
    assert!(charged_bytes(&rig, "ada").await >= rig.total(|it| it.durable_bytes));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pack_may_neither_refer_to_one_that_it_has_no_link_to_nor_come_pruned() {
    let rig = Rig::new(1, QUICK);
    let mut padded = pack_blob(packer(1), &data(1, MIB)).1.remove(0);
    offer(&rig, 0, &padded.without(&[0].into_iter().collect()).unwrap()).await.unwrap_err();
    padded.manifest.refs.push(PackId([9; 16]));
    offer(&rig, 0, &padded).await.unwrap_err();
}

/// The job could return it, and a node would then give it the object's name.
#[tokio::test(flavor = "multi_thread")]
async fn a_false_copy_is_not_admitted_as_a_job_s_argument() {
    let (rig, bytes) = (Rig::new(3, QUICK), data(1, 8 * MIB));
    let copies = [(forge(1, &bytes, PackId([9; 16])), false), (pack_blob(packer(2), &bytes), true)];
    for ((handle, packs), is_true) in copies {
        let home = Home::Pack { pack: store(&rig, &packs).await, holders: Vec::new() };
        assert_eq!(
            rig.store(2).admit("ada", &Object { handle, home }).await.unwrap().is_some(),
            is_true
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tree_that_repeats_itself_without_end_is_checked_at_once() {
    let (rig, mut packer) = (Rig::new(3, QUICK), packer(1));
    let mut root = TreeBuilder::default().finish(&mut packer).unwrap();
    for _ in 0..200 {
        let mut folder = TreeBuilder::default();
        for name in ["a", "b", "c"] {
            folder.push(&mut packer, name.into(), root, false).unwrap();
        }
        root = folder.finish(&mut packer).unwrap();
    }
    packer.flush();
    store(&rig, &packer.take_sealed()).await;
    assert_eq!(commit(&rig, root.handle(), packer.settled(root).pack).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn packs_that_refer_to_each_other_are_collected() {
    let rig = Rig::new(2, COLLECTING);
    let (handle, _) = pack_blob(packer(3), b"bytes");
    let [a, b] = [1, 2].map(|series| pack_blob(node_packer(series), b"bytes").1[0].manifest.id);
    for (series, other) in [(1, b), (2, a)] {
        let mut packer = node_packer(series);
        folder_of(&mut packer, Link::root(handle, other));
        let pack = pack_blob(packer, b"bytes").1.remove(0);
        assert_eq!(pack.manifest.refs, [other]);
        plant(&rig, 0, &pack).await;
    }
    eventually("both are gone", async || rig.total(|it| it.packs) == 0).await;
}

/// Whoever finds an object by its name holds only the pack of its root, and relies on the rest.
#[tokio::test(flavor = "multi_thread")]
async fn packs_in_a_cycle_lose_their_names_before_any_is_collected() {
    // The compactor might happen to prune the names first.
    let rig = Rig::new(3, Tuning { hold_ms: 2000, compact: false, ..QUICK });
    let blobs = [1, 2].map(|series| {
        let (handle, packs) = pack_blob(node_packer(series), &[series]);
        Link::root(handle, packs[0].manifest.id)
    });
    let mut trees = Vec::new();
    for (series, others_blob) in [(1, blobs[1]), (2, blobs[0])] {
        let mut packer = node_packer(series);
        trees.push(folder_of(&mut packer, others_blob));
        let pack = pack_blob(packer, &[series]).1.remove(0);
        plant(&rig, 0, &pack).await;
        plant(&rig, 1, &pack).await;
    }
    for tree in trees {
        assert_eq!(commit(&rig, tree.handle(), tree.pack).await, Ok(()));
    }
    eventually("both are gone", async || rig.total(|it| it.packs) == 0).await;
    assert_eq!(*rig.ledger.dangling_names.lock(), []);
}
