//! The files and lines in a backtrace.

use rand::{Rng, SeedableRng, rngs::StdRng};
use wasmparser::{Parser, Payload};

use crate::{
    fake::{Farm, failure},
    wasi::{run, spec},
};

/// A program whose `$start` calls `$crash` after the lines of `filler`. Its debug information
/// gives each instruction its line in the text.
fn program(filler: &str) -> Vec<u8> {
    let text = format!(
        r#"(module (memory (export "memory") 1) (func $start (export "_start")
            {filler} call $crash
            nop)
        (func $crash
            (i32.store (i32.const -16) (i32.const 0))
            nop)
        (global $overflowed_stack_pointer (mut i32) (i32.const -16)))"#
    );
    let mut parser = wat::Parser::new();
    parser.generate_dwarf(wat::GenerateDwarf::Lines);
    parser.parse_str(Some("tool.wat".as_ref()), text).unwrap()
}

async fn backtrace(farm: &Farm, wasm: Vec<u8>) -> Vec<String> {
    let args = ([""; 0], [""; 0], (), [(); 0]);
    failure(run(farm, spec(farm, &wasm.into(), "tool", args, "").await).await).backtrace
}

#[tokio::test]
async fn lines_are_those_of_the_module_as_it_was_before_it_was_rewritten() {
    // The rewrite shortens each fill, and adds epoch checks to a long stretch of loads.
    let fills = "(memory.fill (i32.const 0) (i32.const 0) (memory.size))\n";
    let loads = "(drop (i32.load (i32.const 0)))\n";
    for (line, count) in [(fills, 0), (fills, 50), (loads, 20_000)] {
        let frames = backtrace(&Farm::new(), program(&line.repeat(count))).await;
        let frames = Vec::from_iter(frames.iter().map(|it| it.rsplit_once(':').unwrap().0));
        let expected = [
            format!("crash (./tool.wat:{}", count + 5),
            format!("start (./tool.wat:{}", count + 2),
        ];
        assert_eq!(frames, expected);
    }
}

#[tokio::test]
async fn a_module_whose_debug_information_is_damaged_still_runs() {
    let (farm, sound, mut random) = (Farm::new(), program(""), StdRng::seed_from_u64(1));
    let debug_bytes = |payload| match payload {
        Ok(Payload::CustomSection(it)) if it.name().starts_with(".debug_") => {
            it.data_offset()..it.range().end
        }
        _ => 0..0,
    };
    let offsets = Vec::from_iter(Parser::new(0).parse_all(&sound).flat_map(debug_bytes));
    assert!(!offsets.is_empty());
    for offset in offsets {
        let mut damaged = sound.clone();
        damaged[offset] = random.random();
        let frames = backtrace(&farm, damaged).await;
        assert!(frames.last().unwrap().starts_with("start"), "{frames:?}");
    }
}
