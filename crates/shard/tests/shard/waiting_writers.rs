//! Attempts that wait for room in their user's quota.

use std::time::Duration;

use kiln_catalog::{AccountCommand, Admission, Command, Purpose, Recounted, Reply};
use kiln_protocol::CatalogWrite;
use tokio::time::sleep;

use crate::rig::{Rig, SHARD};

const MB: u64 = 1_000_000;

async fn account(rig: &Rig, command: AccountCommand) -> Reply {
    rig.peer.call(&CatalogWrite { shard: SHARD, command: Command::Account(command) }).await.unwrap()
}

/// Ada's quota is 60 MB, and her loose packs fill it and any margin.
async fn full_of_loose_packs() -> Rig {
    let (rig, quota_bytes) = (Rig::start().await, Some(60 * MB));
    account(&rig, AccountCommand::SetQuota { user: "ada".into(), quota_bytes, seen_version: 0 })
        .await;
    let Reply::Round(round) =
        account(&rig, AccountCommand::BeginRecount { is_periodic: false }).await
    else {
        panic!("no recount began")
    };
    let figures =
        vec![("ada".into(), Recounted { loose_bytes: 1000 * MB, ..Recounted::default() })];
    account(&rig, AccountCommand::EndRecount { round, figures }).await;
    rig
}

/// Has ten writers, which have each stored `stored_bytes`, ask for 5 s. Says how many the last round refused.
async fn refused_count(
    rig: &Rig,
    stored_bytes: u64,
    awaited_recounts: u64,
    id: fn(u64) -> u64,
) -> usize {
    let mut count = 0;
    for _ in 0..10 {
        sleep(Duration::from_millis(500)).await;
        count = 0;
        for writer in 0..10 {
            let request = Admission {
                id: id(writer),
                user: "ada".into(),
                purpose: Purpose::Write {
                    loose_bytes: stored_bytes + 8 * MB,
                    may_use_margin: false,
                },
                size_bytes: 8 * MB,
                accepted_quota_bytes: 0,
                awaited_recounts,
            };
            match account(rig, AccountCommand::Admit(request)).await {
                Reply::OverQuota(_) => count += 1,
                reply => assert!(matches!(reply, Reply::OverQuotaForNow { .. }), "{reply:?}"),
            }
        }
    }
    count
}

fn id(writer: u64) -> u64 {
    Admission::id(writer, rand::random())
}

#[tokio::test(start_paused = true)]
async fn attempts_that_wait_for_each_others_room_are_refused_and_later_ones_are_not() {
    let rig = full_of_loose_packs().await;
    assert_eq!(refused_count(&rig, 8 * MB, 1, id).await, 10);
    assert_eq!(refused_count(&rig, 5 * MB, 1, |writer| id(writer + 10)).await, 0);
}

#[tokio::test(start_paused = true)]
async fn attempts_wait_for_garbage_to_go_and_for_a_fresh_recount() {
    let rig = full_of_loose_packs().await;
    assert_eq!(refused_count(&rig, 8 * MB, 2, id).await, 0);
    assert_eq!(refused_count(&rig, 5 * MB, 1, id).await, 0);
    // An earlier release's ids are wholly random.
    assert_eq!(refused_count(&rig, 5 * MB, 1, |_| rand::random()).await, 0);
}
