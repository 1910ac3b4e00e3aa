# A pin is confirmed with one copy, if the other holder has just been wiped

**Found** by reading the code.

**How it showed.** In the store's test rig, a pin succeeded while only one disk had the pack.

**Cause.** `ensure_second_copies` counted every holder that had ever vouched, so that one which is down refuses nothing.

**Fix.** One that has restarted since must vouch again. If it cannot, the pack is copied before the pin is made.

**Test.** `a_pin_does_not_count_on_a_holder_that_has_been_wiped`.
