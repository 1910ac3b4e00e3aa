# A leader whose port takes no new connections goes on leading, and users' commands fail

**Found** independently, at caaf656.

**How it showed.** Every put failed for 80 s with `store_unavailable`, and one succeeded 4 s after the leader was killed.

**Cause.** Raft uses connections that are open already, or that the leader dials. Each command must dial, and only nodes' calls are passed on by others.

**Still open.** No fix has been tried. A leader could hand over when other machines fail to dial it.
[Its script](../../testing/known-bugs/progress/leader-that-takes-no-new-connections-locks-users-out) shows it.
