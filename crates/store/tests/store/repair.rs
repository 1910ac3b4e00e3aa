//! How much repair does at once.

use std::sync::atomic::Ordering::Relaxed;

use crate::rig::*;

#[tokio::test]
async fn every_holder_of_short_packs_sends_its_own_share_at_once() {
    let mut rig = Rig::new(5, QUICK);
    let (lost, packs_each) = (rig.info(4), 20);
    rig.set_partners(vec![lost]);
    for number in 0..4 * packs_each {
        let object = rig.result(number % 4, &data(number as u64, 10_000)).await;
        rig.await_report(4, pack_of(&object)).await;
    }
    // Each copy begins by asking the catalog what is in its pack.
    let delay = rig.ledger.delay(&["Inspect"]);
    rig.stop(4);
    eventually("all have begun", async || delay.caught.load(Relaxed) >= 4 * packs_each).await;
    delay.outcome.send_replace(Some(Ok(())));
    rig.settle().await;
}
