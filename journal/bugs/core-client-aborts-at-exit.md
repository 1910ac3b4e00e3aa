# A client that had done its work sometimes died of SIGABRT as it exited

**Found** independently, at bdb6977.

**How it showed.** Twice in about 37,000 gets on a busy machine, the exit code was 134.

**Cause.** `exit` ran the TLS library's destructor while another thread was still connecting, and that thread aborted on the locks that it
took.

**Fix.** Every command, `kiln node` too, flushes standard output and leaves by `_exit`.

**Test.** `a_command_exits_without_running_destructors_beside_its_threads` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail
without the fix. The script and its control now hold.
