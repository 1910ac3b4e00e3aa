# The simulation gave jobs 400 s to end, where it had given them 90

**Found** independently, at bdb6977.

**How it showed.** The limit was raised after 17 seeds had failed, so slow progress could go unseen.

**Cause.** Nothing bounds the work that a seed leaves when its faults end. Of seeds 1,000 to 1,599, two took 99 s. In those, every slot was at work for 90 s and for 79 s.

**Fix.** The 90 s hold again for all the time in which any slot is idle. The most that one of those seeds used was 43 s. The 400 s remain for the whole.

**Test.** `Backlog::check` in `testing/sim/src/backlog.rs`, for every seed. No seed was seen to fail it.

**Still open.** Time in which every slot is at work counts only against the 400 s, even if that work is wasted.
