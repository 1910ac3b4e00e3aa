# A compile gave one user another's random bytes

**Found** by independent testing of commands.

**How it showed.** A second user got the first one's output of `as --defsym KEY=$SRANDOM`, and of `ld --build-id=uuid`.

**Cause.** Every `$` in a compile was excused, for the sake of `$ORIGIN`, and no flag was looked at.

**Fix.** A compile may have only plain variables, and none that the shell draws. `--build-id=uuid`, `-wrapper` and Rust's procedural macros also end its sharing.
Sharing only what has no shell was rejected, since every step of a build has one. Watching for `getrandom` was too, since glibc's allocator calls it in every program.

**Cost.** Such compiles are not reused by default.

**Test.** `a_line_that_can_see_chance_or_the_clock_is_not_repeatable` in `crates/command/src/known.rs`.

## Draws that no word shows

A source, a response file or a plugin could still ask for random bytes. Tracing gcc 12, clang 14 and rustc showed what ordinary compiles draw.

| Command | Draws |
|---|---|
| Any, in glibc | `getrandom` of 8 bytes |
| clang | `getrandom` of 4 bytes, eight times for a temporary name |
| `gcc -flto` | Opens `/dev/urandom`, and reads 8 bytes |
| rustc | `getrandom` of 16 bytes, marked insecure |

So the first plan, to end sharing at any open, would have ended it for `-flto`. The devices of a compile that may be shared are now files that the node serves (`native/view/chance.rs`).
One read of up to 8 bytes for each open is a seed. Anything else, or a larger secure `getrandom`, is a draw, and that result is never reused.
A compiler calls `fstat` on what a source names, so even four embedded bytes count. The vDSO is refused its key, and so passes each request on.

**Cost.** A compile that draws from a device runs twice, the second time with the real one. The sandbox's version is raised, so no earlier result is reused.

**Tests.** `only_a_compile_that_draws_more_than_seeds_is_said_to`, and `a_compile_that_a_file_sends_to_a_random_device_*`.

## Plugins

A plugin that draws a few bytes at a time makes the very calls that clang does, and `rdrand` makes none.
Ending reuse when a compiler loads code from outside its own folder was weighed, but would end it for every compiler from Nix or Spack.
So a command that names a plugin, as with `-fplugin` or `-Wl,-plugin`, is no longer a compile, and is not shared. `kiln ninja` and `kiln exec` also read response files and specs files for those flags.

## Programs that only have a compiler's name

A node went by the command's words. So it shared a shell that was called `cc`, and a plugin that only a response file named if a task started the compile.

| Option | Verdict |
|---|---|
| Share only what is declared `shared` | Moves the same guess to `kiln ninja` and `kiln exec`, and ends the sharing of tasks' compiles. |
| Give compiles fixed seeds | Both users then get the same key, and anybody can compute it. |
| Refuse seeds | `arc4random` aborts, and clang calls it. |
| Share after two runs agree | The first colleague reuses nothing. |
| Trust only programs in the image's `/usr` | Studios keep toolchains in their projects. |
| **Look in each program's bytes for a string of its toolchain** | Chosen. A node reads each program once. A compiler that is not recognised loses only its sharing. |

The assembler, the linker and GCC's helpers are checked too, and the node reads response files itself. The strings were found in gcc 12, binutils 2.40, clang and lld 14, ccache, nasm and rustc. Those for Intel's compilers, flang, LDC, nvcc, tcc and yasm have not been tried.
A program that holds such a string on purpose is still taken for a compiler. The sandbox's version is raised, so no earlier result is reused.

**Tests.** `a_compile_that_builds_a_key_of_seeds_*`, `a_compile_with_a_plugin_*` and `a_compile_is_not_shared_if_*`.
