# A pin that was refused as over quota stayed for good

**Found** independently, at bdb6977.

**How it showed.** A leader died while the pin committed. `kiln pin` failed with `over_quota`, and `kiln pins` listed it.

**Cause.** The pin was committed before its check, and removed only if the reply said that it was new, which a retry's never is.

**Fix.** Nothing is pinned until the check has passed: see [store-pin-undone](store-pin-undone.md). So a refused pin no longer extends an older one either.

**Test.** `a_pin_that_is_over_the_quota_is_never_listed_and_takes_no_room` in `crates/store/tests/store/late_pins.rs`, which failed without the fix.
The script and its control now hold.
