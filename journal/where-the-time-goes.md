# Where the time goes

## The questions for separate machines

One machine cannot answer these. Its 32 cores are the limit at 1,000 nodes, it has no links, and 6,000 stand-ins saturated it.

1. With full-size data on 1,020 nodes, what is the main job's time over its bound spent on?
2. On 6,000 real nodes, does a leader's death cost less with relays than without? [Stand-ins said more](stand-in-nodes.md#figures), but their relays had no processors of their own.
3. Does a farm of 10,000 work at all, and what gives way first?
