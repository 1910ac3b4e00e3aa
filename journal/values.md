# Values

**Problem.** The encoding of arguments and results had had 29 bugs, 10 of them from fixes. Nearly all have one cause. For `flatten`, `tag`
and `untagged`, Serde buffers a value and then decides by itself which variant takes it and what is dropped. It tells the decoder nothing.
Each fix had guessed at that from outside: by counting handles, by disguising them, or by the address of a string in an error.

**The rule.** Serde does show its decision when the value is written again. So what is read is written again, and must be what was sent.

- A sender that knows the reader's type reads its own bytes back (`read_back.rs`). It compares digests of all that Serde shows: data, widths and
  the names of types. Arguments that differ are refused at the spawn.
- A reader of JSON writes its value again only if the JSON left a doubt (`arguments.rs`): `"inf"`, a number beyond an `f32`, or a handle's text.
- A handle is a map inside eight `Some`s. Lists, maps and structs refuse a `Some`, and `serde_json::Value` looks through it. So handles
  in untagged enums arrive, and need not be refused.

The bytes are as before, so old modules, C tasks and stored results are untouched.

## Options

| Option | Outcome |
|---|---|
| A derive of Kiln's own | Not built. It makes every ambiguity a compile error, but every program must change. |
| The receiver compares the bytes that it would write with those that it got | Not built. Aliases, defaults, `deserialize_with` and a hash set's order all differ legitimately, and `Small(1u8)` has the bytes of `Large(1u64)`. |
| A handle as a newtype, or as bytes | Not built. `serde_json::Value` refuses both, and tasks pass handles on in such values. |
| Refusing a changed result where it is returned | Rejected. A root's result is only printed, and that is right. So a warning follows the value, and only a typed join refuses it. |
| Refusing a value that its type cannot read at all | Rejected for the same reason. Its reader refuses it anyway. |
| Refusing any difference | It would refuse `skip_deserializing`. A field that differs is written once more as bytes that no type takes. If the value reads the same, the type never reads that field. |
| Sorting a hidden map only if the whole value came back equal | Built first. The property test at once found a map that stayed unsorted beside a `skip_deserializing` field. |
| Finding every `HashMap` by reading back, and none by `type_name` | Not built. `Call::named` and the client have no type to read with, and a set of two keeps its order half of the time, so each short `Vec` would be read 32 times. The name stays for the collections that Serde names. Reading back is for those that it hides. |

A handle from a command line that Serde buffers is read with stand-in text, and then as a handle. The second value is kept if the two are equal and only handles' own types
took it. Otherwise it is read with the real text. [The seals](bugs/seal-leaks-into-a-value.md) failed because the task was given the value that had had the disguise.

## Cost

Native and optimized, the best of 60, in microseconds, on a machine at a load of 77. Under WebAssembly it was not timed.

| Value | Encoding before | With reading back | Without | Decoding before | After |
|---|---|---|---|---|---|
| Two numbers | 0.06 | 0.20 | 0.06 | 0.04 | 0.11 |
| A struct of 47 bytes | 0.32 | 1.06 | 0.29 | 0.38 | 0.48 |
| 1,300 such structs, 60 KB | 246 | 1,122 | 187 | 390 | 383 |
| A `Vec<u8>` of 65 KB | 167 | 1,146 | 260 | 567 | 622 |
| A string of 65 KB | 2 | 48 | 23 | 3 | 3 |
| A `HashMap` of 4,000 | 1,556 | 1,933 | 489 | 429 | 496 |
| 4,000 `"inf"`s in a tagged enum | | | | 1,216,000 | 393 |

So an ordinary spawn costs under a microsecond more, and the largest about a millisecond. A module's code grows by about 80 KB, from 191 to 268 KB for the template's inner crate.
No one function has over 10 KB of that.

The encoder's frames are larger, so a value 3,000 deep overflowed the stack where it had been refused. The encoder now refuses it. That was found by hand.

## Checked independently

Forty types were passed between real tasks, with the old SDK and the new. Those of `uuid`, `chrono`, `time`, `url`, `semver`, `glam`, `bitflags`, `indexmap`, `smallvec`,
`serde_bytes` and `serde_json` arrived, also flattened and untagged. These had worked, and were refused:

| Value | Now |
|---|---|
| Any type that normalises, such as `deserialize_with`, `from`, or `serde_with`'s `NoneAsEmptyString`. Also a hash set that is written as one string, and a default that is new each time. | If nothing was read with `deserialize_any`, Serde chose nothing, so the change is the owner's. It is refused only if a skipped field came back filled. With no skipped field and no hidden map, the copy is not even written again, which saves one pass of three (not timed). |
| `DurationSecondsWithFrac<f64>`, for some durations only, so that a program would fail now and then | The digest has a float's width and not its bits. |
| `skip_deserializing` with `skip_serializing_if`, under `flatten` | An unread entry leaves no trace in the digest. |
| From a command line, a list of over eight tagged items whose field is `"inf"` as a float in some and as text in others | If the search fails, it runs again with each map's first text as part of its paths. The tag must come first, as it does in a printed result. |

