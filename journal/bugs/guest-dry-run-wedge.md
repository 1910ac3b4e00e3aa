# A child's dry run could not be stopped inside a WASI call, and wedged a node's guest threads

**Found** independently, at bdb6977.

**How it showed.** Twelve cancelled jobs kept every guest thread spinning, and another user's empty job did not end.

**Cause.** A dry run is bounded by two polls, and a guest never yielded inside a host call.

**Fix.** [It does now](guest-time-limit-in-host-call.md), so a dry run ends within two such polls.

**Test.** `a_dry_run_gives_up_inside_a_long_call` in `crates/sandbox/tests/sandbox/dry_run.rs`. It failed without the fix. The script holds, with its
trigger and without.
