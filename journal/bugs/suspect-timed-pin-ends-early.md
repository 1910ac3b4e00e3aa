# A leader's death could take a period off every timed pin

**Found** independently, at bdb6977.

**How it showed.** After seven kills, a pin for 140 s was gone at 87 s.

**Cause.** `Advance` moved the clock each time that it was applied, and was retried. Also, the period in which a pin was made counted in full.

**Fix.** `Advance` names the reading that it follows, and does nothing otherwise. The first period no longer counts, so a pin may last up to a period longer than before.

**Test.** `a_timed_pin_lasts_its_time_though_the_clock_s_commands_are_repeated` in `crates/store/tests/store/late_pins.rs`, which failed without the fix.
The script and its control now hold.
