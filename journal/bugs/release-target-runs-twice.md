# A target that released and then raised the version ran twice

**Found** by independent testing of builds. An earlier fix caused it.

**How it showed.** `release` copied the program out and changed one of its sources. As a console step it made two releases. As a step that the cluster sent back, it failed the build after doing its work.

**Cause and fix.** As for [a save during a deployment](save-during-deploy-deploys-again.md).

**Test.** cli `a_source_that_changes_during_a_release_is_left_for_the_next_build`.
