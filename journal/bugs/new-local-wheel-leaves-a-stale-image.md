# A new local wheel left a stale image

**Found** by independent testing of Python's images.

**How it showed.** With `--find-links wheels`, tasks kept version 1.0 after the folder had only 1.1.

**Cause.** The image was named by the lock's text, and the guard was a list of forbidden lines. Any requirement without a version had the same fault.

**Fix.** A lock counts as fixed only if each line is a pin or an index, and pip's report shows that nothing else was installed. Any other lock is resolved at each run. See [the design](../python-images.md).

**Test.** `a_lock_that_does_not_fix_its_packages_is_resolved_again`, which rebuilds a wheel under the same version.
