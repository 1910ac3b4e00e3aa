# Reuse gave different assets one id

**Found by** independent testing of reuse.

**How it showed.** A cached parent got an id for its asset from an uncached child. Three assets all got the first one's id.

**Cause.** An uncached task draws by its id, which is in no key, and its draw left no mark on its parent.

**Fix.** Such a draw taints the task, and so every task that joins it.

**Cost.** A task in C or Go cannot say which draw is for its tables. If it is uncached, its parents are never reused.

**Test.** `a_parent_whose_uncached_child_draws_an_id_*`.
