//! No calls, with any arguments and any memory, make the host panic or break its contract.

use kiln_wasi::{FUNCTIONS, Halt, MAX_PARAMS, ProcessSetup};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{
    guest::{Guest, now},
    host::folder,
};

/// Paths for the first addresses to point into. Then come a vector for each end of memory.
const TEXT: &[u8] = b"a/b/../l/./c//d\0\xff";
const MEMORY_BYTES: usize = 1024;

/// One byte is an argument. Most are small, and the rest are at the edges of their ranges.
fn argument(byte: u8) -> u64 {
    const EDGES: [u64; 8] = [255, 1016, 1024, 1 << 20, 1 << 31, 1 << 32, 1 << 63, 0];
    match byte {
        0..128 => u64::from(byte % 8),
        128..224 => u64::from(byte - 128),
        _ => EDGES[usize::from(byte % 8)].wrapping_sub(u64::from(byte / 8 % 4)),
    }
}

fn run(input: &[u8]) -> &'static str {
    let sources = folder("a/b/c=bytes a/l->b l->l b=file c/d/ d->/tmp");
    let prints_to_log = input.len().is_multiple_of(2);
    let setup =
        ProcessSetup { args: vec!["tool".into()], prints_to_log, ..ProcessSetup::default() };
    let Guest { mut host, mut process, .. } = Guest::with(&[("/src", &sources)], setup);
    host.limit_bytes = 4 << 20;
    let mut memory = [TEXT, &[0; 15], &[0, 0, 0, 0, 9, 0, 0, 0, 0, 3, 0, 0, 0, 1, 0, 0]].concat();
    memory.resize(MEMORY_BYTES, 0);
    let mut bytes = input.iter().copied();
    while let Some(byte) = bytes.next() {
        let number = usize::from(byte % 50);
        let Some(function) = FUNCTIONS.get(number) else {
            let address = usize::from(bytes.next().unwrap_or(0));
            memory[address] = bytes.next().unwrap_or(0);
            continue;
        };
        let mut args = [0; MAX_PARAMS];
        args[..function.params.len()].fill_with(|| argument(bytes.next().unwrap_or(0)));
        match now(process.call(&mut host, &mut memory, number as u32, args)) {
            Ok(_) => {}
            Err(Halt::Exited(_)) => break,
            Err(_) => return "over a limit",
        }
    }
    _ = now(process.store_folder(&mut host, "/"));
    _ = now(process.finish(&mut host));
    if host.stored_bytes > 0 { "wrote" } else { "wrote nothing" }
}

#[test]
fn fuzz_wasi_calls() {
    let mut rng = StdRng::seed_from_u64(1);
    let seeds = (0..2000).map(|_| (0..400).map(|_| rng.random()).collect());
    kiln_fuzz::fuzz("wasi_calls", seeds, &["wrote", "wrote nothing"], run);
}
