# `kiln ninja` missed files in `~/.cache`, and dropped those written there

Found by independent testing of `kiln ninja`. A generator did not find an SDK there, and a folder that a step moved there was lost. Under `--image`, so it was in every hidden folder of the home folder.

**Cause.** Lookups and writes in those places were excused for every step.

**Fix.** They count, and the step runs on the client. Only a compile has a scratch cache, and is excused the hidden files under `--image`. More folders have stand-ins, so that less has to be excused: `/var/cache`, `/etc/ssl` and `/usr/share/doc`.

**Test.** `a_step_finds_and_leaves_files_in_its_users_caches_and_settings`.

**Cost.** A tool that fills a cache, as `go` and `pip` do, runs on the client.
