# A step that asks Git missed the index and nested tags

**Found** by independent testing of `kiln ninja`.

**How it showed.** `git ls-files` stayed stale after `git add`, and `git describe` after a second tag `release/2`.

**Cause.** Five parts of a repository were followed, and only the top of each.

**Fix.** The index, the settings, every ref and each submodule's repository are followed too. Their folders are walked again whenever the step runs. Mercurial, Subversion and Jujutsu, which were given Git's list, have their own; those were not tried.

**Test.** cli `a_step_that_asks_git_follows_its_index_its_settings_and_every_ref`.

**Cost.** Such a step also runs after a fetch, or after `git status` has refreshed the index.
