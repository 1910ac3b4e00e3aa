# Writing tasks: projects, tests and outputs

These were design choices more than measured ones. Where an option was only reasoned about, this says so.

## How a project gets the SDK

The SDK is not in a registry, and a project must build with nothing but the `kiln` program.

- A path into Kiln's repository, or into a cache in the home folder: the project would not build on a
  colleague's machine. Not tried.
- **Chosen:** the program carries the SDK's source, and `kiln new` writes it into the project. So the two SDK
  manifests inherit nothing from the workspace, and the SDK depends on no other crate of Kiln's.

Projects are built with `cargo rustc --crate-type=cdylib`, not with `crate-type` in their manifests. The
texture example is also a library for its native program, and this lets it be both with no setting.

## Tasks under `cargo test`

- Building the module and running it in the real sandbox would be exact, but would put Wasmtime into every
  project's tests, and no debugger would work. Not tried.
- Running a child on its parent's thread, when the parent waits, needs no threads. But a timer could not win a
  race against a child. Not tried.
- **Chosen:** a stand-in behind the same host calls, with a thread for each attempt. Everything above
  `sys.rs` is the code that a guest runs.

The stand-in repeats the sandbox's rules, since it cannot depend on that crate. `testing/guests/probes/src/rules.rs` keeps
them in step: one task asserts the rules, and it runs both natively and on a cluster.

Two first tries were wrong.

- Equal cached tasks each took a thread, and waited on a lock for the first. 20,000 of them took 17 s. Settling reuse
  in the queue, before any thread starts, took 1.1 s (one run each, on a busy machine).
- The stand-in read each entrypoint's JSON with `serde_json`. Linking that crate adds `PartialEq` implementations, so
  `assert_eq!(n, items.sum())` in the example's own test stopped compiling. The macro now writes a plain struct.

## Outputs

Running a job again must replace its outputs, and an output may be a folder. But the job chooses the names: with
`-o .`, one called `src` would delete the user's source. So `kiln run` writes only into a folder that was empty and
that it marked. It also refuses an output inside another, since the outer one could hold a symlink.

## The example's bytes

The pack from a cluster equals the native one byte for byte, though both filter in floating point. The example
uses the triangle filter because it calls no library function such as `sin`. Other filters were not tried.

## C

The C build uses wit-bindgen's generator as a library, and Zig's compiler, which pip can install without root and
which brings its own C library. Installing the `wit-bindgen` and `wasm-tools` programs would compile them from
source on each fresh machine. Python was not chosen: its guests carry an interpreter and import WASI.

## 1 GiB

The cap stays, for the reason in [sandbox.md](sandbox.md). It is now a compile error to declare more.
