//! Every way of damaging a small log or snapshot.

use std::borrow::Cow;

use openraft::type_config::alias::CommittedLeaderIdOf;

use super::{log_file::*, *};
use crate::{
    FolderDisk, MemoryDisk,
    raft::{BatchId, Proposal, RaftEntry, SnapshotMeta, Types, Vote},
};

pub(super) const OWNER: u64 = 7;

pub(super) fn entry(index: u64) -> RaftEntry {
    let commands = vec![index as u8; 40].into();
    RaftEntry {
        log_id: LogId::new(CommittedLeaderIdOf::<Types>::new(1), index),
        payload: EntryPayload::Normal(Proposal::Batch { batch_id: BatchId::default(), commands }),
    }
}

pub(super) fn files(disk: impl ReplicaDisk) -> ReplicaFiles {
    ReplicaFiles {
        disk: Arc::new(disk),
        shard: ShardId(0),
        syncs_seals: false,
        drafting: Arc::default(),
    }
}

/// A log of `count` entries, each fsynced by itself.
async fn log_of(files: &ReplicaFiles, count: u64) -> Vec<u8> {
    let mut contents = LogContents::new(ReplicaIdentity::for_tests(OWNER));
    contents.vote = Some(Vote::new(1, OWNER));
    let mut file = LogFile::create(files, contents).await.unwrap();
    for index in 0..count {
        append(&mut file, index).await.unwrap();
    }
    files.disk.read(&files.log_name()).await.unwrap().unwrap().to_vec()
}

async fn append(file: &mut LogFile, index: u64) -> io::Result<()> {
    let mut records = Vec::new();
    LogRecord::Append(Cow::Owned(entry(index))).encode(&mut records)?;
    file.append(&records).await
}

async fn resume(files: &ReplicaFiles) -> LogFile {
    let saved = files.load().await.unwrap().unwrap();
    LogFile::resume(files, &saved.log, saved.tail.unwrap()).await.unwrap()
}

#[tokio::test]
async fn a_restart_makes_durable_an_entry_that_a_failed_fsync_left_only_in_the_cache() {
    let disk = MemoryDisk::default();
    let files = files(disk.clone());
    log_of(&files, 2).await;
    let mut file = resume(&files).await;
    disk.set_failing(true);
    append(&mut file, 2).await.unwrap_err();
    disk.set_failing(false);
    append(&mut resume(&files).await, 3).await.unwrap();
    disk.lose_power(|| false);
    assert_eq!(files.load().await.unwrap().unwrap().last(), Some(entry(3).log_id));
}

#[tokio::test]
async fn a_log_goes_on_over_a_torn_write_that_is_longer_than_what_follows() {
    let files = files(MemoryDisk::default());
    let mut torn = log_of(&files, 2).await;
    torn.truncate(torn.len() - frame::HEAD_BYTES);
    torn.extend(&frame::encode(OWNER, torn.len(), &[0xa5; 1_000]).unwrap()[..900]);
    files.disk.replace(&files.log_name(), torn.into()).await.unwrap();
    append(&mut resume(&files).await, 2).await.unwrap();
    assert_eq!(files.load().await.unwrap().unwrap().last(), Some(entry(2).log_id));
}

#[tokio::test]
async fn an_only_replica_tells_damage_after_a_power_loss_from_a_torn_write() {
    let disk = MemoryDisk::default();
    let files = ReplicaFiles { syncs_seals: true, ..files(disk.clone()) };
    log_of(&files, 1).await;
    disk.lose_power(|| false);
    disk.flip_bits(|bits| bits - 8 * 2 * frame::HEAD_BYTES);
    assert!(matches!(files.load().await, Err(ReplicaLoadError::Damaged(_))));
}

fn flips(file: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..file.len() * 8).map(|bit| {
        let mut flipped = file.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        flipped
    })
}

#[tokio::test]
async fn no_flipped_bit_shortens_the_log_unnoticed() {
    let file = log_of(&files(MemoryDisk::default()), 5).await;
    let mut harmless = 0;
    for (contents, _) in flips(&file).filter_map(|flipped| LogContents::decode(&flipped).ok()) {
        assert_eq!((contents.entries.len(), contents.vote), (5, Some(Vote::new(1, OWNER))));
        harmless += 1;
    }
    println!("{} bits", file.len() * 8);
    assert_eq!(harmless, 16 * 8, "only the seal holds no data");
}

#[tokio::test]
async fn a_torn_last_write_is_dropped_whichever_pieces_of_it_landed() {
    let files = files(MemoryDisk::default());
    let (before, after) = (log_of(&files, 2).await, log_of(&files, 3).await);
    let (start, end) = (before.len() - 16, after.len() - 16);
    let pieces: Vec<_> = after[start..end].chunks(8).collect();
    for filler in [0, 0xa5] {
        for landed in 0..(1u32 << pieces.len()) - 1 {
            let mut torn = before.clone();
            torn.resize(end, filler);
            for (index, chunk) in pieces.iter().enumerate().filter(|it| landed >> it.0 & 1 == 1) {
                torn[start + index * 8..][..chunk.len()].copy_from_slice(chunk);
            }
            let whole = torn == after[..end];
            assert_eq!(LogContents::decode(&torn).unwrap().0.entries.len(), 2 + usize::from(whole));
        }
    }
}

#[tokio::test]
async fn a_last_write_that_has_turned_to_zeros_is_missed_though_a_power_loss_took_its_seal() {
    let disk = MemoryDisk::default();
    let files = files(disk.clone());
    let start = log_of(&files, 2).await.len() - frame::HEAD_BYTES;
    log_of(&files, 3).await;
    disk.lose_power(|| false);
    assert!(!files.load().await.unwrap().unwrap().has_gap());

    let mut file = disk.read(&files.log_name()).await.unwrap().unwrap().to_vec();
    file[start..].fill(0);
    disk.replace(&files.log_name(), file.into()).await.unwrap();
    let saved = files.load().await.unwrap().unwrap();
    assert_eq!((saved.last(), saved.has_gap()), (Some(entry(1).log_id), true));
}

