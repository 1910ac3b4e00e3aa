# 180 tiny trees switched off the check of a user's pins
**Found** independently. Its script showed it at 17a8669.

**How it showed.** With those pinned, a user with a quota of 6 MB pinned 24 MB.

**Cause.** The walk of all their pins had too many links waiting, and a pin of their own data was let through after any failure of that walk.

**Fix.** A walk that is too large is split, and a holder returns each link once. What is lost or out of reach is passed over, and the rest is still counted. Any other failure refuses the pin.

**Test.** `tiny_trees_with_a_million_links_do_not_switch_off_the_check_of_pins` and `a_lost_pin_does_not_switch_off_the_check_of_the_others` in `crates/store/tests/store/quotas.rs`. They were seen to fail with the fix switched off. The script now holds, and so does its control. No test has enough distinct links to split a walk.
