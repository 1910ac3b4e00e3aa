# `whoami` gave `kiln`, and `chgrp`, `setcap` and `script` failed

**Found** by independent testing of builds.

**How it showed.** Outputs had `kiln` for the user and the machine, with exit 0. Steps that needed a group, a privilege or a terminal failed where Ninja succeeds.

**Cause.** Nothing sent such steps back.

**Fix.** A step runs here if it ran a program such as `whoami`, or its script has a call such as `gethostname`, and it left the word `kiln` in a file. Asking alone is not enough, since many scripts run `uname`.
A step that fails runs here if its message is among `SANDBOX_LIMITS`.

**Test.** cli `a_step_has_its_users_name_and_groups_and_the_name_of_the_machine`.

**Still open.** A compiled program that asks, a script that only branches on the answer, and one that ignores the failure, are not noticed.
