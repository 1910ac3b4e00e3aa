# A Go program's working folder was its first mount

**Found** independently, at bdb6977.

**How it showed.** esbuild wrote `bundle.js` into `/lib`, and could not find `src/a.js`.

**Cause.** Go takes descriptor 3 for its working folder, and the root had the last descriptor.

**Fix.** The root is descriptor 3, and the mounts follow in their order. A program that assumes that descriptor 3 is its first mount now gets the
root, which differs from `wasmtime run`. The WASI test suite was not run again.

**Test.** `the_first_preopened_folder_is_the_root` in `crates/wasi/tests/files/mounts.rs` failed with the fix switched off. The script holds, with its
trigger and without.
