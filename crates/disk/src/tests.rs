//! Fsyncs and reads that fail, for real: the kernel is told to refuse them to one thread and those it starts.

use std::os::unix::fs::FileExt;

use kiln_format::{BlobBuilder, Chunk, Pack, Packer, RecordKind};
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

use super::*;

const PACK: PackId = PackId([7; 16]);

fn pack() -> Pack {
    let mut packer = Packer::new(PACK, 2);
    BlobBuilder::default().push(&mut packer, &Chunk::new(Bytes::from("bytes"))).unwrap();
    packer.flush();
    let mut pack = packer.take_sealed().remove(0);
    pack.manifest.id = PACK;
    pack
}

/// It does not compress, so it takes several blocks.
fn random_chunk(seed: u8) -> Chunk {
    let mut bytes = vec![0; 20_000];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    Chunk::new(bytes.into())
}

/// One run of a node on `dir`, in which each of the system calls in `failing` gives `EIO`.
fn run(dir: &Path, failing: &[i64], test: impl AsyncFnOnce(Arc<Disk>) + Send) {
    run_with_error(dir, failing, libc::EIO, test);
}

fn run_with_error(
    dir: &Path,
    failing: &[i64],
    errno: i32,
    test: impl AsyncFnOnce(Arc<Disk>) + Send,
) {
    let rules = failing.iter().map(|&call| (call, Vec::new())).collect();
    let (fail, arch) = (SeccompAction::Errno(errno as u32), std::env::consts::ARCH);
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, fail, arch.try_into().unwrap());
    let filter = BpfProgram::try_from(filter.unwrap()).unwrap();
    let node = || {
        seccompiler::apply_filter(&filter).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let disk = Disk::open(dir, 1 << 30, runtime.handle().clone(), mpsc::unbounded_channel().0);
        runtime.block_on(test(Arc::new(disk.unwrap())));
    };
    std::thread::scope(|scope| drop(scope.spawn(node)));
}

#[test]
fn a_failed_fsync_of_a_segment_or_its_folder_is_never_a_copy() {
    for failing in [libc::SYS_fdatasync, libc::SYS_fsync] {
        let dir = tempfile::tempdir().unwrap();
        run(dir.path(), &[failing], async |disk| {
            // The second try must not take the first one's bytes for a copy.
            for _ in 0..2 {
                assert!(matches!(disk.write_pack(pack()).await, Err(WriteError::Failed(_))));
                assert!(disk.copy(PACK).is_none());
            }
        });
        run(dir.path(), &[], async |disk| {
            assert!(disk.copy(PACK).is_none(), "a restart found what was never fsynced");
            assert_eq!(disk.write_pack(pack()).await, Ok(()));
        });
    }
}

#[test]
fn whatever_makes_a_copy_worth_less_is_counted_as_a_loss() {
    let changes: [fn(&Disk, &Arc<PackCopy>); 4] = [
        |disk, copy| disk.found_damage(copy),
        |_, copy| copy.order_to_drop(&kiln_types::RecordSet::default()),
        |_, copy| copy.retire(),
        |disk, copy| disk.remove(copy),
    ];
    for change in changes {
        run(tempfile::tempdir().unwrap().path(), &[], async |disk| {
            disk.write_pack(pack()).await.unwrap();
            assert_eq!(disk.loss_count(), Some(0));
            change(&disk, &disk.copy(PACK).unwrap());
            assert_eq!(disk.loss_count(), Some(1));
        });
    }
}

#[test]
fn what_an_earlier_run_wrote_counts_only_once_this_one_has_fsynced_it() {
    let dir = tempfile::tempdir().unwrap();
    run(dir.path(), &[], async |disk| disk.write_pack(pack()).await.unwrap());
    run(dir.path(), &[libc::SYS_fdatasync], async |disk| assert!(disk.copy(PACK).is_none()));
    run(dir.path(), &[], async |disk| assert!(disk.copy(PACK).is_some()));
}

