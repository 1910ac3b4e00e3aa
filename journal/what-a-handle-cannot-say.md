# Wrong results that no change to Kiln can tell from right ones

An independent reading of the promises listed these as wrong results under default settings. In each, two situations that need different answers reach Kiln as the same input.
None was changed.

| Complaint | The two situations |
|---|---|
| `kiln get` turns mode 600 into 644. | A file's handle is the hash of its bytes, so a private file and a public one with those bytes have one handle. A folder could carry a table of modes, but then checkouts under different umasks would have different handles and share no results. Making every download private would break serving or sharing outputs. `umask 077` does that on request. |
| A task's `Command` sees hard links across two mounts as copies. | A task has two trees, which are values. They are the same two handles whether or not their files were linked where they came from. Mounting the folder above both keeps the links. |
| `make` misjudges a mounted handle's times. | A tree with a stale output and one with a fresh output may differ only in their times, and then have one handle. Equal times for all files would make every output look fresh. [Refusing programs that compare times](file-times.md) needs a guess that has failed before. |
| `std::fs::copy` in a task drops the executable bit. | WASI has no modes, so the standard library opens, reads and writes. A program that makes a plain file of the same bytes makes the same calls. `fs::rename` and `fs::hard_link` keep the bit. |
| A program that holds a toolchain's string on purpose is shared as a compiler. | Clang draws seeds and leaves no trace of them, and the impostor draws the same seeds and keeps them. With `rdrand` it makes no call at all. [The other designs](bugs/compile-gives-another-users-random-key.md) end the sharing of real compiles. Only a user who runs that very program on the same inputs gets the result. |
| A task without `clock` sees a simulated time. | The capability exists to withhold the time. Failing the task at its first read was weighed, but `Instant::now` and `SystemTime::now` are the same calls in a library that only logs or times itself. |
| Two crates with different features may serialize a shared type differently. | Each crate is a module of its own, and a node sees only bytes. Building all with the same features would tie each module's results to the other crates' manifests. |

The same list said that a symlink with several names becomes several symlinks. That had been mended already: see `a_symlink_with_two_names_stays_one`.

It also found that the manual both reuses nonzero exit codes and says that a failure is never reused. A WASI program that saw no clock gives that code again on the same inputs, so the reuse is right, and the sentence was too broad.
