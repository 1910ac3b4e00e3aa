# A farm of thousands of nodes got 16 shards by default, which kept changing leaders

**Found** in [the runs on 6,000 nodes](../final-at-scale.md#sixteen-shards).

**How it showed.** The farm was ready after 180 s and 65 elections. With eight shards it took 32 s.

**Cause.** Every node keeps a session with every shard, and the default grew by one for every 250 nodes. Why 16 are too many was not traced, so they are still a known issue for those who ask for them.

**Fix.** The default stops at eight. Clusters that exist keep their number.

**Test.** `no_farm_gets_more_shards_by_default_than_were_stable_on_six_thousand_nodes`. The large farm was not run again.

**Cost.** A farm of over 2,250 nodes has fewer shards, unless it gives `--shards`. Eight are meant for 32,000 tasks a second.
