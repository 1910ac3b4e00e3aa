# After plain Ninja, `kiln ninja` can keep a stale output

**Found** independently, at f6924c37.

**How it showed.** Each build file has one step that makes `o`, unless it says otherwise. Run `ninja`, make the change, and run `kiln ninja`. It does not run that step, and `o` is not what a clean build leaves.
The first three changes are noticed once Kiln has run the step itself.

| Command | Change | Cause, in `crates/build/src/stale/trust` |
|---|---|---|
| `git describe --tags >o` | `git tag -a v2 -m x` | `holds_below` looks only at `logs/HEAD`, and not at all of `REPOSITORY_PARTS`. |
| `echo $$SOURCE_DATE_EPOCH >o` | One `kiln ninja`, and then another value | `Trust` keeps no variables. |
| `tool >o` | One `kiln ninja`, and then a `PATH` with another `tool` first | The same. The other program is old too. |
| `sh ../g.sh >o`, which reads `../third/u` | Edit `u`, where `third` is a symlink out of the project | `holds_below` follows no symlink. |
| `cat /outside/u >o \|\| echo none >o` | Delete `u` | A named path counts only while it is a file. |
| `cat cfg/u >o` | One `kiln ninja`, and then swap `cfg` with another folder that has a `u` | `still_holds` accepts a folder that has its old names, and a move changes no time of the files in it. |
| `cat u >o`, and `sleep .3; :>q` | In place of the first build: `ninja o; sed -i s/1/2/ u; ninja q` | Probably the log looks like one build, so the new `u` passes for a step's file. |
| `cat g >o \|\| echo none >o`, and `echo g >g` | None, but the first build is `ninja o` | Files that Kiln's steps add do not end the trust. A clean `kiln ninja` orders `o` after `g`. |

**What held.** An edit to an undeclared source, to a file in a folder that the command names, or to an input while Ninja ran; and a tampered undeclared output.

**Fixed** by [removing the trust](../ninja-turns.md#why-it-was-removed). The test is `an_outside_file_is_seen_to_have_gone_since_ninja_ran`.
