# `kiln pin --for 6M` pinned for six minutes

**Found** by independent testing of the clients.

**How it showed.** A user who meant six months was told only "pinned".

**Cause.** Units are read without case, so that a time limit of `5M` is not five months.

**Fix.** `kiln pin` refuses `M`, and says for how long it has pinned. Other options still read minutes, where the mistake shows at once and loses nothing.

**Test.** `a_pin_is_never_for_minutes_if_months_may_have_been_meant`.
