# How a project reaches the one interpreter

A module was a project's code and its list of tasks, under one handle. That handle keys the compiled code and every reusable result.
Python's interpreter is a module of 19.9 MB that is the same for everybody, so three things had to come apart from it: the project's code,
its tasks' names, and their capabilities.

## The options

Only the last was built. The costs of the others follow from the measured 19.9 MB, and from 1.2 s to compile on many cores.

| Design | After an edit | Why not |
|---|---|---|
| Code and manifest appended to the interpreter | A new module to store, check and compile. Nothing is reused. | Caching code by its sections would save the compile, and still lose all reuse. |
| A small module that names its interpreter | Nothing is compiled. Nothing is reused. | The key still changes. A hash must grant nothing, so it needs a new way to hold the interpreter too. |
| Manifest appended, and code in a tree | Only importers run, until a task is added or a setting changes. Then everything does. | A compile for each project, and a cliff that users would not foresee. |
| **One module. Each call declares its task, and code is in a tree.** | Only importers run. | |

A module whose only entrypoint is `*.*` is an interpreter. A call of it gives, in place of a name, the JSON object that a manifest would
have had. `Manifest::spec` turns that into an ordinary spec, so the ledger, the stored formats and `kiln.wit` did not change. Only the check
of a repeated `--key` needed to know, since it compares a submit's name with a spec's. The caller chooses the capabilities, which costs
nothing: they are still bounded by what it may grant, and it could already run any module that it held.

The code is the last object of the arguments, and the value does not refer to it. The record of reads then does the rest. The importer looks
up single paths, since Python's own lists folders. In a test with three cached tasks in three files, a new file ran none again, a
helper's edit ran its importer and the parent, and a new task in the parent's file ran only the parent.

## Reading code without `read`

Otherwise every Python task would need `read`, and every parent would have to grant it. So an interpreter may mount its last object.

My first version stopped there, and **that was a hole**, which I saw before it ran. Any module can call itself an interpreter. One with only
`spawn` could embed such a module, pass it a secret as "code", and join the contents. So a parent that may not grant `read` can pass as code
only its own code. A submitter chooses to show its last object by sending a declaration: a plain name is refused.

## Learning a script's tasks

`kiln run` must know the parameters before it stores anything, since they say which words are paths.

| | Why not |
|---|---|
| Parse the script in Rust | It is wrong for `caps=COMMON`, for aliases of types, and for a task that is imported. |
| The user's Python | There may be none, or one of another version. |
| The interpreter, in the client | Each user compiles it, and the client needs a host of its own. |
| **A short job, which is then deleted** | It waits for a slot, silently, and it counts as a submit. |

From an edit to the result of a job of five tasks took 0.35-0.50 s in five runs, with a debug build on a machine at a load of 60.
The target is 0.3 s, and it has not been measured on a quiet machine. Each run also reads and hashes the whole interpreter, which it need not.

## Which files go

Every `.py` below the script's folder would be a whole home folder for `~/try.py`. Parsing imports would miss `import_module("name")`.
So a module or a package beside the script goes if its name is a word in a file that goes. A name that is computed may be missed,
and then the import fails with advice.

The project's finder comes after the standard library's, so that importing `json` never looks at the project. In ordinary Python the
script's folder comes first, so a `queue.py` there would mean something else here. `kiln run` refuses it.

## Values

Type hints restore tuples, sets and dataclasses, so a tuple with no hint would arrive as a list. As in Rust, the sender reads back what
it will send and compares, by type as well as by value, and refuses with the place and the hint to add. That does the work twice, on at
most 64 KiB. The codec is pure Python, so that a client and a test host can share it.

## What came next

[python-native](python-native.md) has native tasks, the client and the test host. `kiln why` still names a Python task's arguments by number, since a spec does not keep its declaration.
