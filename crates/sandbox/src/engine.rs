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
const MAX_CORE_INSTANCES: u32 = 64;
pub(crate) const CAPTURED_FRAMES: usize = 48;

/// How much of a finished guest's memory is reset in place, rather than given back to the kernel.
const KEPT_MEMORY_BYTES: usize = 256 << 10;

pub(crate) fn new(max_guests: u32) -> wasmtime::Result<Engine> {
    let mut config = Config::new();
    config
        .wasm_features(WasmFeatures::all(), false)
        .wasm_features(FEATURES, true)
        .epoch_interruption(true)
        // A reused result must be what any node would have computed.
        .cranelift_nan_canonicalization(true)
        .wasm_backtrace_max_frames(NonZeroUsize::new(CAPTURED_FRAMES))
        .generate_address_map(false)
        .allocation_strategy(pool(max_guests));
    Engine::new(&config)
}

fn pool(max_guests: u32) -> PoolingAllocationConfig {
    let mut pool = PoolingAllocationConfig::new();
    pool.total_component_instances(max_guests)
        .total_stacks(max_guests)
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
