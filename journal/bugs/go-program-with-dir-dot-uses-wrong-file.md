# With `kiln exec --dir .`, a Go program that named `.gen/v.js` read and wrote `gen/v.js`

**Found** independently, at caaf656.

**How it showed.** esbuild compiled the wrong file, overwrote another, and exited 0.

**Cause.** [An earlier fix](go-program-writes-into-a-mount.md) missed it. The root was preopened under the name `.`, which Go strips as a bare prefix.

**Fix.** A Go program's root is always called `/`.

**Test.** `a_program_with_the_imports_of_gos_runtime_has_its_mounts_named_with_a_final_slash` in `crates/sandbox/tests/sandbox/wasi.rs`, which now has these cases. It was seen to fail without the two fixes for Go. The script and its control hold.
