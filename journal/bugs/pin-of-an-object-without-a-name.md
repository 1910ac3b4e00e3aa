# A pin was confirmed on an object that could not be fetched

**Found** by [the store's simulation](../simulating-the-store.md), in one seed of 200.

**How it showed.** A client found an object by its handle, and its pin then stalled for nine periods. Meanwhile the pack was collected, and came back without its names, because a power loss undid its erasure.
The pin was confirmed, and no lookup found the object. Pruning the name alone would have done the same.

**Cause.** A pin holds its records after it has committed, but not its name.

**Fix.** It holds the name too, beside a commit that it made anyway, and is not confirmed if that has gone. As when a record has gone, the pin stays listed.

**Test.** `a_pin_that_stalls_until_its_object_has_lost_its_name_is_not_confirmed` in `crates/store/tests/store/late_pins.rs`. It was seen to fail without the fix.
