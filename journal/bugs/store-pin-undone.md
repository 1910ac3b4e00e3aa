# An earlier try of a `kiln pin` removed the pin that a later try had confirmed

**Found** independently, at bdb6977.

**How it showed.** With one link cut for 70 s, about one pin in seven vanished after a minute, and its object was collected.

**Cause.** A node committed a pin, then checked the quota, and sent `Unpin` on any error of that check. That took the pin which another try had confirmed meanwhile.

**Fix.** The check comes first, the pin is committed once, and no node ever unpins. So that concurrent pins still see each other, a pin that needs
the check first commits a *claim* (`catalog/pins.rs`), which counts against the quota but is not listed and keeps nothing. The pin commits only if its claim
still stands. Only pins are a reason to refuse: if the object would fit but for other claims, which may be those of dead tries, they are ended, and
their clients try again. It costs one more commit for a user's put or pin that shares another's data (not measured), and changes the wire and disk formats.

**Test.** `a_try_whose_check_fails_leaves_the_pin_that_another_try_made` and `concurrent_pins_fill_a_quota_and_do_not_pass_it` in `crates/store/tests/store/late_pins.rs`, which failed without the fix.
The script and its control now hold.
