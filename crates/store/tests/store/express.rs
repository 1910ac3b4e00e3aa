//! Express work waits for nothing that is ordinary.
//!
//! Every store's ordinary work runs on the test's own thread. So while a test blocks that thread, the
//! whole cluster is as if it were behind an endless first wave.

use std::{ops::Range, sync::LazyLock, time::Duration};

use futures::{FutureExt, future::join_all};
use kiln_net::express::{self, Class, PASS_BYTES, Pass};
use kiln_store::{Durability, Store, Tuning};
use kiln_types::Object;
use tokio::{
    runtime::{Handle, Runtime},
    sync::oneshot,
    time::timeout,
};

use crate::rig::*;

const BLOB_BYTES: usize = 30 * MIB;

fn express_runtime() -> &'static Runtime {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());
    express::install(RUNTIME.handle().clone());
    &RUNTIME
}

/// Blocks all ordinary work until `work` has been done as express work.
fn while_ordinary_work_is_stuck<T: Send>(work: impl Future<Output = T> + Send) -> T {
    let work = async { timeout(Duration::from_secs(50), work).await };
    let outcome =
        std::thread::scope(|scope| scope.spawn(|| express_runtime().block_on(work)).join());
    outcome.unwrap().expect("it has waited for ordinary work")
}

async fn read_all(store: Store, blob: &Object, ranges: &[Range<u64>]) {
    let all = data(1, BLOB_BYTES);
    let read = async |range: &Range<u64>| {
        let bytes = store.read(blob, range.clone()).await.unwrap();
        assert!(bytes == all[range.start as usize..range.end as usize]);
    };
    join_all(ranges.iter().map(read)).await;
}

#[tokio::test]
async fn a_read_passes_ordinary_reads_of_the_same_bytes_at_whatever_step_they_are() {
    let ranges = [100..3_000, 9_000_000..9_020_000, 12_000_000..22_000_000];
    for step_count in [0, 1, 2, 4, 8, 16, 32, 64] {
        let mut rig = Rig::new(6, Tuning { repair_delay_ms: 600_000, ..QUICK });
        (3..6).for_each(|index| rig.stop(index));
        let blob = rig.client().put_bytes(data(1, BLOB_BYTES)).await.unwrap().object;
        (3..6).for_each(|index| rig.start(index));
        rig.proxy.send_replace(Some(rig.endpoints[5].address()));
        let ordinary = join_all([3, 4].map(|it| read_all(rig.store(it).clone(), &blob, &ranges)));
        let mut ordinary = std::pin::pin!(futures::future::maybe_done(ordinary));
        for _ in 0..step_count {
            ordinary.as_mut().now_or_never();
            tokio::task::yield_now().await;
        }
        while_ordinary_work_is_stuck(read_all(rig.store(3).clone(), &blob, &ranges));
        ordinary.await;
    }
}

#[tokio::test]
async fn a_result_is_stored_on_two_nodes_while_ordinary_work_is_stuck() {
    let rig = Rig::new(3, QUICK);
    rig.result(0, &data(2, MIB)).await;
    let scratch = rig.store(0).scratch();
    let (objects, receipts) = while_ordinary_work_is_stuck(async {
        let object = write(&scratch, &data(3, MIB)).await;
        scratch.persist(&[object], Durability::Result).await.unwrap()
    });
    assert_eq!(receipts[0].holders.len(), 2);
    assert_eq!(rig.store(2).read(&objects[0], 0..MIB as u64).await.unwrap(), data(3, MIB));
}

#[tokio::test]
async fn work_becomes_ordinary_once_it_has_used_up_its_pass() {
    express_runtime();
    let classes = async |pass: Pass| {
        let mut classes = Vec::new();
        for size_bytes in [PASS_BYTES - 1, 1, 0] {
            classes.push(Class::current());
            pass.charge(size_bytes);
            tokio::task::yield_now().await;
        }
        classes
    };
    let expected = [Class::Express, Class::Express, Class::Ordinary];
    let pass = Pass::new(Class::Express, Handle::current());
    assert_eq!(pass.clone().apply_to(classes(pass)).await, expected);

    let (pass, (reply, seen)) = (Pass::new(Class::Express, Handle::current()), oneshot::channel());
    pass.spawn(classes(pass.clone()).map(|it| _ = reply.send((it, std::thread::current().id()))));
    assert_eq!(seen.await.unwrap(), (expected.into(), std::thread::current().id()));
}
