# A Go program that was linked with `-buildid=` still wrote `index.js` as `in/dex.js`

**Found** independently, at caaf656.

**How it showed.** `kiln exec -o .` replaced the user's file, and exited 0.

**Cause.** [The earlier fix](go-program-writes-into-a-mount.md) knew Go only by a custom section, which may be left out or stripped.

**Fix.** It is known by the name `runtime.goexit` in its data, which the runtime needs. [A later fix](go-program-that-hides-its-names.md) covers a program that hides its functions' names.
The cache of compiled modules has a new format, so each module is compiled once more.

**Test.** `a_program_with_the_imports_of_gos_runtime_has_its_mounts_named_with_a_final_slash` in `crates/sandbox/tests/sandbox/wasi.rs`, which now has these cases. It was seen to fail without the two fixes for Go. The script and its control hold.
