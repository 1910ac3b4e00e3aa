# When a task is blamed for killing nodes

**Problem.** A fault must never fail a correct job, yet a task that keeps killing nodes must fail. At b2310fb a suspect failed at its tenth crash beside bystanders
if another node existed, and at its twentieth beside anything. So ten other tasks in a row could fail an innocent one.

| Option | Why not, or why |
|---|---|
| Never fail; hold the task and say why | It breaks promise 5, and the job never ends. |
| Weigh the company, as before | Any weighing blames an innocent for some order of neighbours. |
| Blame only a task that happens to be alone | On a busy farm none is, and a killer goes on for ever. |
| Clear the node for every last trial | [Tried before](bugs/rev2core-suspects-run-one-at-a-time.md). Most suspects are innocent, and each cost others ten minutes. |
| **Blame only a task that is alone, and clear the node only after a tenth crash in company** | Built. |

The node is kept clear for 10 s after the tenth crash, and four times as long after each further one. So an innocent suspect usually costs others nothing,
and a killer fails once that time is longer than it needs. On a simulated busy node, one that kills after 1 s failed at its 11th crash, and one that needs 100 s at its 13th.
A node is not cleared of a suspect that it was cleared for, or two long ones would displace each other for ever.

The three kinds of company, adjourned trials, the rule about an only node, the limit of twenty and the task that polled each trial have gone.

**What cannot be decided.** A node that stays up for ten minutes and then dies under one task alone, after nine others have died under it, leaves the same record whether or not the task
killed it. That is now an assumption in the guarantees.

**Tests.** `a_task_that_kills_a_busy_node_comes_to_do_so_alone_*` replaces `a_task_that_kills_nodes_fails_even_if_it_never_runs_alone`, which required the wrong blame.
`a_suspect_does_not_fail_if_one_new_task_after_another_kills_its_node` runs a real worker. Suspects at nine crashes no longer run apart, since neither can then be blamed.
