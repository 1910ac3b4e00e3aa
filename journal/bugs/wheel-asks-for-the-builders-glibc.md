# The wheel asked for its builder's glibc

**Found** by independent testing of Python's installation.

**How it showed.** The wheel was tagged `manylinux_2_36`, so pip refused it on Ubuntu 22.04 and RHEL 9. Its program needs only glibc 2.34.

**Cause.** The tag came from `getconf` on the machine that built it.

**Fix.** The tag is the newest version among the program's symbols.

**Test.** `a_wheel_asks_for_the_newest_glibc_that_its_program_needs`.
