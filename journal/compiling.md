# Untrusted modules, and compiling them seldom

## Parsing

**The problem.** A 60 KB component whose one type is nested 20,000 deep overflowed the stack of any node that inspected
it, leaders included. Compiling was already in a child process, but inspection was not.

A limit on depth would have fixed that module, and left every other flaw in three parsers. So inspection moved into the
compiler's process, and the client uses it too. Its budget grows with the module, so that a small one cannot cost what the
largest tool does.

| For a module of *n* MiB | Processor time | Memory | clang, 71 MiB, uses |
|---|---|---|---|
| Inspecting | 5 + *n* / 2 s | 512 + 8 *n* MiB | |
| Compiling | 120 + 15 *n* s | 2,048 + 64 *n* MiB | 98 s and 2.1 GB |

A crash or a spent budget refuses the module. Anything else, such as a kill or a stall, is the machine's fault. A node
still reads the types in compiled code to link it, so the child links it first, on half of a node's stack.

## One user's flood

With eight modules that each take half a minute to compile, another user's one small module waited 85 s. There were
four causes, and the last was a surprise.

1. All users shared one queue for two compilers. Now a user has one of three compilers, and two of six inspectors.
2. Whoever first wanted a module did the work for all, from their own place in the queue. Now users queue apart even for
   the same module, and a claim on it is made only from the head of a queue.
3. The caches were bounded by count, or dropped their oldest entry. Now they are bounded in bytes, and the user who takes up
   the most makes room.
4. An attempt that waited for its module counted as the node's load, but held no slot that could be preempted. So the node
   looked full, and the other user's task was never sent. Now such attempts count as ones that a lighter user may displace.

## Once for a farm

**The problem.** clang takes 85 to 100 processor-seconds to compile, and each machine did that. Worse, one more of a
machine's nodes joined in every 5 s. A claim now has a heartbeat, so they wait for as long as the work goes on.

| Option | |
|---|---|
| The client uploads native code | Native code is not checked by anything, so any user could take over every node. |
| Compiling as an ordinary task | The ledger would pick one machine for free. But it knows nothing of processor features, and the task would belong to one job. Not built. |
| **A claim in the key-value store, and the code as an object** | Only nodes can write the store, and an object's bytes are checked against its hash. Hot objects already spread from peer to peer, and the archive keeps them. |

The store has no compare-and-swap. Nodes pause for up to 300 ms at random, claim if nobody has, and look again 200 ms later;
the lowest id carries on. Two may both compile, which is harmless. Staleness is judged by a claim's not changing for 6 s, so
no clocks are compared. Modules under 4 MiB are not shared: they compile in about the time that this takes. A large cluster [has since come to share those too](cold-start.md#options).

The key is the module's handle and Wasmtime's own fingerprint of its settings, version and processor features.
The file repeats that key, and has a checksum, which is checked on every load.

Eight nodes with a cache each, on one busy machine, all ran clang for the first time at once. One compiled it, in 20 s, and ran it
after 22 s. The other seven had fetched its 190 MB and run it 3 to 4 s later. That is one run, and it has not been tried with a thousand.

## Long names in a backtrace

A backtrace copies a function's name for each of 48 frames, outside any epoch check. With a name of 40 MB a node reached 3.9 GB, and a
cancelled guest stopped 15 s late. A module's names are now left out if one is over 64 KiB; the same attack then took the node to 96 MB.

## Whose fault a crash is

A failed allocation aborts the compiler, whether the module's budget refused it or the machine did. At first a crash was blamed on the module if the
machine could compile an empty one. So a machine with memory for that, but not for a large tool, failed the tool's tasks. Now it must also be able to
map the module's whole budget. Otherwise the attempt is handed back. The price is that a module which crashes the compiler is refused [only after ten minutes](bugs/k13-compiler-dies-everywhere.md)
on a farm where every machine has such a limit.
