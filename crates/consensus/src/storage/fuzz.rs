//! Fuzzes what a restart finds in a replica's log and snapshot.
//!
//! An input is cut at each [`SEPARATOR`] into the snapshot's header, its state, the log's header, the
//! log's frames and a torn end. Frames' checksums are filled in, so that they hide nothing.

use std::borrow::Cow;

use kiln_fuzz::{damaged, fuzz, split, wild};
use rand::{SeedableRng, rngs::StdRng};

use super::{
    log_file::LogRecord,
    tests::{OWNER, entry, files},
    *,
};
use crate::{
    MemoryDisk,
    raft::{BatchId, SnapshotMeta, Vote},
};

const SEPARATOR: &[u8] = b"\xc0\xde";

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}

/// A sound snapshot and log, and then `last`.
fn seed(last: &LogRecord) -> Vec<u8> {
    let state = b"the state";
    let meta = SnapshotMeta { last_log_id: Some(entry(1).log_id), ..Default::default() };
    let header = (OWNER, meta, BatchId::default(), state.len() as u64, crc32fast::hash(state));
    let appends = (0..4).flat_map(|index| encode(&LogRecord::Append(Cow::Owned(entry(index)))));
    let pieces = [
        encode(&header),
        state.into(),
        encode(&ReplicaIdentity::for_tests(OWNER)),
        encode(&LogRecord::Vote(Vote::new(1, OWNER))),
        appends.collect(),
        encode(&(LogRecord::Purge(entry(0).log_id), LogRecord::Truncate(3))),
        encode(last),
        Vec::new(),
    ];
    pieces.join(SEPARATOR)
}

async fn write_files(files: &ReplicaFiles, input: &[u8]) -> Option<()> {
    let [header, state, identity, frames @ .., torn] = &split(input, SEPARATOR)[..] else {
        return None;
    };
    let header_frame =
        |header: &[u8]| frame::encode(0, 0, &[&encode(&FILE_VERSION), header].concat());
    let snapshot = [&header_frame(header).ok()?[..], state].concat();
    let salt = postcard::from_bytes::<ReplicaIdentity>(identity).map_or(0, |identity| identity.id);
    let mut log = header_frame(identity).ok()?.to_vec();
    for payload in frames {
        log.extend(frame::encode(salt, log.len(), payload).ok()?);
    }
    log.extend(*torn);
    files.disk.replace(&files.snapshot_name(), snapshot.into()).await.ok()?;
    files.disk.replace(&files.log_name(), log.into()).await.ok().map(drop)
}

/// A replica writes to its log when it starts, and must then find the same in it.
async fn restart_twice(input: &[u8]) -> &'static str {
    let files = files(MemoryDisk::default());
    let Some(()) = write_files(&files, input).await else { return "too short" };
    let Ok(Some(mut first)) = files.load().await else { return "damaged" };
    let opened = RaftLog::open(&files, first.log.clone(), first.tail.take()).await;
    opened.expect("memory does not fail").0.close();
    let second = files.load().await.expect("it wrote a sound log").expect("it wrote a log");
    let summary = |it: &SavedReplica| (it.last(), it.members(), it.log.vote, it.log.entries.len());
    assert_eq!(summary(&first), summary(&second));
    "loaded"
}

#[test]
fn fuzz_replica_files() -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    let seeds = (0..1000).flat_map(|number| {
        let sound = seed(&wild(&mut StdRng::seed_from_u64(number)));
        [damaged(&sound, number), sound]
    });
    let target = |input: &[u8]| runtime.block_on(restart_twice(input));
    fuzz("replica_files", seeds, &["damaged", "loaded"], target);
    Ok(())
}