#[test]
fn a_read_only_disk_serves_its_copies_though_they_do_not_count() {
    let dir = tempfile::tempdir().unwrap();
    run(dir.path(), &[], async |disk| disk.write_pack(pack()).await.unwrap());
    run_with_error(dir.path(), &[libc::SYS_fdatasync], libc::EROFS, async |disk| {
        let hash = pack().manifest.slots[0].hash;
        assert!(disk.record(PACK, RecordKind::Chunk, &hash).await.is_some());
        disk.check(PACK);
        assert!(!disk.has_sound(PACK));
    });
}

#[test]
fn a_read_error_at_start_up_deletes_nothing_and_the_copy_is_found_once_it_passes() {
    let dir = tempfile::tempdir().unwrap();
    run(dir.path(), &[], async |disk| disk.write_pack(pack()).await.unwrap());
    let mut blinded = None;
    run(dir.path(), &[libc::SYS_pread64], async |disk| blinded = Some(disk));
    let disk = blinded.unwrap();
    assert!(disk.copy(PACK).is_none());
    disk.retry_unscanned();
    disk.check(PACK);
    assert!(disk.has_sound(PACK));
    run(dir.path(), &[], async |disk| assert!(disk.copy(PACK).is_some()));
}

#[test]
fn a_read_error_in_a_scrub_withdraws_a_copy_but_does_not_delete_it() {
    let dir = tempfile::tempdir().unwrap();
    let mut kept = None;
    run(dir.path(), &[], async |disk| kept = disk.write_pack(pack()).await.ok().map(|()| disk));
    let disk = kept.unwrap();
    run(tempfile::tempdir().unwrap().path(), &[libc::SYS_pread64], async |_| _ = disk.check(PACK));
    assert!(!disk.has_sound(PACK));
    run(dir.path(), &[], async |disk| {
        disk.check(PACK);
        assert!(disk.has_sound(PACK));
    });
}

#[test]
fn a_disk_that_cannot_read_back_what_it_heals_has_failed() {
    run(tempfile::tempdir().unwrap().path(), &[libc::SYS_pread64], async |disk| {
        disk.write_pack(pack()).await.unwrap();
        disk.check(PACK);
        let damaged = disk.copy(PACK).unwrap();
        assert!(disk.write_pack(pack()).await.is_err());
        assert!(Arc::ptr_eq(&damaged, &disk.copy(PACK).unwrap()), "a read error deleted a copy");
        disk.probe();
        assert!(disk.health.has_failed());
    });
}

#[test]
fn only_a_replacement_is_written_while_no_room_can_be_kept_for_one() {
    let (dir, mut newer) = (tempfile::tempdir().unwrap(), pack());
    newer.manifest.id = PackId([8; 16]);
    run(dir.path(), &[], async |disk| disk.write_pack(pack()).await.unwrap());
    run_with_error(dir.path(), &[libc::SYS_fallocate], libc::ENOSPC, async |disk| {
        assert_eq!(disk.write_pack(newer).await, Err(WriteError::Full));
        assert_eq!(disk.write_pruned(disk.copy(PACK).unwrap(), pack()).await, Ok(()));
    });
}

#[test]
fn packs_that_cannot_be_listed_at_start_up_are_found_once_they_can() {
    let (dir, mut blinded) = (tempfile::tempdir().unwrap(), None);
    run(dir.path(), &[], async |disk| disk.write_pack(pack()).await.unwrap());
    let (other, mut newer) = (PackId([8; 16]), pack());
    newer.manifest.id = other;
    run(dir.path(), &[libc::SYS_getdents64], async |disk| {
        disk.write_pack(newer).await.unwrap();
        blinded = Some(disk);
    });
    let disk = blinded.unwrap();
    assert!(disk.copy(PACK).is_none());
    assert!(disk.scan_failure().is_some() && disk.retry_unscanned());
    // The segment that this run wrote must not be taken for a second copy.
    for pack in [PACK, other] {
        disk.check(pack);
        assert!(disk.has_sound(pack));
    }
}

