# One user's unpin took another past their quota

**Found** by reading, and then on real processes.

**How it showed.** Ada, with a quota of 8 MiB, ran a command on Bob's 40 MB. He unpinned it, and her put of 1 kB was refused.

**Cause.** A job's arguments cost nothing while another user keeps them. The next recount charges whoever still needs them.

**The first fix** excused it along with [leftovers](../quotas-at-the-door.md#leftovers), up to four quotas. The script uses nearly five, so she was still charged 8.65 MB against 8.39. Any multiple of her quota has that fault, since her quota says nothing about the size of Bob's data.

**The wrong guess** was that the charge kept endless jobs from filling the disks. It never did: on real processes, a user at 3,000 times her quota had a job on another's 5 MB accepted, and nothing that is stored is taken away. The charge only refused her own writes.

**Fix.** The recount puts those bytes in an account of their own, `ada+inherited`. So Bob's unpin changes nothing for her: the data was another account's before, and still is. It takes room from every default quota, and `kiln usage` shows operators whose jobs keep it.

| Option | Why not |
|---|---|
| Refuse the job at its submit | Nobody with a small quota could build on a shared snapshot. |
| Count it as loose | Past the margin, her prompt refusal would become a wait of twelve minutes. |
| Raise the bound on leftovers | That is a rule of the replicated catalog, so replicas of two releases would disagree. The recount's figures are in its command. |

**Cost.** A user whose jobs keep others' data can now fill her own quota as well.

**Tests.** `anothers_unpin_leaves_the_user_of_a_live_job_her_whole_quota_and_no_more`, which replaces the script, and `what_a_live_job_takes_over_from_another_user_has_an_account_of_its_own`, which replaces the first fix's test.

**Still open.** She pays for what a finished job of hers has returned or published. To excuse that too would make every job a pin of a week that needs no quota. Room would have to be set aside when the job ends, as it is for a pin, and that was not built.
`anothers_unpin_takes_nobody_past_her_quota_whose_job_has_returned_the_data` is expected to fail.
