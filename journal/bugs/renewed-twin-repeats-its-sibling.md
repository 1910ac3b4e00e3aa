# A finished child ran again because an equal one was renewed

**Found** by the simulation, once its check again forbade every repeated child: 20 of 1,000 seeds of `faults` failed. The rule for [equal calls](../equal-calls.md) caused it.

**How it showed.** A parent spawned two equal children together, cancelled one, and was retried. Both ran again.

**Cause.** A renewed child counted as new, and a new child beside an old one as a possible mix-up.

**Fix.** Calls that were first made at one moment, and are now made at one moment, are as good as each other.

**Test.** `a_child_does_not_run_again_because_an_equal_one_that_was_spawned_with_it_is_renewed`, and the simulation.

**Cost.** Format 12.