#[test]
fn a_log_drops_no_entry_that_it_knows_to_have_committed() {
    let mut log = LogContents::new(ReplicaIdentity::for_tests(OWNER));
    log.entries.extend((0..3).map(entry));
    log.apply(LogRecord::Commit(entry(1).log_id)).unwrap();
    log.apply(LogRecord::Truncate(1)).unwrap_err();
    log.apply(LogRecord::Truncate(2)).unwrap();
    assert_eq!(log.last(), Some(entry(1).log_id));
}

#[tokio::test]
async fn every_flipped_bit_in_a_snapshot_is_noticed() {
    let files = files(MemoryDisk::default());
    log_of(&files, 2).await;
    let meta = SnapshotMeta { last_log_id: Some(entry(1).log_id), ..Default::default() };
    let image =
        SnapshotImage { meta, next_batch_id: BatchId::default(), state: "the state".into() };
    Snapshots::new(files.clone(), OWNER).save(&image).await.unwrap();
    assert_eq!(files.load().await.unwrap().unwrap().snapshot.unwrap().state, image.state);
    let file = files.disk.read(&files.snapshot_name()).await.unwrap().unwrap();
    for flipped in flips(&file) {
        files.disk.replace(&files.snapshot_name(), flipped.into()).await.unwrap();
        assert!(matches!(files.load().await, Err(ReplicaLoadError::Damaged(_))));
    }
}

#[tokio::test]
async fn a_log_or_a_snapshot_in_a_later_format_is_refused_by_number_and_not_taken_for_damage() {
    let (later, parent) = (FILE_VERSION + 1, tempfile::tempdir().unwrap());
    let file = frame::encode(0, 0, &postcard::to_stdvec(&(later, "anything")).unwrap()).unwrap();
    let files = files(FolderDisk::new(parent.path()));
    log_of(&files, 3).await;
    for name in [files.snapshot_name(), files.log_name()] {
        files.disk.replace(&name, file.clone().into()).await.unwrap();
        assert!(
            matches!(files.load().await, Err(ReplicaLoadError::Version(found)) if found == later)
        );
        files.disk.remove(&name).await.unwrap();
    }
}

#[tokio::test]
async fn a_real_folder_keeps_a_log_until_it_is_erased() {
    let parent = tempfile::tempdir().unwrap();
    let files = files(FolderDisk::new(parent.path().join("not/made/yet")));
    assert!(files.load().await.unwrap().is_none());
    log_of(&files, 3).await;
    assert_eq!(files.disk.list().await.unwrap(), [files.log_name()]);
    assert_eq!(files.load().await.unwrap().unwrap().last(), Some(entry(2).log_id));
    files.erase().await.unwrap();
    assert!(files.disk.list().await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn replicas_leave_room_for_one_draft_between_them_and_keep_their_logs_short_if_they_must() {
    let disk = MemoryDisk::default();
    disk.set_size(24 << 20);
    let files = files(disk.clone());
    for name in ["shard-0.log", "shard-1.log"] {
        disk.replace(name, Vec::new().into()).await.unwrap();
    }
    assert_eq!(files.room_bytes().await, Some(7 << 20));

    let snapshots = Snapshots::new(files, 0);
    let meta = SnapshotMeta { last_log_id: Some(entry(1).log_id), ..Default::default() };
    let state = vec![0; 7 << 20].into();
    assert!(snapshots.save_if_room(meta, Default::default(), state).await.unwrap());
    assert!(snapshots.next_after_bytes() < 1 << 20);
}

#[tokio::test]
async fn a_write_to_a_log_that_has_been_deleted_or_moved_away_fails() {
    for is_deleted in [true, false] {
        let parent = tempfile::tempdir().unwrap();
        let folder = parent.path().join("ledger");
        let files = files(FolderDisk::new(&folder));
        let contents = LogContents::new(ReplicaIdentity::for_tests(OWNER));
        let mut log = LogFile::create(&files, contents).await.unwrap();
        log.append(b"first").await.unwrap();
        match is_deleted {
            true => std::fs::remove_file(folder.join(files.log_name())).unwrap(),
            false => std::fs::rename(&folder, parent.path().join("aside")).unwrap(),
        }
        assert!(log.append(b"second").await.is_err());
    }
}

#[tokio::test]
async fn a_log_of_format_7_opens_in_its_first_generation_and_keeps_its_size() {
    let files = files(MemoryDisk::default());
    let members = crate::raft::members_for_tests(4);
    let contacts = Vec::from_iter(members.nodes().map(|(_, member)| member));
    let header = postcard::to_stdvec(&(7_u32, OWNER, (2_u16, 9_u64), contacts)).unwrap();
    let mut file = frame::encode(0, 0, &header).unwrap().to_vec();
    let mut records = Vec::new();
    LogRecord::Append(Cow::Owned(entry(0))).encode(&mut records).unwrap();
    file.extend(frame::encode(OWNER, file.len(), &records).unwrap());
    files.disk.replace(&files.log_name(), file.into()).await.unwrap();

    // The second time it has been written again, in this release's format.
    for _ in 0..2 {
        let saved = files.load().await.unwrap().unwrap();
        let identity = &saved.log.identity;
        assert_eq!((identity.id, identity.shard.origin, identity.planned_count), (OWNER, 9, 4));
        assert_eq!((identity.lineage().generation(), saved.last()), (0, Some(entry(0).log_id)));
        LogFile::create(&files, saved.log).await.unwrap();
    }
}
