# A forcing that is overtaken loses commits, and one that is interrupted warns of a loss that there is not

**Found** independently, by reading [the new forcing](../membership.md#forcing). Its replicas switch one after another, and nothing holds the later ones still meanwhile.

**Overtaken.** A leader moves with an entry that it never sent, so its shelved log is the longest. The plan finds the other two between leaders, abandons nobody and puts nothing at risk.
They elect a leader and commit. The shelved log switches all the same, since it sees none of that, and the two refuse. Once they hear of the new generation they stop for good.
The next `force-recover` refuses, and the `--accept-loss` that it advises drops their commits. The window is from the plan's probes until the two hear, and a silent old address adds a second to it.
`kiln cluster up` forces by itself, so it can open that window unasked. This was shown on simulated time only.

**Interrupted.** A replica that dies between its note and its log takes its own note for a generation that has left it behind. And if only the first of three has switched, the other two count as gone.
Either way the next `force-recover` says that jobs may be lost, and names nodes that are up and were named. `kiln cluster up` does not force such a plan. On real processes, killing both survivors
as the first note appeared gave that refusal five times in five, and `--accept-loss` then lost none of 297 jobs.

**Still open.** No fix has been tried. A first step in which every kept replica stops voting and reports its log would close the first. For the second, a plan could finish a forcing that it finds begun.
The three tests that name this file, in `crates/consensus/tests/group/forcing.rs`, are expected to fail.
