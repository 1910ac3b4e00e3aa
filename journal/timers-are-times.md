# A timer is a time on the shard's clock, and the ledger holds one alarm

**Problem.** In format 13 a timer was a command. The ledger counted it from its commit, and numbered its end among those of tasks. Independent testing showed what that costs:

- Whatever delayed the commit was added to the timer: [an election](bugs/late-child-beats-its-timeout.md), or [an earlier spawn's arguments](bugs/timer-starts-late-and-a-late-child-wins.md).
- A guest could make the ledger hold and list any number of them, and [that unseated leaders](bugs/many-timers-unseat-the-leader-for-ever.md).

## Options

These were weighed by reasoning, and only the last was built.

| Option | Why not, or why |
|---|---|
| Send the time of the call with the command | A late child may commit before the command does, and has the lower number for good. The node would have to reorder by time anyway, and the ledger would still hold every timer. |
| Fire timers on the node's own clock | A child that was in time loses if its end is slow to arrive, or if the parent was down. |
| The node asks the leader for the time whenever a timer is due | It is one commit, but a parked parent needs the ledger to wake it, and a crash would be blamed on a parent that only waits. That needs an alarm as well. |
| **Stamp each end, keep timers in the markers, and set one alarm** | Built. |

## The rule

- A timer's start is the most that the shard's clock can say at the call. It is recorded as a marker, like a reading of a clock, so a replay has the same deadline.
- The ledger stamps each task's end with the clock of its entry.
- The node reports a timer once the ledger's clock has reached its deadline, and after each end with an earlier stamp. Any end tells it that clock. Otherwise the task's alarm does.
- A poll that finds a timer certainly due waits for the alarm. It cannot know sooner whether a child was in time.

An alarm that is too early is left to ring. A parent with a timeout for each of 10,000 children thus seldom moves it, where it logged a start and a stop for each. That was not timed.
Timers of one length that begin within 100 µs share a marker. A million in one second take under 100 kB of history, which a test checks.

A node knows the shard's clock only to within a grant's round trip, and a grant that a stalled leader answers late says little. So the node keeps the better of that and its last bound.

## Reserved children

A cancel, a marker and a later spawn still had to follow the slow spawn, since the ledger keeps only a running hash of commands.

| Option | Why not, or why |
|---|---|
| Let a cancel overtake, outside the history | If the node is then lost, the replay need not make that cancel, and finds a child cancelled for no reason. |
| Log only the spawn's place in the hash | The child could be neither cancelled nor given to a sibling, so each of those would need a special case. |
| **Add the child at once, parked, and send its spec later** | Built. All that works on tasks works on it. |

Only a child that has held its parent up for 100 ms is reserved, so the usual spawn is still one event. Later children that need nothing stored then go past it.
At first any wait counted as being held up. On a busy machine that reserved children whose lookups were merely slow, and `the_log_decides_a_race_whose_parent_was_down_until_it_was_over` hung, since a reserved child cannot start while its parent is down. A wait now counts only once it has something to report.
A wait that goes on early seals the waiting children's packs first, because a recomputation seals them at that wait and must make the same packs.

## What it costs, and what is left

- Each task's record has 13 more bytes of fields.
- A history of format 13 that has a timer cannot be replayed. After the upgrade such a parent diverges at its first timer, and begins a new try. Keeping the old timers only for that was rejected.
- A timer is late by the error in its node's idea of the shard's clock, which is the best recent one-way trip to the leader, and by up to 100 µs.
- A later child with new data of its own is stored after the earlier one. A parent's 257th such child makes it wait, as before.
- The shard's clock still loses time that no replica saw pass, so timers that span such an outage are late.
