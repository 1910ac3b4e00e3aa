# A crate with a C file built to other bytes in another folder

**Found** independently, at bdb6977.

**How it showed.** Two checkouts gave two handles for one crate, so they shared no results.

**Cause.** Paths were remapped only for rustc. Clang put its working folder, and the sysroot's, in the debug information and in `__FILE__`.

**Fix.** The wrapper for clang remaps the workspace, Cargo's home, the target folder and its own folders. It is made once more, in a new folder of the
cache, and such modules' results are computed once more.

**Test.** `a_crate_with_c_inside_gives_the_same_bytes_in_any_folder` in `crates/cli/tests/writing/rebuilding.rs`. It was seen to fail without the fix.
The script and its control now hold.
