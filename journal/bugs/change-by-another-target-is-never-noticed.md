# A change by another target was never noticed

**Found** by independent testing of `kiln ninja` at de893528.

**How it showed.** After `kiln ninja update` rewrote an undeclared input of `app`, `kiln ninja` had no work.

**Cause.** A change was excused if any later step of the build file had left it, even one that the targets did not need.

**Fix.** Only needed steps excuse a change.

**Test.** cli `a_change_by_a_target_that_is_not_wanted_is_noticed`.

**Cost.** A build undid what an optional target did to its outputs, such as stripping them. That turned out to be [a bug](install-ships-the-unsigned-program.md).
