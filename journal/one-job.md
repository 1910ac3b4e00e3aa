# One build is one job

## The problem

`kiln ninja` submitted a job for each batch of ready steps. A cold GLib left 28 of them and a cleaned one 12. None had the build's outcome,
`kiln why` explained one at a time, local steps showed nowhere, and a name or a deadline had nothing to belong to. A killed client left its batches
running. Each job was followed by polling its list of tasks every 20 to 100 ms, with one more call to join each step.

## The options

| Option | Verdict |
|---|---|
| Group the jobs by a tag | Not built. Every command that takes a job would need to learn of groups, and nothing would end them. |
| A guest root that awaits a child which the client resolves, as the design review proposed | Not built. It saves one commit a batch. But the root's history grows with the build and is replayed after each lost node, all reuse lookups stay on one node, and a local step costs a spawn and a resolve. |
| The client spawns each command itself | Not built. Reuse by observation is looked up on a parent's node, and a client has no such code. |
| **The client is the root, and each batch is its child** | Chosen. A batch is the old job's guest, unchanged. |

## How it works

The root is an ordinary task with a label that no node has, and it stays parked. So submits, keys, names, deadlines, listing and archiving needed no change.
Its lease is an ordinary timer, which counts only time that a leader has measured: an election cannot kill a build.

The ledger lists an open job's ends in order, and one long poll returns each new one with its result. A scan of the tasks from the first unfinished one
was considered first. It needs no new state, but one slow compile makes each poll read the whole job, on the leader's thread.

A local step is reported after it has ended, with its duration and age, since the clocks may differ. Only its name and exit code go. Its command or its
messages could hold what is private, which may be why it stayed.

## A farm that stalls

The long poll answers every 2 s, so silence is a sure sign. After 8 s the steps that are out run here, where before they waited for all of `--timeout`, by default 60 s.
Giving up so soon would be costly in a build of hours, so it is no longer final: the client asks again every 3 s, and steps that have not started go back.
A client that was suspended past its lease finds its job failed, opens another, and sends its steps again.

Lost data could once restart a job's root. Nothing restarts a client, so the batch below it starts again instead.
