# A killed process keeps its memory while its node is paused

**Found** by the test of a paused owner.

**Cause.** Once a FUSE server has taken a request, the kernel has its caller wait for the answer even if it is killed. The paused node is that server.

## Still open

The process never runs again, and goes when the node resumes or dies. `a_killed_process_stays_until_its_paused_owner_answers_it` shows it. These were weighed, and none was built:

- The watchdog could abort the connection. All of a node's commands share that, so those with longer leases would see errors that no view has recorded, and might succeed with wrong results.
- It could answer the request, but does not know its id. `FUSE_NOTIFY_RESEND` would tell it, but is newer than the oldest supported kernel.
- Passing all requests through the watchdog would add two switches to each lookup.
