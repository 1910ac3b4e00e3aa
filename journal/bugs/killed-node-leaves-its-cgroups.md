# A killed node could leave its commands' cgroups

**Found** by `nothing_is_left_when_the_owner_is_killed`, which failed once on a busy machine.

**How it showed.** The empty cgroups stayed until another node started or ended on that machine.

**Cause.** The helper swept once, 50 ms after its owner's socket closed. A dying process closes its descriptors one by one, so the owner could still hold the locks that keep a sweep away.

**Fix.** The helper waits for the owner's exit, through a pidfd, and then sweeps (`native/src/helper/watchdog.rs`).

**Test.** `nothing_is_left_by_an_owner_that_keeps_its_locks_longer_than_its_socket`. Its first version passed without the fix, since other runners on the machine swept too. It now also checks that the helper is still there.

**Cost.** If an owner drops its runner and lives on, the idle helper stays for 30 s. Its commands are killed at once, as before.
