# The text `"NaN"` in one argument became null, if another had `"inf"` in a tagged enum

**Found** independently. [A fix that never landed](valid-arguments-refused.md) caused it.

**How it showed.** `{"name": "NaN"}` reached the task as `{"name": null}`.

**Cause.** A second try at decoding took all such text for numbers.

**Fix.** That was undone.

**Test.** `text_that_could_be_a_number_never_becomes_one_for_another_values_sake` in `crates/client/tests/values.rs`. It was not run with the fault in
place.
