//! What a command can learn of its machine, other than through files.

use std::collections::BTreeSet;

use kiln_types::Platform;
use rustix::process::{Resource, Rlimit, getrlimit};

/// Raise this whenever the sandbox changes anything that a command can see, or stored results may be wrong.
const SANDBOX_VERSION: u32 = 9;
/// The oldest kernel that is supported, and the one whose calls the filter allows.
pub(crate) const KERNEL_RELEASE: &str = "6.6.0";

/// Limits that programs look at or meet, and so should not be inherited. Each is given as the usual
/// value and the most that a program may raise it to. A core limit of 1 is how the kernel is told not
/// to run the host's handler of crashes either.
const RESOURCE_LIMITS: [(Resource, u64, u64); 11] = [
    (Resource::Nofile, 1024, 65_536),
    (Resource::Stack, 8 << 20, u64::MAX),
    (Resource::Core, 1, 1),
    (Resource::Memlock, 64 << 10, 64 << 10),
    (Resource::Nice, 0, 0),
    (Resource::Rtprio, 0, 0),
    (Resource::Msgqueue, 0, 0),
    (Resource::Cpu, u64::MAX, u64::MAX),
    (Resource::Fsize, u64::MAX, u64::MAX),
    (Resource::Data, u64::MAX, u64::MAX),
    (Resource::As, u64::MAX, u64::MAX),
];

/// The lines of `/proc/cpuinfo` that a program can also learn from the processor itself, on x86-64
/// and then on Arm. `gcc -march=native` reads the model and the caches as well as the features.
const PROCESSOR_FIELDS: [&str; 10] = [
    "vendor_id",
    "cpu family",
    "model",
    "model name",
    "cache size",
    "flags",
    "Features",
    "CPU implementer",
    "CPU architecture",
    "CPU part",
];

/// The lines of `/proc/cpuinfo` that commands are shown.
pub(crate) fn describe_processor(cpuinfo: &str) -> String {
    let is_shown = |line: &&str| {
        line.split_once(':').is_some_and(|it| PROCESSOR_FIELDS.contains(&it.0.trim()))
    };
    // Each counts once, so that the number of cores does not matter but each kind of core does.
    let mut seen = BTreeSet::new();
    cpuinfo
        .lines()
        .filter(is_shown)
        .filter(|it| seen.insert(*it))
        .flat_map(|it| [it, "\n"])
        .collect()
}

/// Commands' limits. None can be above this process's own hard limit, so they are in the platform.
pub(crate) fn resource_limits() -> [(Resource, Rlimit); RESOURCE_LIMITS.len()] {
    RESOURCE_LIMITS.map(|(resource, usual, most)| {
        let most = most.min(getrlimit(resource).maximum.unwrap_or(u64::MAX));
        (resource, Rlimit { current: Some(usual.min(most)), maximum: Some(most) })
    })
}

/// The kernel's release, the host's name, and the machine's cores and memory are not part of it,
/// because the sandbox gives its own answers for those.
pub(crate) fn of(processor: &str, page_bytes: usize) -> Platform {
    let limits = resource_limits().map(|(_, limit)| limit.maximum);
    let all = (SANDBOX_VERSION, std::env::consts::ARCH, page_bytes, processor, limits);
    let hash = blake3::hash(&postcard::to_stdvec(&all).expect("plain data always encodes"));
    Platform(u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index])))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_a_program_can_learn_changes_the_platform() {
        let core = |number, mhz, flags| {
            format!(
                "processor\t: {number}\nmodel\t\t: 1\ncpu MHz\t\t: {mhz}\nflags\t\t: {flags}\n\n"
            )
        };
        let of = |cpuinfo: &str, page_bytes| of(&describe_processor(cpuinfo), page_bytes);
        let small = of(&core(0, 2000, "sse2"), 4096);
        assert_eq!(small, of(&(core(0, 3000, "sse2") + &core(1, 900, "sse2")), 4096));
        assert_ne!(small, of(&core(0, 2000, "sse2 avx2"), 4096));
        assert_ne!(small, of(&core(0, 2000, "sse2"), 16384));
    }
}
