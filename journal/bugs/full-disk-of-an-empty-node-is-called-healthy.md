# A full disk was called healthy if its node had no copies

**Found** by independent testing of the operator's commands, on real processes.

**How it showed.** Other files filled a new node's disk, and `kiln status` said healthy.

**Cause.** A store was nearly full if its room was under a ninth of its copies, and no room is under zero.

**Fix.** A store that has a budget and no room is full too.

**Test.** `a_store_with_a_budget_and_no_room_is_full_though_it_is_empty`.
