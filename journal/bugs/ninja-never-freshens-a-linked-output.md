# A step that hard-links its own output can be stale for ever

**Found** independently, at f6924c37.

**How it showed.** Build `a` from `../src` with `rm -f a; echo x >a; ln -f a b`. Then edit `src`. From then on every `kiln ninja` starts a job, until `ninja` runs the step. With `cp` for `ln`, only the first does.

A CMake program whose `POST_BUILD` commands included `cmake -E create_hardlink m m2` was linked again by every build, with a `ran` of 1, once its shared library had changed.
`ninja -d explain` said that `m` was older than that library. The program was right.

**Cause.** The output comes back with the same bytes, so only its time is to be set. `Writer::touch` in `crates/build/src/write.rs` passes over every linked file, in case a source is among its names.

**Fix.** The result now [says](../ninja-times.md#the-times-that-a-step-leaves) whether the step wrote the file or only linked a source, so it is dated under all of its names.
The test is cli `a_linked_output_that_comes_back_the_same_leaves_no_work`.
