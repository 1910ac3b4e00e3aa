# Format 10 on 1,000 nodes and 25 machines

## The questions

One machine cannot answer these. Its 32 cores are crowded by 1,000 nodes, it cannot be cut off from itself, and a rolling upgrade has only been tried on eight nodes.

1. Can 1,000 nodes go from `91f6ce3` to `f6924c3` while they build, with no failed job and at most 10 s added?
2. What do `release`, `rush` and `hot` take when processors are not short, and what do they wait for?
3. Does a build survive the death of a leader whose shard is moving a replica?
4. Does a mass cancel keep its deadlines, and what does it cost to cut a machine off for 30 s?
5. Do the new health checks quarantine healthy nodes, or take shards from healthy leaders?
