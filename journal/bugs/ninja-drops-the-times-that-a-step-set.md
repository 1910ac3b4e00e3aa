# A step that goes by times sees wrong ones on an earlier step's files

**Found** independently, at f6924c37.

**How it showed.** Each has two steps, and the second declares the first's output. The build succeeds with no warning.

| First step | Second | Ninja | Kiln |
|---|---|---|---|
| `tar xf ../k.tar; :>x`, where `k/src.in` is newer than `k/gen` | `make -sC k; cp k/gen a` | Makes `gen` again | Keeps the old `gen` |
| `cp -p ../old y; :>x` | `test ../new -nt y` | True | False |
| Writes `x`, `y` and `z`, 0.1 s apart | `ls -t x y z >a` | `z y x` | `x y z` |

**Cause.** A step's result has no times. `crates/build/src/job/accept.rs` gives all of its files the time at which they come back, and the second step gets that as their real time.
Files of different steps were in the right order.

**Fix.** The sandbox [lists the times](../ninja-times.md#the-times-that-a-step-leaves), and the client sets them. The tests are cli `ninja::times::*`.

## Still open

The three cases at the end of that section.
