# A late report gave a name to a pack that had been deleted

**Found** by [the store's simulation](../simulating-the-store.md), in one of its first 150 seeds.

**How it showed.** A writer's `Add` was committed a second time, nine periods after its pack had been collected. The catalog had forgotten that, so it listed the pack again, with its names. No disk had it.
A lookup takes the copy that was held last, so such a name would hide a whole copy of the same object from submits and pins.

**Cause.** [Names in a report had no epoch](suspect-paused-writer-names-broken-tree.md). They counted in any pack that refers to no other and "has lost nothing", which the catalog cannot know of one that it has forgotten.

**Fix.** A report with names carries the epoch of its pack's hold. Once that is closed, an `Add` is refused, so that its writer holds the pack again, and a holder's report lists the pack without the names.
Format 8's entries have no epoch, and do what they did. Sending all names by `Command::Name` would have needed no new field, but costs each job's result a further commit.

An inner task's result is now left without a name if its node is cut off from the catalog for a period. That was so already if the node died.

**Test.** `a_report_that_outlives_the_memory_of_its_packs_collection_names_nothing` in `crates/catalog/src/tests.rs`. The simulation fails with the fix taken out.
