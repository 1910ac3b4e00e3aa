# A GN project was built with its old commands

**Found** by independent testing of `kiln ninja` at de893528.

**How it showed.** Kiln ran GN, did not read the new build file, and exited with 0.

**Cause.** It asked whether the build file's own edge had run. GN makes that edge phony.

**Fix.** The file is read again if it is renewed, even through phony edges, or if any file that it includes has a new time.

**Test.** cli `a_build_file_that_is_a_phony_of_a_stamp_is_read_again`.

**Cost.** None known.
