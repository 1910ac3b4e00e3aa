# The room of an ended pin never came back while its user went on putting shared data
**Found** independently, in the fix of [k29-pin-others-first-beats-quota](k29-pin-others-first-beats-quota.md). It was in no release.

**How it showed.** Twelve periods after an unpin of 8 MB, a put of 3 MB failed under a quota of 10 MB.

**Cause.** Each new, smaller figure renewed the largest recent one.

**Fix.** The largest figure is kept for each period, and ages out after two.

**Test.** `the_room_of_an_ended_pin_comes_back_while_smaller_ones_are_renewed` in `crates/catalog/src/accounts.rs`. It was seen to fail with the fix switched off. The script now holds, and so does its control.
