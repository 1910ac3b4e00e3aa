# A parent hangs after its child's arguments waited for disk space (open)

**Found** by running `a_hostile_user_holds_nobody_up` six at a time on 745e28e6. Three of the 12 runs that finished failed, each with one or two small jobs that had not ended after about 95 s.

**How it showed.** In the two runs that were traced, the root's node logged a write that waited for disk space just as the root began, and that wait cleared within 4 s. Two children that need nothing stored ran. No child with new data ever started.

**Likely cause, not proved.** A child that holds its parent up for 100 ms is [reserved](../timers-are-times.md#reserved-children), and its spec seems never to follow. None of about 45 runs from before that change was seen to hang.
The disks still fill in this scenario, so [leaving room for bursts](evictable-results-fill-the-disks.md) is not enough either.
