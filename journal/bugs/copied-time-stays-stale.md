# A copy kept the old time of an undeclared input

**Found** by independent testing of `kiln ninja`.

**How it showed.** A step ran `cp -p` and touched a stamp. A new time on its undeclared source never reached the copy.

**Cause.** Times did not count for such a step, and a recheck dated no file whose bytes were the same.

**Fix.** A time counts if the step left it on a file, and a recheck writes copied times.

**Test.** cli `a_side_output_follows_the_time_of_an_undeclared_input`.

**Still open.** A step that only compares times: `a_side_output_follows_a_comparison_of_times`.
