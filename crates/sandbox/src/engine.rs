//! How Wasmtime is configured. `journal/sandbox.md` has the measurements behind each choice.

use std::num::NonZeroUsize;

use wasmparser::WasmFeatures;
use wasmtime::{Config, Enabled, Engine, PoolingAllocationConfig};

use crate::MAX_MEMORY_BYTES;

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

/// How much of a finished guest's memory is reset in place, rather than given back to the kernel.
const KEPT_MEMORY_BYTES: usize = 256 << 10;

/// The engine in which a node runs guests.
pub(crate) fn new(max_guests: u32, canonical_nans: bool) -> wasmtime::Result<Engine> {
    Engine::new(&config(max_guests, canonical_nans))
}

/// The engine that compiles one module. An address map tells which instruction each frame of a
/// backtrace is at. It makes the compiled module larger, and is useless without debug information.
pub(crate) fn for_compiling(canonical_nans: bool, address_map: bool) -> wasmtime::Result<Engine> {
    Engine::new(config(1, canonical_nans).generate_address_map(address_map))
}

fn config(max_guests: u32, canonical_nans: bool) -> Config {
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
        .allocation_strategy(pool(max_guests));
    config
}

fn pool(max_guests: u32) -> PoolingAllocationConfig {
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
        pool.pagemap_scan(Enabled::Auto).linear_memory_keep_resident(KEPT_MEMORY_BYTES);
    }
    pool
}
