# `--upload '**'` sent a private header inside a compile's output

**Found by** independent testing of `kiln ninja`.

**How it showed.** An object that a launcher script or CMake's checker had compiled was uploaded for the link. So were the files of `-save-temps`.

**Cause.** Only a command that began with a compiler counted as a compile, and its side files had no maker.

**Fix.** A step is doubtful if it has a depfile or passes a compile on. `**` leaves out undeclared `.i`, `.ii` and `.s` files in the build folder.

**Cost.** A link of such objects needs their replay, or runs on the client.

**Test.** `uploading_everything_leaves_out_all_that_a_doubtful_step_may_have_written`.
