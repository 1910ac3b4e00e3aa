# A module for each crate, and the edit loop

A result is reused only for the same module, and a project was one module. So any edit discarded every result, and with the
template's `lto = true` it took most of a minute to find that out. [docs/modules.md](../docs/modules.md) describes what replaced it.

## Which crates are modules

Every crate that has tasks. Three ways to mark one were considered, and none was built: a key in `Cargo.toml` (the macro
would have to parse that), a Cargo feature (it reaches only direct dependencies), and a macro call in `lib.rs`. Each
fails silently when it is forgotten, by rerunning everything. Tasks share no memory, so moving one to another module
changes nothing but how it is found by name. A bare name is looked for in the embedded modules too, for the sake of older code.

`kiln build` passes `--cfg kiln_module` to the one crate that it is building. Without it, `#[kiln::task]` makes only the
function that describes a call. The build finds such crates by an environment variable that the macro reads, which the
compiler lists in its dependency file. A custom section would not do, since the linker drops unused object files.

## How a spawn finds its module

The entrypoint's name carries the crate's, as in `texture::cook`, so the boundary did not change and C can do the same.
The process that inspects a module hashes what is embedded in it. A declared hash would let anyone run a module whose hash they knew.

The node resolves that handle for each spawn, which the store usually answers from memory, and copies the bytes out if the cluster
lacks them. That alone would be enough. The client stores the inner modules too, so that they are confirmed as saved before the job
starts, as the outer one is.

One parent with 10,000 empty children, on three nodes of a busy machine, took 361-708 ms (median 487) within its module and
461-708 ms (median 498) across modules, in five runs each. The first of the second kind included copying the module out.

## The same bytes

A member of the workspace is built by itself, so Cargo does not merge the pipeline's features into its dependencies. The
workspace's folder and `CARGO_HOME` are remapped. A project with `image` in it, after six different incremental edits, gave the same
file as a build from nothing in another folder, with another `CARGO_HOME`. Rust does not promise that of incremental builds. If it
ever fails, the cost is a miss.

Not solved: Cargo hashes the absolute path of a dependency that is outside the workspace into its symbols. Nor have two
machines' modules been compared. The standard library that Kiln assembles had its builder's home folder in it; that is remapped now, for new setups.

A wrong guess: `cargo rustc --package` was expected to build any dependency as the project uses it. For one outside the workspace it
ignores `--features`, and the module silently lacked a feature. That is now refused.

## The edit loop

`bench/edit_loop.py` times `kiln run` after a one-line edit, five times. The pipeline uses `regex`, `toml` and `serde_json`, and
the costly crate `image` and `texpresso`. **All but the last row is from a busy machine**, at a load of 50 to 70 on 32 cores.
d42fcdc is a release build of `kiln`, and the others are development builds unless they say so.

| | No edit | Edit the pipeline | Results reused, of 5 | Edit the costly crate | Five large images |
|---|---|---|---|---|---|
| d42fcdc: one crate, with `lto` | 0.3-0.5 s | 45-55 s | 0 | 48-61 s | 1.5-6.4 s |
| `--release` | 0.5-0.8 s | 18-22 s | 5 | 48-62 s | 1.0-1.2 s |
| Default, at load 72 | 0.7-1.5 s | 2.7-3.7 s | 5 | 3.0-5.0 s | 0.9 s |
| Default, at load 62 | 0.5-0.9 s | 2.2-2.4 s | 5 | 3.3-4.2 s | 0.9-1.3 s |
| Default, at load 53 | 0.6-1.0 s | 2.2-2.7 s | 5 | 3.7-4.5 s | 1.2-1.3 s |
| Default, release build of `kiln`, at load 41 | 0.5-0.8 s | 2.1-2.7 s | 5 | 3.5-4.3 s | 0.8-1.1 s |
| The same, at load 143 | 1.3-2.3 s | 6.5-8.1 s | 5 | 11-13 s | 3.1-8.8 s |
| The same at `9663761`, on another machine, which was idle | 0.8-1.0 s | 2.9-3.2 s | 5 | 4.7-5.0 s | 1.4-1.7 s |

The last column is a whole `kiln run --no-cache`, so the build with nothing to do is in it too. It shows that the default build is not much
slower to run, and is too coarse to show more. The target of 3 s was missed on the idle machine too. That was another machine, so it does not show what load costs.

Only turning `lto` off was tried first, by hand on a like project. An edit to the pipeline took 2.0-2.7 s, but one to the costly crate 6.3-7.8 s, with
15 s of processor time, since the generic code that it uses was optimised again. Incremental builds made that 2.7-3.3 s, with 1.1 s.
So the default is incremental, and keeps the release profile's `opt-level`.

**An edit to the costly crate misses the target of 3 s here.** About 1.8 s of it is the node compiling two modules to native code, one after
the other: the edited one, and the pipeline's, whose handle has changed although its own code has not. Keeping native code under a
hash that leaves out the embedded modules would save the second.
