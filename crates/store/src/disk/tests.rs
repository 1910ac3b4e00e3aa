//! Fsyncs that fail, for real: the kernel is told to refuse them to one thread and those it starts.

use kiln_format::{BlobBuilder, Chunk, Pack, Packer};
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

use super::*;
use crate::wire::KeepError;

const PACK: PackId = PackId([7; 16]);

fn pack() -> Pack {
    let mut packer = Packer::new(PACK, 2);
    BlobBuilder::default().push(&mut packer, &Chunk::new(Bytes::from("bytes"))).unwrap();
    packer.flush();
    let mut pack = packer.take_sealed().remove(0);
    pack.manifest.id = PACK;
    pack
}

/// One run of a node on `dir`, in which each of the system calls in `failing` gives `EIO`.
fn run(dir: &Path, failing: &[i64], test: impl AsyncFnOnce(Arc<Disk>) + Send) {
    let rules = failing.iter().map(|&call| (call, Vec::new())).collect();
    let (fail, arch) = (SeccompAction::Errno(libc::EIO as u32), std::env::consts::ARCH);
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
                assert!(matches!(disk.keep(pack()).await, Err(KeepError::Failed(_))));
                assert!(disk.copy(PACK).is_none());
            }
        });
        run(dir.path(), &[], async |disk| {
            assert!(disk.copy(PACK).is_none(), "a restart found what was never fsynced");
            assert_eq!(disk.keep(pack()).await, Ok(()));
        });
    }
}

#[test]
fn what_an_earlier_run_wrote_counts_only_once_this_one_has_fsynced_it() {
    let dir = tempfile::tempdir().unwrap();
    run(dir.path(), &[], async |disk| disk.keep(pack()).await.unwrap());
    run(dir.path(), &[libc::SYS_fdatasync], async |disk| assert!(disk.copy(PACK).is_none()));
    run(dir.path(), &[], async |disk| assert!(disk.copy(PACK).is_some()));
}
