//! Dead and silent nodes, and bad disks.

use kiln_store::StoreError;

use crate::rig::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_object_is_named_and_storing_it_again_brings_it_back() {
    let mut rig = Rig::new(3, QUICK);
    let object = rig.client().put_bytes(data(1, 9 * MIB)).await.unwrap().object;
    (0..3).for_each(|index| rig.stop(index));
    (0..3).for_each(|index| rig.wipe(index));
    let lost = Err(StoreError::Lost { handle: object.handle });
    assert_eq!(rig.store(0).read(&object, 0..9).await, lost);
    rig.client().put_bytes(data(1, 9 * MIB)).await.unwrap();
    assert!(rig.store(0).read(&object, 0..u64::MAX).await.unwrap() == data(1, 9 * MIB));
}
