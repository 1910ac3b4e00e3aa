# Some results were printed as other values, and some valid JSON arguments failed the job

**Found** independently, at bdb6977.

**How it showed.** A `u128` was printed as bytes, and infinity as `null`. A map with numbers for keys, or a string that looked like a handle, could
not be given. By reading: a JSON object's fields were sorted.

**Cause.** The client converted between JSON and MessagePack without knowing the types.

**Fix.** [The task's own decoder](guest-some-becomes-none.md), which knows them, now decides: it reads keys, wide integers and numbers that are not
finite from text, and gives a handle's text to whatever does not want a handle. Fields keep their order, also in all that `--json` prints. JSON still
cannot tell `Some(None)` from `None`, and an `Option<String>` is given the word `null` only with `--json-args`.

**Test.** `any_result_that_is_printed_can_be_given_as_an_argument` and `results_are_printed_as_what_they_are` in `crates/client/tests/values.rs`. They
failed without the fix. The script holds, with its trigger and without.
