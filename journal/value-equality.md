# A value that Serde chooses for must equal its copy

**Problem.** [The read-back of format 12](values.md) tried to find out what Serde had done with a value, from what Serde shows. It wrote fields as
poison, under each spelling of `rename_all` and under names parsed from `Debug` text, resized tuples, and counted variants' names in that text.
Two wrong answers were still open, and no further probe could close them: `Percent(50)` arrived as `Pixels(50)` inside a type without `Debug`, and a
buffered field with a one-way `rename` arrived as its default.

**The rule.** The sender decodes one copy.

- If the type said what it wanted at each step, and read each name where it had written it, the value is exact by construction, and needs nothing.
- Otherwise the argument or result must be `PartialEq`, and equal its copy.

The macro finds each parameter's `==` with the same trick that found its `Debug`. Each argument is checked by itself, so that a plain struct
without `PartialEq` can stand beside a tagged enum. `Task` became `PartialEq` for that reason. The bytes are as before.

| Option | Outcome |
|---|---|
| Refuse `deserialize_any`, maps of unknown length and `skip_field`, as postcard does | Not built. It is the shortest rule, but it bans `tag`, `flatten` and `serde_json::Value`, which people use. |
| Require `PartialEq` of every value | Not built. Every released program would stop compiling, and `skip` fields and NaNs would be refused in plain structs. |
| Count `skip_serializing_if` and `skip_deserializing` among Serde's choices | Not built. The first is on many plain structs, and the second would be refused whenever it held anything, though the manual allows it. |
| **Compare the names, and not the data, of plain values** | Chosen (`outline.rs`). Fields must be read in the order written. A field that is passed over counts as `skip_deserializing` only if its struct waits for no other name. The copy must write the same fields and variants. Any doubt falls to equality. |
| Accept a NaN if the copy's bytes are the same | Not built. Those bytes are also the same for `Percent(NaN)` and `Pixels(NaN)`. |

The outline has each variant's index as well as its name, since two variants can be renamed alike and then write the same bytes.
The first draft found the end of a passed-over field by its depth. That also dropped a following sibling of the enclosing struct, so each field now records how many names it holds.
Independent testing found that the copy's hash maps were outlined unsorted, so a `HashMap` of plain enums was refused at random. The property test had missed that, since it only asked that nothing arrive changed.

**What it costs.** A value with `tag`, `untagged`, `flatten` or a `serde_json::Value` needs a derive. Such a value is now refused if it holds a NaN, a skipped
field that is not its default, or a conversion that is not exact, such as a duration in float seconds. All three were let through before.
The probes, the parser of `Debug` text and their hooks in the encoder are gone.

**Hash maps.** A map under `flatten` is sorted if its order does not survive being read. Those maps were told apart by their contents, so among many equal
small ones, some copy always had each order, and none was sorted. They are now told apart by their paths, which closes that issue.

**Not changed.** Arguments from JSON have no typed sender. Their reader still settles `"inf"`, large floats and handles by reading again (`arguments.rs`).
