# A replica that missed another's move keeps its old claim, and the shard can stop when its leader does

**Found** independently, at caaf656.

**How it showed.** In a shard of four, d moved to a new address while b was cut off, and c was later drained. `wait` said ready, but without its leader the shard had no quorum. Nothing was lost.

**Cause.** Only a replica that starts makes a claim. When b and d first talk, d finds its old address in b's answer, and starts again. It must then hear from the leader, which is down.

**Still open.** No fix has been tried. b could go by the address in the log, but that may be an older twin's, which must not vote. Restarting d once b is back avoids it.
[Its script](../../testing/known-bugs/progress/missed-move-stops-a-shard-after-wait-says-ready) shows it.
