# A password that had been changed was uploaded

**Found** by independent testing of `kiln ninja`.

**How it showed.** After `.env` got a new password, a file or a command that still had the old one was sent as soon as it changed.

**Cause.** Kiln remembered which files and commands had a secret, but not the secret.

**Fix.** It keeps each private file's last 1,024 values, outside the cache.

**Test.** cli `an_old_password_stays_here_when_a_file_or_a_command_that_has_it_changes`.

**Cost.** Old passwords stay on the user's disk, in a file that only they may read.
