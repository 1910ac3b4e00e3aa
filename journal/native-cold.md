# A node's first compile

**The problem.** A command fetched only what it was waiting for. A small C++ compile reads about 35 MB of its image, in several hundred requests that each wait for the last:
one for each folder and header, and about 400 as `cc1plus` runs into its own pages. The target is 2 s more than a warm compile.

**The roofline** is 0.3 s at 1 Gbit/s and 1.4 s at 200 Mbit/s, plus a round trip for each level of folders. When 29 nodes ask at once, each must also send about as much as it receives.

## What it does now

- From its eighth request, it looks for the record of the same user's last such command, and fetches the folders and small files in that (`observation/expected.rs`). A first build has no record.
- The store is told of each file that is opened, as it is for WASI, so it reads around headers and ahead through a link's objects.
- A program is fetched whole once its scattered reads have waited as long as its unread quarter would take to arrive.

## Measured

`bench/native_cold.py` on 32 nodes, each behind its own link, on one machine of 32 cores whose host was busy. These are release builds, one run each, with no record to follow.
The image has only g++ and the headers. Cells are the median cold time less the warm one, and the MB that a node fetched.

| | 91f6ce3 | Guessing always (e489560) | As it is (6aeda821) |
|---|---|---|---|
| 1 Gbit/s and 4 ms, one node | 4.9 s, 39 | 2.5, 57 | 2.2, 47 |
| The same, 29 at once | 6.3, 36 | 3.2, 52 | 2.2, 50 |
| 200 Mbit/s and no delay, one node | 1.8, 34 | 2.9, 55 | 1.6, 38 |
| The same, 29 at once | 5.7, 36 | 7.2, 52 | 5.1, 37 |

The last column had another machine, whose host was quiet, which flatters its times. Its bytes show that the rule below tells the two links apart.

**So guessing halves the wait where round trips are long, and loses where bytes are dear.** A guess saves a round trip for about 35 KB, which pays from 0.3 ms at 1 Gbit/s, and from 1.4 ms at 200 Mbit/s.
A command now guesses in its image only while its lookups wait at least half as long as its long reads.

| How a round trip was estimated | |
|---|---|
| Not at all: a program was fetched once a sixteenth had been read | It wastes a quarter of a compiler on any link. |
| The median wait of lookups that were not in memory | At 10 ms, `cc1plus` still waited over 100 times. Probably most such lookups are answered from the node's own disk. |
| Their mean | The table above. |
| That, against the mean of long reads | It hardly guessed even at 4 ms: 1 to 2 MB went unread. |
| **The same, of waits over 0.5 ms** | 5 to 8 MB unread at 200 Mbit/s, and 7 to 14 at 4 ms. |

The last two rows are from 8 nodes on a machine at a load of 80 to 160, where times meant nothing. None of the three parts has been timed by itself.

## Still open

- The target is missed in every cell but one. With 29 nodes at 200 Mbit/s the wait is four times the roofline, with or without guesses, and where it goes was not traced.
- Records say which files were found, and not which parts were read. With those, a node would fetch just what the compiler reads in a few round trips.
