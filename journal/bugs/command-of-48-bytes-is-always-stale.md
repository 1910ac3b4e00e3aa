# A command of 48 bytes was always stale to the other tool

**Found by** CI in a clone under `/tmp`, whose path gave one test's command that length.

**How it showed.** After `kiln ninja`, Ninja 1.13 said that the command line had changed.

**Cause.** Version 1.4 of the `rapidhash` crate hashes exactly 48 bytes otherwise than Ninja does. The first guess was that the project's place under `/tmp` mattered.

**Fix.** A later version of the crate.

**Test.** `ninja_accepts_the_log_for_commands_of_every_length`.
