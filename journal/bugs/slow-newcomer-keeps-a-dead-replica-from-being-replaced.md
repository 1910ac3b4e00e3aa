# A replica on a link of under 3 Mbit/s never catches up, and while it is a newcomer no dead replica is replaced

**Found** independently, at caaf656.

**How it showed.** Two minutes after a voter died, the shard was still waiting for a fourth replica on a link of 1 Mbit/s.

**Cause.** An append of 1 MiB must be answered in 3 s, or it is sent again from its start. And the leader waits for a learner for as long as that answers heartbeats.

**Still open.** No fix has been tried. A longer timeout would slow recovery from every cut, and a limit for learners must allow for a snapshot of gigabytes. Stopping the slow node ends the wait.
[Its script](../../testing/known-bugs/progress/slow-newcomer-keeps-a-dead-replica-from-being-replaced) shows it.
