# Leads about the store that turned out to need little or no change

**Found** independently, by reading or by hand. Each was checked against the code, and none was reproduced.

| Lead | What was found |
|---|---|
| A restart keeps the more pruned of two copies | It has [kept the fuller](suspect-old-answer-prunes-restored-pack.md) since before that was written. |
| The archive, the cache and the reuse folder take a failed listing for empty | They do. All three are caches whose contents are verified, so it costs misses and space. The folder of packs is listed again until that works. |
| A late `Submit` undoes a later command | The ledger remembers deleted jobs, and which job a key has found, and starts none for either. |
| A late `Supersede` undoes a later command | It can demote a name, but a demoted name is still read and kept if there is no other, and a pin keeps its own copy. |
| `remove` suggests `--abandon-data` for packs whose holder is only cut from shard 0's leader | The message now says that a holder may be cut off, and to look at `kiln status` first. It has no test. `remove` refuses a node that any shard hears from. |
| A wrong `format-v*` mark | It is refused, which `a_folder_or_a_store_in_another_format_is_refused_and_left_as_it_is` tests. A folder with none is taken to be in this release's format, since a full disk or a power loss can leave it so. |
