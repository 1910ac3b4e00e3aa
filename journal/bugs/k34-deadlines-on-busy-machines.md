# Deadlines were missed on busy machines

**Found** by seeds [9006](../faults.md#seed-9006), [16103](../audit.md#checks-at-14b12ad), and [20102, 20104 and 20110](../audit.md#what-failed-on-the-way), at loads of 70 to 360.

**How it showed.** Restarts, cancels and small jobs were late.

**Cause.** Guests' threads have a low priority, which keeps leases alive. But such a thread must get a turn to stop, and a killed node's sockets close only once all its threads have exited.

**Still open.** [A script](../../testing/known-bugs/other/k34-killed-node-restarts-late) shows the late restart, with only the guests' threads starved: 3.0 s in one run and 1.9 s in another, against 0.1 s in its control.
[Another](k30-large-guest-stops-late.md) shows the late stop. The seeds were not run again, so it is not shown that each had this cause, and nothing shows the small jobs.
