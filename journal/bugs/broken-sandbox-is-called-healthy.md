# A node whose sandbox had broken was called healthy

**Found** by reading the code, and shown by independent testing of commands.

**How it showed.** The only node with a label could make no mount namespaces. A command for it was tried four times a second, `kiln status` said healthy, and `kiln why` that it waited for a second copy.

**Cause.** The node only logged the error.

**Fix.** It now runs its own trial command, and is quarantined with the error until one works (`node/health/native.rs`). `kiln why` gives the problems of a quarantined node that has handed a task back.
It reports this as the check of its compiler, since a new kind of check would have changed the messages between nodes.

**Test.** `a_command_outlasts_a_broken_sandbox`.

**Cost.** WebAssembly tasks avoid that node too.
