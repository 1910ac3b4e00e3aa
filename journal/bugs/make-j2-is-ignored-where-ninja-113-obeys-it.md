# Make's jobserver was ignored

**Found by** independent testing of `kiln ninja` against Ninja's source.

**How it showed.** Under `make -j2`, eight steps ran at once.

**Cause.** `MAKEFLAGS` was never read.

**Fix.** Without `-j`, each local step after the first takes a slot from make's FIFO.

**Test.** `steps_take_the_slots_of_makes_jobserver_*`.
