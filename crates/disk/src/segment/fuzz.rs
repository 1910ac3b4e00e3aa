//! Fuzzes what a restart finds in a segment.
//!
//! An input is cut at each [`MAGIC`], and each piece becomes a frame: two bytes for the manifest's
//! length, then the manifest and the data. Checksums are filled in, so that they hide nothing.

use kiln_format::{BlobBuilder, Chunk, Packer};
use kiln_fuzz::{damaged, fuzz, split};
use kiln_types::PackId;
use tokio::{runtime, sync::mpsc};

use super::*;
use crate::{Disk, PACKS_DIR};

const MAX_FRAMES: usize = 8;

fn seed_frame(pack: u8) -> Vec<u8> {
    let (mut packer, mut blob) = (Packer::new(PackId([pack; 16]), 2), BlobBuilder::default());
    let chunk = Bytes::from("some bytes".repeat(if pack == 1 { 1 } else { 30 }));
    blob.push(&mut packer, &Chunk::new(chunk)).expect("a small chunk");
    packer.flush();
    let stored = StoredPack::compressed(packer.take_sealed().remove(0));
    let (manifest, data) =
        (stored.encode_header().expect("plain data always encodes"), stored.data);
    [&MAGIC[..], &(manifest.len() as u16).to_le_bytes(), &manifest, &data].concat()
}

fn write_segment(path: &Path, input: &[u8]) -> io::Result<()> {
    let segment = SegmentFile::new(path.into(), Arc::new(File::create(path)?));
    let mut bytes = Vec::new();
    for piece in split(input, &MAGIC).into_iter().take(MAX_FRAMES) {
        let Some((len, rest)) = piece.split_first_chunk() else { continue };
        let len = u32::from(u16::from_le_bytes(*len));
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES as usize), 0);
        let checksum = segment.checksum(bytes.len() as u64, &rest[..rest.len().min(len as usize)]);
        bytes.extend([&MAGIC[..], &len.to_le_bytes(), &checksum, rest].concat());
    }
    segment.file.write_all_at(&bytes, 0)
}

/// A copy that passes its check has every record, and no record that is served is false.
async fn check_copies(disk: Disk) -> &'static str {
    let mut end = "empty";
    for copy in disk.pack_ids().into_iter().filter_map(|pack| disk.copy(pack)) {
        disk.check(copy.manifest.id);
        let is_sound = copy.condition() == Condition::Sound;
        for slot in &copy.manifest.slots {
            let record = disk.record(copy.manifest.id, slot.kind(), &slot.hash).await;
            assert!(record.map_or(!is_sound, |record| slot.kind().verifies(&slot.hash, &record)));
        }
        disk.remove(&copy);
        end = if is_sound { "sound" } else { "damaged" };
    }
    assert_eq!(disk.usage().durable_bytes, 0);
    end
}

#[test]
fn fuzz_segments() -> io::Result<()> {
    // Opening a segment fsyncs it, which is far quicker in memory.
    let dir = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
    let (packs_dir, runtime) =
        (dir.path().join(PACKS_DIR), runtime::Builder::new_current_thread().build()?);
    fs::create_dir(&packs_dir)?;
    let sound = [seed_frame(1), seed_frame(2), seed_frame(1)].concat();
    let seeds = (0..500).map(|seed| damaged(&sound, seed)).chain([sound.clone(), Vec::new()]);
    fuzz("segments", seeds, &["empty", "sound", "damaged"], |input| {
        write_segment(&packs_dir.join("0.seg"), input).expect("a writable folder");
        let events = mpsc::unbounded_channel().0;
        let disk = Disk::open(dir.path(), 1 << 30, runtime.handle().clone(), events);
        runtime.block_on(check_copies(disk.expect("no segment keeps a node from starting")))
    });
    Ok(())
}
