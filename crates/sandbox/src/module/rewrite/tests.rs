//! Runs modules as they were written and as they are rewritten, and compares the two.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use wasmtime::{Config, Engine, Instance, Memory, Module, Store, Trap, UpdateDeadline};

use super::rewrite;

const PIECE: u32 = 1 << 20;
const PAGE: u32 = 1 << 16;

/// An instance that counts its epoch checks.
struct Subject {
    store: Store<u64>,
    instance: Instance,
    memory: Memory,
}

impl Subject {
    /// The original and the rewritten.
    fn pair(pages: u32, functions: &str) -> [Self; 2] {
        let text = format!(
            r#"(module (import "" "" (func)) (memory (export "memory") {pages}) {functions})"#
        );
        let wasm = wat::parse_str(text).unwrap();
        [Self::new(&wasm), Self::new(&rewrite(&wasm).unwrap())]
    }

    fn new(wasm: &[u8]) -> Self {
        let engine = Engine::new(Config::new().epoch_interruption(true)).unwrap();
        let mut store = Store::new(&engine, 0);
        store.epoch_deadline_callback(|mut store| {
            *store.data_mut() += 1;
            Ok(UpdateDeadline::Continue(0))
        });
        let imports = [wasmtime::Func::wrap(&mut store, || {}).into()];
        let module = Module::from_binary(&engine, wasm).unwrap();
        let instance = Instance::new(&mut store, &module, &imports).unwrap();
        Self { memory: instance.get_memory(&mut store, "memory").unwrap(), store, instance }
    }

    /// Gives how many checks the call passed.
    fn call(&mut self, name: &str, args: (u32, u32, u32)) -> Result<u64, Trap> {
        *self.store.data_mut() = 0;
        let function = self.instance.get_typed_func::<_, ()>(&mut self.store, name).unwrap();
        let ended = function.call(&mut self.store, args);
        ended.map(|()| *self.store.data()).map_err(|error| error.downcast().unwrap())
    }

    fn bytes(&mut self) -> &mut [u8] {
        self.memory.data_mut(&mut self.store)
    }
}

const BULK: &str = r#"
    (func (export "fill") (param i32 i32 i32) (memory.fill (local.get 0) (local.get 1) (local.get 2)))
    (func (export "copy") (param i32 i32 i32) (memory.copy (local.get 0) (local.get 1) (local.get 2)))"#;

/// Makes each call in both, and compares how it ends and the top `window_bytes` of memory. A write
/// that wrapped round would show at the bottom, which is compared too. Gives how many trapped.
fn compare(pages: u32, window_bytes: usize, calls: impl Iterator<Item = (u32, u32, u32)>) -> usize {
    let mut pair = Subject::pair(pages, BULK);
    let top = pair[0].bytes().len() - window_bytes;
    let mut noise = vec![0; window_bytes];
    StdRng::seed_from_u64(0).fill(&mut noise[..]);
    let mut trap_count = 0;
    for (name, args) in calls.flat_map(|args| [("copy", args), ("fill", args)]) {
        let [original, rewritten] = pair.each_mut().map(|subject| {
            subject.bytes()[top..].copy_from_slice(&noise);
            (subject.call(name, args).map(drop), subject.bytes())
        });
        assert_eq!(original.0, rewritten.0, "{name} {args:?}");
        assert!(original.1[top..] == rewritten.1[top..], "{name} {args:?}");
        assert!(original.1[..256] == rewritten.1[..256], "{name} {args:?}");
        trap_count += usize::from(original.0.is_err());
    }
    trap_count
}

#[test]
fn short_fills_and_copies_match_at_every_overlap_and_at_the_end_of_memory() {
    for pages in [1, 65_536] {
        let end = PAGE.wrapping_mul(pages);
        let places = || (0..72).map(move |back| end.wrapping_sub(back)).chain([u32::MAX - 8]);
        let pairs = places().flat_map(|to| places().map(move |from| (to, from)));
        let calls = pairs.flat_map(|(to, from)| (0..36).map(move |len| (to, from, len)));
        let trap_count = compare(pages, 256, calls);
        assert!((50_000..250_000).contains(&trap_count), "{trap_count}");
    }
}

#[test]
fn long_fills_and_copies_match_at_every_kind_of_overlap_and_trap_before_they_write() {
    const WINDOW: u32 = 4 * PIECE;
    for pages in [WINDOW / PAGE, 65_536] {
        let (rng, base) =
            (&mut StdRng::seed_from_u64(1), PAGE.wrapping_mul(pages).wrapping_sub(WINDOW));
        let mut near_a_piece = |most: u32| {
            let nudge = *[0, 0, 1, -1, 4097, -4097].choose(rng).unwrap();
            (rng.random_range(0..=most) * PIECE).saturating_add_signed(nudge)
        };
        let calls =
            (0..300).map(|_| (base + near_a_piece(2), base + near_a_piece(2), near_a_piece(4)));
        let wrapping = [
            (base + 1, base + 1, u32::MAX),
            (base + PIECE, base + 2, 0_u32.wrapping_sub(PIECE) + 1),
        ];
        let trap_count = compare(pages, WINDOW as usize, calls.chain(wrapping));
        assert!((100..400).contains(&trap_count), "{trap_count}");
    }
}

#[test]
fn a_long_fill_or_copy_is_checked_at_every_piece() {
    let [mut original, mut rewritten] = Subject::pair(512, BULK);
    for (name, to, from) in [("fill", 0, 0), ("copy", 0, 1), ("copy", 1, 0)] {
        assert!(original.call(name, (to, from, 30 * PIECE)).unwrap() < 4);
        assert!(rewritten.call(name, (to, from, 30 * PIECE)).unwrap() >= 30);
    }
}

/// How many checks the rewriting adds to 100 nested calls, if each runs `tail` after the next returns.
fn added_checks(tail: &str) -> u64 {
    let function = format!(
        r#"(func $f (export "f") (param i32 i32 i32)
             (if (i32.lt_u (local.get 0) (i32.const 100))
               (then (call $f (i32.add (local.get 0) (i32.const 1)) (local.get 1) (local.get 2))))
             {tail})"#
    );
    let [original, rewritten] = Subject::pair(1, &function).map(|mut it| it.call("f", (0, 0, 1)));
    rewritten.unwrap() - original.unwrap()
}

#[test]
fn no_path_out_of_a_deep_recursion_or_through_a_long_function_escapes_the_checks() {
    let stores = |count| "(i32.store (local.get 0) (local.get 1))".repeat(count);
    let (work, half) = (stores(20), stores(10));
    assert_eq!(added_checks(&stores(2)), 0);
    for tail in [
        work.clone(),
        format!("{work} (return)"),
        format!("{work} (br_if 0 (local.get 2)) (loop)"),
        format!("(block {work} (br_table 0 1 (local.get 2))) (loop)"),
        format!("(block {half} (br_if 0 (local.get 2)) (loop)) {half}"),
        format!("{half} (if (local.get 1) (then (loop))) {half}"),
        format!("(if (local.get 2) (then {work}) (else (loop)))"),
        format!("{half} (if (local.get 1) (then (loop)) (else {half}))"),
    ] {
        assert!(added_checks(&tail) >= 100, "{tail}");
    }
    assert!(added_checks(&format!("(loop) {}", stores(12_000))) >= 300);
}
