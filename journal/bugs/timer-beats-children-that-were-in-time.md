# A timer beat children that had ended in time, if their parent was away at the deadline

**Found** by independent testing of restarts, and by the first tests of the SDK's `Timer`.

**How it showed.** A parent raced steps against a timer, and was down or computing at the deadline. The steps had succeeded long before, and it said that they had timed out.
That took a timer that was polled first, two nested timers, or more results than one wait reports.

**Cause.** A timer asked the host once, gave way once, and did neither if the executor had fired it.

**Fix.** A timer that is due first hears of every end. While futures have yet to see one, it gives way, at most twice. Modules get this when they are built again.

**Test.** `sdk/rust/kiln/tests/timers.rs`. The test host now reports results in batches, as a node does.

**Cost.** One more call to the host for each deadline that passes with children open, and an entry in a set for each end. Neither has been timed.

**Wrong guess.** The first fix (c66ef428) showed ends and timers together, so that the order of polling decided. A timer that was polled first then beat a late child, but one that was in time too.
`select!` polls in a random order, so a fault would have timed out half of such races. The SDK says that a timer may fire late, and never that it wins.

**Still open.** A child that was late wins too: `a_timer_beats_a_child_that_was_late_though_their_parent_saw_neither`. To tell the two apart, leaders would have to send the time of each end, and guests be told it.

**What the fix broke.** A loop that made a new timer for each round of computing never timed out, if a child had ended that nothing joined yet. Each timer gave way to that same end. Independent testing of the fix found it.
Now a timer that is dropped after giving way for nothing lets later ones go first, so such a loop runs one round more. Test: `a_new_timer_in_each_round_fires_though_nothing_takes_an_end`.
That is not enough if each round spawns a child, since each brings a new end: `testing/known-bugs/progress/timer-never-fires-in-a-loop-that-spawns` at 8b75e38e is open.
And an end is passed over once the task waits for anything, so a child that was in time can still lose to a timer that is polled first.

So two fixes have fallen short, and the design should change: with the time of each end, a timer would give way only to earlier ones. The rule stays meanwhile, since without it a fault gives a wrong answer in a commoner kind of code.
