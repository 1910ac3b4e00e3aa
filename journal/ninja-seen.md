# Steps that want the network, or keep a path of the sandbox

A step could exit with 0 although it had no network, or had stored a path that exists only in the sandbox. Independent testing showed both as wrong files.
Only the chosen designs were built, and their costs were not timed.

## The network

| Option | Verdict |
|---|---|
| Search a failed step's messages for the system's error | CMake's `file(DOWNLOAD)` neither fails nor prints. |
| Give steps a loopback, and count only `connect` and `sendto` | It would spare programs that only probe for IPv6. But it opens the kernel's IP stack to every user, and commands are promised only Unix sockets. |
| A new field in a command's result | It changes a stored format, and must pass through the node, the driver and the client. |
| **Process 1 looks up `/.kiln-network`** | Chosen. The list of lookups is already stored, reused and delivered with each result. |

That alone would have run every compile behind sccache on the user's machine. Turning it off by a variable would need one rule for each launcher, and the launcher in the image, so Kiln drops the word from the command.

## Paths

| Option | Verdict |
|---|---|
| Give steps the real `HOME` | It is in every result's key, so users would share nothing. |
| Rewrite the paths in outputs | It breaks any file with lengths or checksums. |
| Mount the project at the mapped path for local steps | It needs a user namespace and a new folder in `/`, and `sudo` fails inside one. |
| Run every writer of a mapped path locally | Generated sources have paths in their `#line`s, so the compiles after them would not be shared. |
| **Run the writer locally, and for a mapped path only if a local step follows** | Chosen. |

## A mistake

At first these steps stayed on the user's machine for good, as those that write outside the project do. Nothing observes them there, so a step that walked a tree with a `__pycache__` missed files in folders that were added later.
They are now tried on the cluster whenever they are stale, which costs a job.
