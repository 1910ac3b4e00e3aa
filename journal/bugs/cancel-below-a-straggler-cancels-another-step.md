# A cancel below a straggler also cancelled another step

**Found** by independent testing of cancels. [Lookalikes](../lookalikes.md) caused it.

**How it showed.** With no fault, a user cancelled `step("docs")`, and its parent's later `step("tests")` was cancelled too.

**Cause.** The parent's first attempt had beaten a speculative second. The ledger took the latest attempt for the live one, and so waited for it to make the cancelled call.

**Fix.** `Task::spawning_attempt` gives the live one, wherever lookalikes need it.

**Test.** `a_cancel_below_a_straggler_that_has_beaten_its_twin_holds_up_no_later_step`.

**Cost.** Format 12.