The first version of that let a flattened `None` arrive as `Some`, since nothing is buffered for it. A flattened value is now always compared.

Leaving all text and integers out of the digest would have been simpler, and would let normalising work under `tag` too. It was not built, since `Text("HTTP://A")` would then arrive
in silence as an earlier variant `Url("http://a/")`.

## An `f64` that is buffered for an `f32`

Serde casts it, so `1e39` became infinity in a join, and `7.038531e-26` from JSON was rounded twice. Writing the value again would show the first, but a joined type need not be `Serialize`.

| Option | Outcome |
|---|---|
| Require `Serialize` of joined types | Not built. Programs would stop compiling. |
| Refuse every buffered number that is beyond an `f32` | Not built. `f64::MAX` under a `tag` is ordinary. |
| **Read again with something in the number's place that no type takes** | The type then makes one of the decoder's own errors, which says that it expected an `f32` (`floats.rs`). |

Only a number that overflows, or that lies just halfway between two `f32`s, costs a reading, and past 512 of them only one for each path does. An untagged enum's variants all see the probe. Arguments
are then written again, to see which took the number. A join cannot, so it refuses a large number that any variant would take as an `f32`.

## Always comparing

Three of the excuses in "Checked independently" each let a wrong value through: [typed values](bugs/plain-struct-arrives-changed.md) were not compared,
floats had no bits, and [an unread flattened field](bugs/flattened-enum-loses-fields.md) left no trace. Now every value is compared, bits and all, and each
difference must be shown to be the type's wish by reading a changed copy.

| Question | The copy | The answer |
|---|---|---|
| Is the field never read? | It holds bytes that no type takes. | The value reads the same. |
| Or is it read by another name? | It has each name that its struct reads, and each spelling of `rename_all`. | The field's value changes, so it is refused. |
| Could a tuple's fields have shifted? | Its last field is dropped, and then repeated. | Both arrive at those lengths, so it is refused. |

| Not built | Why |
|---|---|
| Refuse every key that the reader ignores | `skip_deserializing` is documented to work. |
| Refuse if one name is ignored and another is never written | A `skip_deserializing` field beside a `skip_serializing` one looks just like that. |
| Refuse every short tuple | `Size(u32, Option<u32>)` is ordinary, and never shifts. |
| Tell a tuple's fields apart by their addresses | The serializer never sees the address of a value behind a reference or a `Box`. |

It costs a third pass over every typed value, which was not timed. `Resize(Some(1), None)` is refused with `Resize(None, Some(1))`, since they write the same.

## Variants that write the same

`Pixels(u32)` and `Percent(u32)` of an untagged enum make the same calls of any serializer. So `#[kiln::task]`, which knows each type, also
hands over its `Debug`, or `mem::discriminant` if it has none. If Serde has chosen a variant, the value and its copy are both shown, and the value
is refused if one variant's name has taken another's place (`shown.rs`). In a field whose name was not sent, which may be a skipped one, that counts
only if the content is the same.

The first form, fee3f455, asked for the same content everywhere, and compared unit variants if the value had a null. Independent testing broke both:
`Ip(127.0.0.1)` arrived as `Name("127.0.0.1")`, and a skipped `bool` beside a null was refused.

| Not chosen | Why |
|---|---|
| `mem::discriminant` in the serializer | It needs `Sized`, and Serde passes every field as `?Sized`. A `Box` or a flattened field never reaches the serializer as itself. |
| Compare the two values' memory | Padding and pointers differ between equal values. |
| Count the variants that refuse a poisoned value with the same words | That finds the ambiguous type but not which variant was sent, so it would refuse the first as well. `String` and `PathBuf` refuse in different words. |
| `PartialEq`, or all of the `Debug` text | Both see `skip` fields and conversions, so they would refuse values that are documented to work. |
| Require `Debug` of every type | It would break released programs that have no such enum. |

No fix is possible for an enum inside a type that offers only Serde's traits: safe Rust then has no way to tell the two values apart.

`Debug` also gives fields' names in Rust, by which a field that is renamed for writing is read. The first try took any change under such a name
as proof. The property test refuted that: a skipped field, written under its sibling's name, made an enclosing untagged enum pick another variant.

## What is left

- A type that normalises text or integers is still refused if any part of the value is buffered or untyped: `a_type_that_normalises_its_text_can*` is expected to fail. Also refused is a flattened `skip_deserializing` field whose name another flattened field has.
- `Call::named`, the client library and a join with another type do not know both types, so there the reader's type decides, as it does for JSON.
- Many identical small hash maps under `flatten` or `tag` in one value come back in every order, so none is sorted. That costs only reuse.
- [Text that is the handle of nothing stored](bugs/valid-arguments-refused.md) is still refused. Only the task knows whether a `String` wants it. To let the task decide, every
  missing blob in a struct would turn from `unknown_object` at the submit into an `error` of a job, and the client would have to know which modules understand that.

The sections above describe format 12. [Equality](value-equality.md) replaced their probes and their use of `Debug`.
