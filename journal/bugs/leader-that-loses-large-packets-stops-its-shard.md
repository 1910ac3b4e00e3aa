# A leader whose link loses only full-sized packets, as with a wrong MTU, is never replaced

**Found** independently, at caaf656.

**How it showed.** No submit succeeded for 90 s, and `status` blamed the other nodes. A job ran 0.5 s after the leader was killed.

**Cause.** Heartbeats are small, so they pass while appends time out. Nothing notices that the log has entries and commits have stopped.

**Still open.** No fix has been tried. The leader could mute itself once an entry has waited for 10 s, but must not do so because its followers' disks are slow.
[Its script](../../testing/known-bugs/progress/leader-that-loses-large-packets-stops-its-shard) shows it.
