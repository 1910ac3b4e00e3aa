# A Go program that hid its functions' names still wrote `index.js` as `in/dex.js`

**Found** by reading [the last fix](go-program-without-build-id-writes-into-a-mount.md), at b2310fb. A real program, with one letter of `runtime.goexit` changed, showed it.

**Cause.** Both fixes looked for something that a Go program can do without.

**Options.** A final slash for every program, or no preopened mounts, would break those that look for a mount by its exact name, as Zig's can. The host cannot repair the call: `/index.js` and
`/in/dex.js` arrive as the same descriptor and path.

**Fix.** The safe names go to every program that imports the four calls which Go's scheduler needs. An empty, stripped program from Go 1.26 has them all. Other programs may match, and the C library takes either form.
One that has all four and wants the exact name now fails to find it, which is at least loud.

**Test.** `a_program_with_the_imports_of_gos_runtime_has_its_mounts_named_with_a_final_slash` in `crates/sandbox/tests/sandbox/wasi.rs`. It replaces the test of the name, with the same cases.
