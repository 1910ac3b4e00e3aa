//! Answers, keys and hosts are bounded in bytes, and one user's flood costs only that user.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use kiln_kv::{KvEntry, Lookup, MAX_VALUES_PER_KEY};

use crate::rig::{Rig, count, entries, key, value, wait_until};

#[tokio::test]
async fn an_answer_is_bounded_and_the_rest_is_deferred() {
    let rig = Rig::start(3, 1 << 30);
    rig.kv.put("ada", entries(0..1, 4 << 20)).await;
    let lookups = rig.kv.get("ada", &[key(0); 200], 1 << 20).await;
    assert!(lookups[0] == Lookup::Found(vec![value(0, 4 << 20)]));
    assert!(lookups[1..].iter().all(|it| *it == Lookup::Deferred));
}

#[tokio::test]
async fn a_key_keeps_its_latest_values_and_one_of_each_id_and_a_flood_spares_others() {
    let rig = Rig::start(1, 1 << 30);
    let entry = |id: u64, number| KvEntry { key: key(0), id, value: value(number, 10) };
    let get = async || rig.kv.get("ada", &[key(0)], 1 << 20).await.remove(0);
    rig.kv.put("ada", vec![entry(1, 1), entry(2, 2), entry(1, 3)]).await;
    assert_eq!(get().await, Lookup::Found(vec![value(3, 10), value(2, 10)]));

    rig.kv.put("mallory", (100..300).map(|it| entry(it.into(), it)).collect()).await;
    let flood = (100..300).rev().take(MAX_VALUES_PER_KEY - 2);
    let expected = flood.chain([3, 2]).map(|number| value(number, 10));
    assert_eq!(get().await, Lookup::Found(expected.collect()));
}

const FLOODED_BYTES: u64 = 2_000_000;

#[tokio::test]
async fn a_flood_stays_within_the_budget_and_pushes_out_nothing_that_another_user_relies_on() {
    // The values get half of a small folder.
    check_flood(2 * FLOODED_BYTES).await;
}

/// Expected to fail: see `journal/bugs/k37-reuse-passes-its-budget.md`.
#[tokio::test]
#[should_panic = "others' values were pushed out"]
async fn a_flood_spares_others_whose_values_take_a_quarter_of_the_folder() {
    check_flood(FLOODED_BYTES).await;
}

async fn check_flood(folder_bytes: u64) {
    let rig = Rig::start(1, folder_bytes);
    rig.kv.put("ada", entries(0..300, 1_000)).await;
    // Mallory computed these, and Bob relies on them.
    rig.kv.put("mallory", entries(300..400, 1_000)).await;
    assert_eq!(count(&rig.kv, "bob", 300..400).await, 100);
    if folder_bytes == FLOODED_BYTES {
        // Every eviction then counts these, whenever it runs.
        rig.kv.put("eve", entries(400..500, 1_000)).await;
        // A scan counts twice what is written during it. A flood that is over before the next scan
        // may so be refused without any eviction, so this one lasts for many.
        for first in (40_000..50_000).step_by(500) {
            rig.kv.put("mallory", entries(first..first + 500, 1_000)).await;
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    }
    for first in (1_000..21_000).step_by(100) {
        rig.kv.put("mallory", entries(first..first + 100, 1_000)).await;
    }
    rig.kv.put("eve", entries(400..500, 1_000)).await;

    let mut next = 30_000;
    wait_until("eviction has made room for Mallory too", async || {
        next += 1;
        rig.kv.put("mallory", entries(next..next + 1, 1_000)).await;
        count(&rig.kv, "mallory", next..next + 1).await == 1
    })
    .await;
    let kept = count(&rig.kv, "mallory", 1_000..21_000).await;
    assert!((kept as u64 + 500) * 1_000 < FLOODED_BYTES, "{kept} of the flood are kept");
    assert_eq!(count(&rig.kv, "ada", 0..500).await, 500, "others' values were pushed out");
}

fn used_bytes(path: &Path) -> u64 {
    let below = fs::read_dir(path).into_iter().flatten().flatten().map(|it| used_bytes(&it.path()));
    path.metadata().map_or(0, |it| it.blocks() * 512) + below.sum::<u64>()
}

#[tokio::test]
async fn the_folder_stays_within_the_budget_and_keeps_its_values_through_a_restart() {
    const BUDGET_BYTES: u64 = 4 << 20;
    let mut rig = Rig::start(1, BUDGET_BYTES);
    rig.kv.put("ada", entries(0..300, 1_000)).await;
    for first in (1_000..11_000).step_by(50) {
        rig.kv.put("mallory", entries(first..first + 50, 1_000)).await;
        wait_until("it fits", async || used_bytes(&rig.nodes[0].dir) <= BUDGET_BYTES).await;
        // A flood is refused, but what is there can be written again and again.
        rig.kv.put("ada", entries(0..50, 1_000)).await;
    }
    rig.restart(0);
    wait_until("it has opened", async || count(&rig.kv, "ada", 0..300).await == 300).await;
}
