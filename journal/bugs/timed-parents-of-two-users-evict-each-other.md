# Two users' parents that waited with timers evicted each other for ever

**Found** by the simulation's `restarts` scenario, at seed 10. The code was the same at de893528.

**How it showed.** Nodes had room for one waiting parent each. Twelve jobs of two users each restarted every 70 ms for 400 s, and no timer fired.

**Cause.** The surplus was counted over all users, but taken from the longest queue. If its younger parents were still waiting for the ledger, they were passed over, and the oldest went instead.
With the default limit, that needs so many users that none has over 64 such parents on the node.

**A wrong guess** was that the parents were only taking turns, and that the check was too impatient. Counting their timers as work moved the failure from 60 s to 440 s, so that change was undone.

**Fix.** A user's oldest is evicted only if it is their last.

**Test.** `a_job_with_restarts_gives_what_some_run_without_them_could`, which failed on that seed.

**Cost.** A node may keep a parent too many until the younger ones have been answered.
