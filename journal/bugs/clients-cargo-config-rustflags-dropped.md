# `rustflags` in a project's .cargo/config.toml were silently dropped

**Found** independently, at bdb6977.

**How it showed.** The farm ran the other branch of a `cfg`, and the job succeeded.

**Cause.** Kiln passes its own flags in `CARGO_ENCODED_RUSTFLAGS`, which hides the configuration's.

**Fix.** Kiln resolves the configuration as Cargo does, with `cargo-config2`, and adds those flags to its own. So a user's global flags now apply too,
and change their modules' bytes. The variable `RUSTFLAGS` is still left out, which the documents now say.

**Test.** `the_rustflags_of_cargos_configuration_apply` in `crates/cli/tests/writing/rebuilding.rs`. It failed without the fix. The script holds, with
its trigger and without.