#[test]
fn a_scrub_reads_the_disk_and_not_the_page_cache() {
    let disk_reads = || {
        let figures = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
        figures.lines().find(|line| line.starts_with("read_bytes")).map(String::from)
    };
    // Beside the test's binary, since the system's temporary folder may be in memory.
    let dir = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
    run(dir.path(), &[], async |disk| {
        disk.write_pack(pack()).await.unwrap();
        let file = disk.copy(PACK).unwrap().extent(&pack().manifest.slots[0]).file;
        let reads_the_disk = |read: &dyn Fn()| {
            let before = disk_reads();
            read();
            disk_reads() != before
        };
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        let can_tell = reads_the_disk(&|| file.read_exact_at(&mut [0], 0).unwrap());
        disk.check(PACK);
        assert_eq!(reads_the_disk(&|| _ = disk.check(PACK)), can_tell);
    });
}

/// Until the hole is punched and on the disk, a power loss leaves the old frame, or any part of it.
#[test]
fn a_power_loss_at_any_step_of_pruning_leaves_a_sound_copy_of_what_is_in_use() {
    let (mut packer, kept) = (Packer::new(PACK, 2), random_chunk(1));
    for chunk in [&random_chunk(2), &kept] {
        BlobBuilder::default().push(&mut packer, chunk).unwrap();
    }
    packer.flush();
    let (whole, hash) = (packer.take_sealed().remove(0), kiln_format::chunk_hash(kept.bytes()));
    let (id, unused) = (whole.manifest.id, 1 - whole.manifest.index()(&hash).unwrap().0);
    let segment = |dir: &Path| fs::read_dir(dir.join(PACKS_DIR)).unwrap().next().unwrap().unwrap();
    let frame_of = |pack: Pack| {
        let dir = tempfile::tempdir().unwrap();
        run(dir.path(), &[], async |disk| disk.write_pack(pack).await.unwrap());
        (segment(dir.path()).file_name(), fs::read(segment(dir.path()).path()).unwrap())
    };
    let pruned = whole.without(&[unused].into_iter().collect()).unwrap();
    let frames = [whole, pruned].map(frame_of);
    // The new frame is torn while the old is whole, or the old is partly erased once the new is whole.
    for (torn, (_, bytes)) in frames.iter().enumerate() {
        for lost_block in 0..=bytes.len() / 4096 {
            let (dir, mut frames) = (tempfile::tempdir().unwrap(), frames.clone());
            frames[torn].1.iter_mut().skip(lost_block * 4096).take(4096).for_each(|it| *it = 0);
            fs::create_dir(dir.path().join(PACKS_DIR)).unwrap();
            for (name, bytes) in frames {
                fs::write(dir.path().join(PACKS_DIR).join(name), bytes).unwrap();
            }
            run(dir.path(), &[], async |disk| {
                disk.check(id);
                assert!(disk.has_sound(id));
                assert_eq!(
                    disk.record(id, RecordKind::Chunk, &hash).await.as_ref(),
                    Some(kept.bytes())
                );
            });
        }
    }
}

#[test]
fn the_cache_makes_way_when_room_is_to_be_kept_free() {
    let dir = tempfile::tempdir().unwrap();
    run(dir.path(), &[], async |disk| {
        let values = [([1; 32], Bytes::from("bytes"))];
        disk.cache(&values);
        assert!(disk.keep_free(0) > 0);
        assert_eq!(disk.keep_free(u64::MAX), 0);
        disk.cache(&values);
        assert!(!disk.is_cached(&values[0].0));
        disk.keep_free(0);
        disk.cache(&values);
        assert!(disk.is_cached(&values[0].0));
    });
}

#[test]
fn a_new_pack_is_refused_the_room_that_is_left_for_the_ledger() {
    let dir = tempfile::tempdir().unwrap();
    run(dir.path(), &[], async |disk| {
        disk.leave_for_ledger(u64::MAX);
        assert_eq!(disk.write_pack(pack()).await, Err(WriteError::Full));
        assert_eq!(disk.usage().room_bytes, 0);
        disk.leave_for_ledger(1 << 20);
        assert_eq!(disk.write_pack(pack()).await, Ok(()));
    });
}

#[test]
fn a_scrub_that_can_open_no_file_still_tells_sound_copies_from_damaged_ones() {
    let (dir, mut kept) = (tempfile::tempdir().unwrap(), None);
    run(dir.path(), &[], async |disk| kept = disk.write_pack(pack()).await.ok().map(|()| disk));
    let (disk, elsewhere) = (kept.unwrap(), tempfile::tempdir().unwrap());
    let check = || {
        let check = async |_| _ = disk.check(PACK);
        run_with_error(elsewhere.path(), &[libc::SYS_openat], libc::EMFILE, check);
        disk.has_sound(PACK)
    };
    assert!(check());
    let extent = disk.copy(PACK).unwrap().extent(&pack().manifest.slots[0]);
    extent.file.write_all_at(b"rot", extent.offset).unwrap();
    assert!(!check());
}

