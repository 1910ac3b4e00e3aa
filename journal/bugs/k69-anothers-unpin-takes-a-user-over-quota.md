# One user's unpin took another past their quota

**Found** by reading, and then on real processes.

**How it showed.** Ada, with a quota of 8 MiB, ran a command on Bob's 40 MB. He unpinned it, and her put of 1 kB was refused.

**Cause.** A job's arguments cost nothing while another user keeps them. The next recount charges whoever still needs them.

**Fix.** What a live job takes over is excused along with [leftovers](../quotas-at-the-door.md#leftovers): up to four quotas, and half of the room beyond the quota.

**Test.** `what_a_live_job_takes_over_from_another_user_is_excused`.

**Still open.** She pays for what passes that bound, and for what a finished job of hers has returned. The script of this name uses nearly five quotas, so it still fails, as expected: she is now charged 8.65 MB, against a quota of 8.39.
Refusing the job at its submit would stop every user with a small quota from building on a shared snapshot. Never charging would let endless jobs keep the disks full at no cost.
Counting it as loose would turn her prompt refusal into a wait of twelve minutes. None of those was built.
