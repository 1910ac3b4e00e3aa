"""What the scripts share. Each gives a function to one cluster's `show`, which calls it and exits with its verdict.

| Module | Its clusters |
|---|---|
| `local` | Made by `kiln cluster up`. |
| `crowded` | The same, with guests that must share a processor with busy programs. |
| `users` | The same, with users whose own client stores packs that `kiln` would not. |
| `farm` | Made by `kiln cluster plan`, on machines whose links can be cut or slowed. |
| `membership` | The same, while a shard's replicas change. |
| `revoking` | The same, with a shard that misses a revocation. |
| `numbered` | Made by `kiln cluster plan`, with a label for each node so that a script can place its tasks. |
"""
