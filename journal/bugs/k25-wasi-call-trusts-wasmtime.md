# The `wasi` call was sound only while Wasmtime did not copy a list

**Found** by reading, at bdb6977.

**How it showed.** It was not seen in a run, and cannot be with this version of Wasmtime.

**Cause.** The call makes a slice of all that lies between two bytes of the guest's memory, and nothing checked that they are not copies. It also
rebuilt a pointer from an address whose provenance it had not exposed.

**Fix.** It exposes the provenance. The sandbox no longer compiles if a `WasmList` owns an allocation, or lends its bytes from itself and not from the
store. The `unsafe` block stays, since Wasmtime gives a host call no other way to a component's memory. A Wasmtime that kept copies in the store would
pass both checks, and fail every test of a task's files.

**Test.** The two constants in `crates/sandbox/src/guest/files.rs`. They cannot be made to fail without another Wasmtime.

**Still open.** The call is still sound only for a Wasmtime that keeps no copies.
