//! What a command can learn of its machine, other than through files.

use std::{collections::BTreeSet, fs, io};

use kiln_types::Platform;

/// Raise this whenever the sandbox changes anything that a command can see.
const SANDBOX_VERSION: u32 = 1;

/// The lines of `/proc/cpuinfo` that a program can also learn from the processor itself, on x86-64
/// and then on Arm. `gcc -march=native` reads the model and the caches as well as the features.
const PROCESSOR_FIELDS: [&str; 9] = [
    "vendor_id",
    "cpu family",
    "model",
    "cache size",
    "flags",
    "Features",
    "CPU implementer",
    "CPU architecture",
    "CPU part",
];

/// The kernel's release, the host's name, and the machine's cores and memory are not part of it,
/// because the sandbox gives its own answers for those.
pub(crate) fn of_this_machine() -> io::Result<Platform> {
    Ok(of(&fs::read_to_string("/proc/cpuinfo")?, rustix::param::page_size()))
}

fn of(cpuinfo: &str, page_bytes: usize) -> Platform {
    let fields = cpuinfo.lines().filter_map(|line| line.split_once(':'));
    let fields = fields.map(|(name, value)| (name.trim(), value.trim()));
    // A set, so that the number of cores does not matter but each kind of core does.
    let fields = BTreeSet::from_iter(fields.filter(|it| PROCESSOR_FIELDS.contains(&it.0)));
    let all = (SANDBOX_VERSION, std::env::consts::ARCH, page_bytes, fields);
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
        let small = of(&core(0, 2000, "sse2"), 4096);
        assert_eq!(small, of(&(core(0, 3000, "sse2") + &core(1, 900, "sse2")), 4096));
        assert_ne!(small, of(&core(0, 2000, "sse2 avx2"), 4096));
        assert_ne!(small, of(&core(0, 2000, "sse2"), 16384));
    }
}
