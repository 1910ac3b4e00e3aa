"""What the scripts share. Each gives a function to one cluster's `show`, which calls it and exits with its verdict.

| Module | Its clusters |
|---|---|
| `local` | Made by `kiln cluster up`. |
| `crowded` | The same, with guests that must share a processor with busy programs. |
"""
