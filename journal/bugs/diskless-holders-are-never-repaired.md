# Packs whose holders had all been given `disk_bytes = 0` were never copied

**Found** by independent testing of the operator's commands, on real processes.

**How it showed.** A drain of those three nodes waited for three packs without end, beside three empty nodes.

**Cause.** Repair skips a pack that has no source, and since [the rule for keepers](../keepers.md) it took only keepers for sources.

**Fix.** Any node that is up is a source. The other users of that list count copies, and are right to leave such nodes out.

**Test.** `a_pack_is_copied_though_all_its_holders_have_given_up_their_budgets`.
