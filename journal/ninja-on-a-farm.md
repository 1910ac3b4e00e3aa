# `kiln ninja` on a farm

## The question

`kiln ninja` has only run on one machine, where all nodes share a page cache, there is no network, and the client has 32 cores. Only separate machines can answer these:

- Can a four-core client keep 128 cores busy, and take in their outputs as quickly as they come? distcc and Icecream cannot, if preprocessing takes over a 32nd of a compile.
- What does it cost 32 empty machines to fetch the compiler and the headers, a file at a time?
- What does the loss of a whole machine cost?

The targets are stated for 32 four-core machines and a four-core client, so no smaller farm will do.
