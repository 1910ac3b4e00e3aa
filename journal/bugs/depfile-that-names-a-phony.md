# A depfile that named a phony output made its step stale for ever

**Found** by the random projects of `ninja/differential`, first at seed 16.

**How it showed.** Kiln ran the step in every build, where Ninja had no work.

**Cause.** The phony output was taken for a missing file.

**Fix.** It has the time of the newest file that it stands for.

**Test.** cli `a_depfile_may_name_a_phony_output`.

**Cost.** None known.
