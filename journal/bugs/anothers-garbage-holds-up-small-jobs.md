# One user's garbage made another's small jobs wait

**Found** by CI: `a_hostile_user_holds_nobody_up` failed about one run in seven. Small jobs took over the 5 s that it allows.

**How it showed.** On a machine with a load of 80 to 120, 9 of 30 runs failed, with small jobs of up to 27 s. In each one that was traced, the ordinary user's
tasks had ended or spawned, and then waited "for its user's storage quota to be recounted". The guess had been that full disks or the flood of the log delayed them. It was neither.

**Cause.** A user's write may take five eighths of the room that others leave. Printing the accounts at each wait, on disks with room for 175 MB in three copies, showed two errors in that room.

| The hostile user's account | Counted as | Really |
|---|---|---|
| 114 MB that a recount found loose, and 99 MB admitted while it ran | 213 MB | The same bytes, so 114 MB |
| Those 114 MB | Three copies | Two copies, since nothing keeps them |

The ordinary user was left 5 MB, and had 7. [An earlier fix](../quotas.md#one-users-overshoot-emptied-everyones-quota) for the first error had gone in a redesign, and a test asserted the wait.

**Fix.** An account takes no more from others' room than its total at its latest admission, or than the recount found. Loose bytes count for two copies.
The first change alone would have left the ordinary user 31 MB, and their own doubtful total reached 42. With both, 9 of 9 runs passed at a load of 85, and no write of theirs waited.

**Cost.** Several users who all write garbage can together take more of the disks: 565 and 330 bytes of 1,000, where they took 540 and 200. They still never fill them.

**Tests.** `what_a_recount_counts_twice_takes_none_of_the_others_room` and `anothers_garbage_takes_only_the_room_of_its_two_copies`. The scenario is unchanged.
