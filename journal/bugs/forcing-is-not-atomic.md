# A forcing that is overtaken loses commits, and one that is interrupted warns of a loss that there is not

**Found** independently, by reading [the new forcing](../membership.md#forcing). Its replicas switch one after another, and nothing holds the later ones still meanwhile.

**Overtaken.** A leader moves with an entry that it never sent, so its shelved log is the longest. The plan finds the other two between leaders, abandons nobody and puts nothing at risk.
They elect a leader and commit. The shelved log switches all the same, since it sees none of that, and the two refuse. Once they hear of the new generation they stop for good.
The next `force-recover` refuses, and the `--accept-loss` that it advises drops their commits. The window is from the plan's probes until the two hear, and a silent old address adds a second to it.
`kiln cluster up` forces by itself, so it can open that window unasked. This was shown on simulated time only.

**Interrupted.** A replica that dies between its note and its log takes its own note for a generation that has left it behind. And if only the first of three has switched, the other two count as gone.
Either way the next `force-recover` says that jobs may be lost, and names nodes that are up and were named. `kiln cluster up` does not force such a plan. On real processes, killing both survivors
as the first note appeared gave that refusal five times in five, and `--accept-loss` then lost none of 297 jobs.

**Fix.** A forcing has two steps. First each kept replica checks that it is as the plan found it, and writes the note of the new generation, which stops it for good.
Those that run are asked before those that are shelved, so an election just after the plan makes the first one refuse, and nothing changes. Only when all have stopped does any enter.
So a generation that has a log has every commit that its voters helped to make. A plan then takes up either kind of leftover:

- *Notes, and no log.* That generation has committed nothing if the voters that are seen outside it leave it no majority. The plan starts from the longest old log, and descends from the note.
- *Some logs.* A stopped replica that is no longer than what the forcing kept counts as if it had entered.

| Option | Why not |
|---|---|
| Hold the replicas still in memory, for a while | A restart or a pause ends the hold, so the argument needs a clock. |
| Only the first of those two rules, with no step that stops | A learner and the seed can be a majority of the new voters, while the other kept voter commits with an abandoned one. |

**What is left** is a needless warning, and no loss: if one forcing is overtaken *and* the next is interrupted, a stopped log is longer than the first one kept. It cannot be told from an old disk
that went on, whose entries may have the same terms and indexes as the new generation's. The two rules above have [a model](../modelling-changes.md#forcings-that-are-interrupted).
They are also held by `crates/consensus/tests/group/forcing.rs`, which cuts the power at each write.

**Checked independently,** on simulated time. Each of the two rules could lose a commit with nobody named at risk. Both are fixed, each with a test in the same file.

- One forcing was interrupted, and the next kept only a shorter log, with `--accept-loss`. The longer log then counted as merely missed, since only the first forcing was compared with it.
  If its term was higher, a third forcing started from it, and dropped all that the second generation had committed. A log must now be within what *every* later forcing kept.
- Only the latest note was weighed. If that generation had never begun, it hid the note of a sibling that had. The risk now comes from the latest note that may have begun.
