# For a project in `/dev/shm`, a computed path beside it is missed silently

**Found** independently, at f6924c37.

**How it showed.** The project is `/dev/shm/t/p`, and `/dev/shm/t/ext/u` exists. In `p/b`, a step runs this script:

    p = os.path.join(os.getcwd(), os.pardir, os.pardir, "ext", "u")
    print(open(p).read() if os.path.exists(p) else 0)

Ninja leaves the file's text. Kiln leaves `0`, with no warning.

**Cause.** By reading: `READ_IN_PASSING` in `crates/build/src/shown/outside.rs` has all of `/dev`, so a miss there counts only if it is spelled out. A project elsewhere was not tried.

**Fix.** Nothing is read in passing, or taken for another image's, if its folder leads to the project (`is_beside_project`). That holds for every such place, `/var/cache` and `~/.cache` included.
The test is `a_computed_path_is_found_beside_a_project_that_is_where_tools_look_in_passing`.
