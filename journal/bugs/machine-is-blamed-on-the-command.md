# A command was blamed for its machine's shortage of memory or processes

**Found** by independent testing of commands.

**How it showed.** On a node limited to 300 MiB, a command of 320 MiB "ran out of" its 2 GiB. Under a low `TasksMax`, one of 301 processes "wanted over 4096". Neither was tried elsewhere.

**Cause.** A cgroup's counts of kills and refused forks include those that limits above it caused.

**Fix.** They are the command's only if it reached its own limit: by `pids.peak`, by `oom` in v2, and in v1 by the peak of memory since the last look. Cached pages reach that peak too, so it is reset each time.
Otherwise the attempt is handed back, and the node is quarantined for 15 s, with the reason.
From memory, v2 counts a refused fork only where the limit is since Linux 6.11. So any rise in the counts above a command hands it back too. The v2 paths have not been run.

**Tests.** `a_command_outlasts_its_machines_shortage_of_*`.

**Cost.** A command that fits no machine now waits, and is tried every 5 s, where it used to fail. Each node that it is tried on is quarantined meanwhile.
