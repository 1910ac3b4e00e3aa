# Forcing two replicas of four, which `status` called safe, dropped accepted jobs

**Found** independently, after f529d49 allowed two of four to be forced.

**How it showed.** With c and d down, a and b gave d up and went on accepting jobs. Then a and b died, and c and d returned. `status`
advised `force-recover c d`, after which the jobs were unknown.

**Cause.** [The same skipped joint membership](old-disk-after-unjoint-change-loses-jobs.md): neither c nor d had heard of the change.

**Fix.** As there. Any two of the old four now include one that knows of a change that has committed. Since a shard can now stop in the
middle of a change, a replica's status says which voters are joining and leaving (a change to the wire format), and `force-recover`
counts the old voters and gives up one that lets the change finish.

**Test.** The test there covers the cause. `two_of_four_can_be_forced_to_finish_a_replacement` in `crates/consensus/tests/group/four.rs`
and `the_voter_that_is_given_up_lets_an_unfinished_change_finish` in `crates/cli/src/operate/quorum.rs` cover forcing during a change;
they were not run without the fix.
The finder's script now holds.
