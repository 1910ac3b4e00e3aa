//! How Wasmtime is configured. `journal/sandbox.md` has the measurements behind each choice.

use std::num::NonZeroUsize;

use wasmparser::WasmFeatures;
use wasmtime::{Config, Enabled, Engine, PoolingAllocationConfig};

use crate::{MAX_MEMORY_BYTES, SandboxConfig};

/// What a module may use. Threads, garbage collection, native async and the rest stay off.
pub(crate) const FEATURES: WasmFeatures = WasmFeatures::WASM2
    .difference(WasmFeatures::GC_TYPES)
    .union(WasmFeatures::COMPONENT_MODEL)
    .union(WasmFeatures::EXTENDED_CONST)
    .union(WasmFeatures::TAIL_CALL);

pub(crate) const MAX_TABLES: u32 = 3;
pub(crate) const MAX_TABLE_ELEMENTS: usize = 100_000;
pub(crate) const MAX_CORE_INSTANCES: u32 = 64;
const CAPTURED_FRAMES: usize = 48;

/// A guest's stack. It is twice Wasmtime's default, which clang overflows on an expression of 333
/// terms. A deeper stack takes longer to unwind, so `MAX_TAIL` in `sandbox/module/rewrite/gaps.rs` must
/// shrink as this grows.
const STACK_BYTES: usize = 1 << 20;
/// Host calls run on the guest's stack, and have this much more.
const HOST_STACK_BYTES: usize = 3 << 19;
pub(crate) const NATIVE_STACK_BYTES: usize = STACK_BYTES + HOST_STACK_BYTES;
/// How much of a finished guest's stack is kept in memory for the next.
const KEPT_STACK_BYTES: usize = 32 << 10;

/// The least and the most of a finished guest's memory that is reset in place, rather than given back to
/// the kernel. A tiny Python task changes about 800 KiB, and copying one of those pages again
/// interrupts every core that runs a guest.
const KEPT_MEMORY_BYTES: [u64; 2] = [256 << 10, 1 << 20];
/// Nothing frees that memory, so more than the least may add up to only one part in this many of the node's.
const KEPT_MEMORY_SHARE: u64 = 16;

/// The engine in which a node runs guests.
pub(crate) fn new(sandbox: &SandboxConfig) -> wasmtime::Result<Engine> {
    let pool = pool(sandbox.max_guests, sandbox.memory_bytes);
    Engine::new(&config(pool, sandbox.canonical_nans))
}

/// The engine that compiles one module. An address map tells which instruction each frame of a
/// backtrace is at. It makes the compiled module larger, and is useless without debug information.
pub(crate) fn for_compiling(canonical_nans: bool, address_map: bool) -> wasmtime::Result<Engine> {
    Engine::new(config(pool(1, 0), canonical_nans).generate_address_map(address_map))
}

fn config(pool: PoolingAllocationConfig, canonical_nans: bool) -> Config {
    let mut config = Config::new();
    config
        .wasm_features(WasmFeatures::all(), false)
        .wasm_features(FEATURES, true)
        .epoch_interruption(true)
        // This copies no memory. It is the only way to read the stack pointer of a guest that has trapped.
        .coredump_on_trap(true)
        .max_wasm_stack(STACK_BYTES)
        .async_stack_size(NATIVE_STACK_BYTES)
        // Otherwise each stack in the pool would stay as large as any guest had ever made it.
        .async_stack_zeroing(true)
        .cranelift_nan_canonicalization(canonical_nans)
        .wasm_backtrace_max_frames(NonZeroUsize::new(CAPTURED_FRAMES))
        .generate_address_map(false)
        .allocation_strategy(pool);
    config
}

fn pool(max_guests: u32, memory_bytes: u64) -> PoolingAllocationConfig {
    let mut pool = PoolingAllocationConfig::new();
    pool.total_component_instances(max_guests)
        .total_stacks(max_guests)
        .async_stack_keep_resident(KEPT_STACK_BYTES)
        .total_memories(max_guests)
        .max_memories_per_component(1)
        .max_memory_size(MAX_MEMORY_BYTES as usize)
        .total_tables(max_guests.saturating_mul(MAX_TABLES))
        .max_tables_per_component(MAX_TABLES)
        .max_tables_per_module(MAX_TABLES)
        .table_elements(MAX_TABLE_ELEMENTS)
        .table_keep_resident(16 << 10)
        .total_core_instances(max_guests.saturating_mul(MAX_CORE_INSTANCES))
        .max_core_instances_per_component(MAX_CORE_INSTANCES)
        .max_core_instance_size(4 << 20)
        .max_component_instance_size(8 << 20)
        .max_unused_warm_slots(16);
    // Without the scan, resetting in place would touch pages that the guest never did.
    if PoolingAllocationConfig::is_pagemap_scan_available() {
        let kept_bytes = kept_memory_bytes(max_guests, memory_bytes);
        pool.pagemap_scan(Enabled::Auto).linear_memory_keep_resident(kept_bytes as usize);
    }
    pool
}

fn kept_memory_bytes(max_guests: u32, memory_bytes: u64) -> u64 {
    let [least, most] = KEPT_MEMORY_BYTES;
    (memory_bytes / KEPT_MEMORY_SHARE / u64::from(max_guests.max(1))).clamp(least, most)
}

#[test]
fn only_a_large_node_keeps_more_of_its_finished_guests() {
    let kept_kib = [1, 7, 16, 32, 1024].map(|gib| kept_memory_bytes(2048, gib << 30) >> 10);
    assert_eq!(kept_kib, [256, 256, 512, 1024, 1024]);
}
