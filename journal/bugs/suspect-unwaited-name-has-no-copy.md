# A job succeeded with a published name that had no live copy
**Found** independently, at bdb6977.

**How it showed.** A root did not wait for a child, which ended while the root was storing its result. A name from below that child was shown, though both its holders were down.

**Cause.** The root confirmed the copies of the names that were staged when it asked. The ledger showed those that were staged when its report committed.

**Fix.** The report has a digest of the names that were confirmed, and the ledger refuses it if it would show others. The root then runs again. So that this need not happen, a root that returns with children still open first [stops them from adding names](root-cannot-end-while-children-publish.md), which costs it a commit.

**Test.** `a_root_is_not_accepted_with_names_whose_copies_it_has_not_confirmed` in `crates/ledger/src/tests/promises.rs`. It fails with the check switched off. In the script that showed it, the child is now cancelled and its name is not shown. If the child ends just before the root returns, the join waits for the holders.
