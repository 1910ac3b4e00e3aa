# With a mount at `/in`, esbuild's `index.js` was written as `in/dex.js`

**Found** independently, at d3f51a3.

**How it showed.** `kiln exec` exited 0. With `-o .` it would have replaced a source of that name.

**Cause.** Go's runtime picks a preopened folder by a bare prefix of the path, under any host.

**Fix.** A module with Go's `go:buildid` section is given its mounts' names with a final slash. Other programs may look for the exact name, and get it
as before.

**Test.** `a_program_with_the_imports_of_gos_runtime_has_its_mounts_named_with_a_final_slash` in `crates/sandbox/tests/sandbox/wasi.rs`. It was seen to fail without the fix. The
script and its control now hold.
