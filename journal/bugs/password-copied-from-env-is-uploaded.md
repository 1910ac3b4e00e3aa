# A password that the generator copied from `.env` was uploaded

**Found** by independent testing of builds.

**How it showed.** `build/config.h` had a password of 14 characters from `.env`, and a node's disk then had it too, with no warning.
By reading, so it was with a copy in a command's `-D`, among the sources or in Base64, and with a copy of a password that had since been changed.

**Cause.** Only runs of 16 letters and digits were traced, and only in the build folder's files. Whole folders were sent, whether or not any step needed them.

**Fix.** Each secret value of a private file is traced, in files and in commands. What Git ignores, and what others left in the build folder, is sent only when a step needs it. [ninja-secrets](../ninja-secrets.md) has the options.

**Cost.** In a project with a password, each scan reads the sources of up to 64 KiB. A step takes a further job when it first looks for a file that was kept back. A build's memory starts afresh once.
Scanning 10,000 sources of 120 MB took 2.1 s of processor time, against 0.3 s without the `.env`, in a debug build on a busy machine.

**What the fix got wrong at first,** as independent testing of it showed. A command was sent once `.env` no longer had its password, so commands are now remembered as files are.
`deps/*` in a `.gitignore` cost a job for each folder (`many_ignored_folders_do_not_bring_a_step_here`). `PASSWORD=password` matched comments, `PWD` matched paths, and `0123456789abcdef` matched tables of digits.

**Test.** `a_password_that_the_generator_copied_stays_here`, `what_git_ignores_or_the_generator_left_is_sent_only` and `a_secret_that_ninja_encoded_into`, in `crates/cli/tests/cluster/ninja/unsent.rs`.

**Still open.** An old password that no private file has any more, in a file or a command that has changed since. And a secret that the generator scrambled into what a step reads, which [no rule can tell from data](../ninja-secrets.md#why-the-rest-cannot-be-fixed).