#[test]
fn nothing_is_stored_below_the_mount_point_of_a_disk_that_has_gone() {
    // The cache makes the store's folder again, wherever that now is.
    for has_cached in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let mount_point = dir.path().join("disk");
        // A link to another file system stands for a mount, which would need root.
        std::os::unix::fs::symlink("/proc", &mount_point).unwrap();
        run(&mount_point.join("store"), &[], async |disk| {
            fs::remove_file(&mount_point).and_then(|()| fs::create_dir(&mount_point)).unwrap();
            if has_cached {
                disk.cache(&[([1; 32], Bytes::from("bytes"))]);
            }
            assert!(disk.write_pack(pack()).await.is_err());
            disk.probe();
            assert!(disk.health.has_failed());
        });
    }
}

#[test]
fn chunks_side_by_side_share_one_buffer_and_a_rotten_one_spoils_only_itself() {
    let chunks = Vec::from_iter((0..8).map(random_chunk));
    let mut packer = Packer::new(PACK, 2);
    chunks.iter().for_each(|it| BlobBuilder::default().push(&mut packer, it).unwrap());
    packer.flush();
    let (pack, hashes) =
        (packer.take_sealed().remove(0), Vec::from_iter(chunks.iter().map(Chunk::hash)));
    for is_cached in [false, true] {
        let (dir, id) = (tempfile::tempdir().unwrap(), pack.manifest.id);
        run(dir.path(), &[], async |disk| {
            let mut expected = Vec::from_iter(chunks.iter().map(|it| Some(it.bytes().clone())));
            let rotten = if is_cached {
                disk.cache(&Vec::from_iter(
                    chunks.iter().map(|it| (it.hash(), it.bytes().clone())),
                ));
                disk.cache.find(&hashes[3]).unwrap()
            } else {
                disk.write_pack(pack.clone()).await.unwrap();
                disk.copy(id).unwrap().extent(pack.manifest.slot(&hashes[3]).unwrap())
            };
            let read = || disk.records(id, RecordKind::Chunk, &hashes, Verify::Always);
            let records = read().await;
            assert_eq!(records, expected);
            let places = Vec::from_iter(records.iter().flatten().map(|it| it.as_ptr_range()));
            assert!(places.windows(2).all(|pair| pair[0].end == pair[1].start));

            rotten.file.write_all_at(b"rot", rotten.offset).unwrap();
            expected[3] = None;
            assert_eq!(read().await, expected);
            assert!(!disk.has_sound(id) && !disk.is_cached(&hashes[3]));
        });
    }
}

#[test]
fn a_compressed_copy_can_be_read_whole_and_pruned_although_what_it_drops_has_rotted() {
    let text = |word: &str| Chunk::new(word.repeat(5_000).into());
    let (chunks, mut packer) = ([text("one"), random_chunk(0), text("two")], Packer::new(PACK, 2));
    chunks.iter().for_each(|it| BlobBuilder::default().push(&mut packer, it).unwrap());
    packer.flush();
    let (pack, dir) = (packer.take_sealed().remove(0), tempfile::tempdir().unwrap());
    run(dir.path(), &[], async |disk| disk.write_pack(pack.clone()).await.unwrap());
    run(dir.path(), &[], async |disk| {
        let copy = disk.copy(pack.manifest.id).unwrap();
        assert!(copy.size_bytes() < 25_000);
        assert!(copy.read_all().unwrap() == pack);

        let (number, slot) = pack.manifest.index()(&chunks[0].hash()).unwrap();
        let (rotten, unused) = (copy.extent(slot), [number].into_iter().collect());
        rotten.file.write_all_at(b"rot", rotten.offset + 17).unwrap();
        copy.order_to_drop(&unused);
        assert!(disk.read_pruned(&copy) == pack.without(&unused).ok());
    });
}
