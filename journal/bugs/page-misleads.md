# The web page left things out in silence, and blamed the wrong jobs

**Found** by independent use of the page in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| Of 130 live jobs, it counted 100, and none running. | It added up the rows that it showed. | The server reads and counts every live job. The list says where it stops. |
| A log was cut to 200 lines, and tables to ten rows, with no notice. | Nothing reported a cut. | It shows 128 KiB of a log, and each cut has a notice. |
| Cancelled tasks were drawn as queueing, and not counted. | They shared a colour. | They have a colour and a count. |
| A seventh entrypoint had the first one's colour. | The palette wrapped round. | The rest share one colour, which the legend names. |
| 13 tasks alone on 12 slots were said to wait for other jobs. `kiln why` said so too. | It went by the mean use of slots, which was 6.5. | It also measures for how long the job alone filled the cluster. |
| The slowest task had a time but no name. | Only the time was kept. | Its row names it, and opens it. |
| Each refresh undid scrolling, a selection or a click. | It replaced all the elements. | It changes them in place. The job's end also rebuilt the picked task's card, which failed a new test in 3 of 52 runs. |
| The list's short id was refused in the address. | Only the command line completed ids. | Both use one function. |
| A stopped cluster's job stayed "running". | A refresh that waited or failed left the figures as they were. | They are dimmed and dated after 3 s. |

**Tests.** `crates/cli/tests/cluster/web.rs`, and `a_wait_is_blamed_on_the_jobs_own_tasks` in `crates/watch/src/usage.rs`. They were not run without the fixes.

**Cost.** An open list of jobs now reads every live job on each refresh. That was not timed.
