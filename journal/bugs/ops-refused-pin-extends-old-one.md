# A pin that failed with `over_quota` still made a timed pin permanent

**Found** independently, at bdb6977.

**How it showed.** A user had a timed pin on another's object, and their quota shrank. `kiln pin` failed, and the pin then had no expiry.

**Cause.** The pin was committed before its check, and undone only if it was new.

**Fix.** That of [store-pin-undone](store-pin-undone.md): nothing is committed until the check has passed.

**Test.** `a_refused_pin_does_not_extend_an_older_one` in `crates/store/tests/store/late_pins.rs`. It was written after the fix, and not seen to fail.
The script now holds.
