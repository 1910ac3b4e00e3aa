# A signal could fail the start of a sandbox

Seen once in `a_machine_that_lacks_something_says_exactly_what`, on a busy machine: the trial command failed with `EINTR`.

**Cause.** By reading: the runner polls its helper's socket before each command, and a child's exit can interrupt even a `poll` that does not wait.

**Fix.** That call is repeated.

**Test.** None shows it at will, since the signal must arrive during one short call.
