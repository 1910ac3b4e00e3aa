# One in nine full-precision `f64` arguments reached the task as another number

**Found** independently, at bdb6977.

**How it showed.** 449.49106478873813 arrived as 449.4910647887382, and `1e39` arrived in an `f32` as infinity.

**Cause.** `serde_json`'s default parser does not round correctly.

**Fix.** The workspace turns on `float_roundtrip`. An `f32` is read from the number's shortest text, so that it is rounded once, and one that is too
large is refused.

**Test.** `numbers_reach_a_task_as_they_were_given` in `crates/cli/src/jobs/arguments.rs`, and
`arguments_keep_their_order_and_are_not_rounded_twice_or_to_infinity` in `crates/client/tests/values.rs`. They failed without the fix. The script
holds, with its trigger and without.
