# An output that held a file called `.kiln-outputs` could be written only once

**Found** independently, at 17a8669. Leaving marks out of puts caused it.

**How it showed.** Every later `kiln run` failed, saying that something was there already.

**Cause.** The comparison of an output folder used the put's scan, which hides that name.

**Fix.** Only a put hides it.

**Test.** `an_output_that_holds_a_file_named_like_the_mark_can_be_written_again` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail
without the fix. The script and its control now hold.
