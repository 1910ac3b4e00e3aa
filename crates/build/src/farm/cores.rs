//! How many cores a link gets on the farm.
//!
//! The count is in the key for reuse. So it follows only from the command and the sizes of its inputs,
//! which are the same wherever the result could be reused.

use super::{command::Command, mirror::Stamp};
use crate::project::{Project, Step};

const MOST_CORES: u64 = 8;
/// A core compiles this much intermediate code in a few seconds.
const OPTIMISED_BYTES_PER_CORE: u64 = 4 << 20;
/// A core links this much in about half a second.
const LINKED_BYTES_PER_CORE: u64 = 64 << 20;

pub fn for_step(project: &Project, step: Step, command: &Command) -> u32 {
    let Some(bytes_per_core) = bytes_per_core(command) else { return 1 };
    let paths = step.edge.inputs().iter().map(|&it| project.absolute(project.manifest.path(it)));
    let linked = paths.filter(|it| it.ends_with(".o") || it.ends_with(".a"));
    let size_bytes: i64 = linked.filter_map(|it| Stamp::at(&it)).map(|it| it.len_bytes).sum();
    (size_bytes as u64).div_ceil(bytes_per_core).clamp(1, MOST_CORES) as u32
}

/// `None` unless it is a link that can use several.
fn bytes_per_core(command: &Command) -> Option<u64> {
    let has = |is_sought: fn(&str) -> bool| command.words().any(is_sought);
    if has(|it| it == "-c") {
        None
    } else if has(|it| it.starts_with("-flto=") && !matches!(it, "-flto=full" | "-flto=1")) {
        Some(OPTIMISED_BYTES_PER_CORE)
    } else {
        has(|it| matches!(it, "-fuse-ld=lld" | "-fuse-ld=mold")).then_some(LINKED_BYTES_PER_CORE)
    }
}

#[test]
fn only_a_link_that_works_in_parallel_may_get_several_cores() {
    let is_wide = |line| bytes_per_core(&super::command::tests::command(line)).is_some();
    assert!(["cc -flto=auto a.o", "clang -fuse-ld=lld a.o"].into_iter().all(is_wide));
    assert!(!["cc -flto=auto -c a.c", "cc -flto a.o", "cc a.o"].into_iter().any(is_wide));
}
