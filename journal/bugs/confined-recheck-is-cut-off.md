# A recheck under overlays dropped files, ignored locks and repeated deployments

**Found** by independent testing of bd852391, which was never released.

**How it showed.** In ten ways, which [the design's entry](../ninja-rechecks.md#why-it-lost) lists.

**Cause.** The step ran in a view that other programs did not share, and that held back only its files.

**Fix.** The view is gone. The step runs once, on the real files, after the user's edits are copied.

**Test.** The `recheck-*` scripts in that list, and cli `a_machine_with_no_namespaces_can_recheck`.

**Cost.** [Three losses](local-recheck-has-the-real-files.md) are open again.
