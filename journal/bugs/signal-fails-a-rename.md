# A signal failed a native program's `rename`

**Found** while the sandbox was written. Independent testing showed that it takes only Python with a handler for SIGCHLD.

**Cause.** The kernel's wait for process 1 to take a call can be interrupted.

**A wrong belief** had kept it open: that process 1 cannot learn of an interrupted call. The kernel counts each call, and does not uncount one, so receiving gives `ENOENT` once for each.

| Option | Verdict |
|---|---|
| Force `SA_RESTART` | Handlers would no longer interrupt `read`. |
| Trace every command | It breaks debuggers and LeakSanitizer. |
| Trace a process once it has such a handler | Every shell has one. |
| **Run again under `ptrace` once a call has been interrupted** | Chosen, and the only one built (`native/helper/signals.rs`). At each signal, an interrupted call of that kind is marked to restart. |

**Test.** `no_signal_fails_a_call_that_process_1_answers`.

**Cost.** Such a command runs twice, even if its handler had `SA_RESTART`, or the call was interrupted by a freeze or a kill. Each command ends 0.1 ms later.

## Still open

A traced command that calls `ptrace` runs a third time, untraced, and can get `EINTR` as before: `a_signal_can_interrupt_a_call_of_a_command_that_uses_ptrace`.
Arm decides on a restart in another way, and no such machine was at hand, so nothing is traced there.
Independent testing found that `statfs` joined these calls with [the fix to `/proc`'s type](proc-is-not-procfs.md), and that `-fsanitize=address` is enough to call `ptrace`.
