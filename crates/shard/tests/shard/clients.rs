//! No call that a user may make harms the shard.

use kiln_catalog::Command;
use kiln_protocol::{CatalogWrite, LiveObjects};
use kiln_types::{Handle, Home, Kind, Object, PackId};

use crate::rig::{Rig, SHARD, submit};

#[tokio::test(start_paused = true)]
async fn a_submit_too_large_for_the_log_is_refused_and_deposes_nobody() {
    let rig = Rig::start().await;
    let (term, mut job) = (rig.term(), submit(1, "root"));
    job.overrides.labels.insert("x".repeat(9 << 20));
    assert!(rig.call(&job).await.is_err());
    assert_eq!(rig.term(), term);
}

#[tokio::test(start_paused = true)]
async fn a_catalog_write_too_large_for_the_log_deposes_nobody() {
    let rig = Rig::start().await;
    let (term, command) = (rig.term(), Command::Hold(vec![PackId([0; 16]); 600_000]));
    rig.call(&CatalogWrite { shard: SHARD, command }).await;
    assert_eq!(rig.term(), term);
}

#[tokio::test(start_paused = true)]
async fn jobs_with_many_inline_arguments_do_not_stop_collection() {
    let rig = Rig::start().await;
    let _worker = rig.worker().await;
    for job in 0..4 {
        let inline = |len_bytes| Object {
            handle: Handle { kind: Kind::Blob, len_bytes, hash: [job; 32] },
            home: Home::Inline(vec![job; 4096].into()),
        };
        let mut call = submit(job, "root");
        call.args.objects = (0..1_300).map(inline).collect();
        rig.call(&call).await.unwrap();
    }
    rig.peer.call(&LiveObjects { shard: SHARD, from: None }).await.unwrap();
}
