# An earlier try of a `kiln put` removed its pin, and the upload was collected

**Found** independently, at bdb6977.

**How it showed.** With one link cut while puts committed, about one confirmed put in fifty lost its pin.

**Cause.** That of [store-pin-undone](store-pin-undone.md): a commit pins by the same function.

**Fix.** The same.

**Test.** `a_try_whose_check_fails_leaves_the_pin_that_another_try_made` in `crates/store/tests/store/late_pins.rs`, which failed without the fix. It reaches that function through a pin.
The script and its control now hold.
