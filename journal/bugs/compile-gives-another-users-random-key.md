# A compile gave one user another's random bytes

**Found** by independent testing of commands.

**How it showed.** A second user got the first one's output of `as --defsym KEY=$SRANDOM`, and of `ld --build-id=uuid`.

**Cause.** Every `$` in a compile was excused, for the sake of `$ORIGIN`, and no flag was looked at.

**Fix.** A compile may have only plain variables, and none that the shell draws. `--build-id=uuid`, `-wrapper` and Rust's procedural macros also end its sharing.
Sharing only what has no shell was rejected, since every step of a build has one. Watching for `getrandom` was too, since glibc's allocator calls it in every program.

**Cost.** Such compiles are not reused by default.

**Test.** `a_line_that_can_see_chance_or_the_clock_is_not_repeatable` in `crates/command/src/known.rs`.

**Still open.** A compile whose source, response file or plugin asks for random bytes, as `.incbin "/dev/urandom"` does.
