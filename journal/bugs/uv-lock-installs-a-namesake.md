# A `uv.lock` installed a namesake from the default index

**Found** by independent testing of Python's images.

**How it showed.** A project took `studio` from its own explicit index. Tasks ran the `studio` of the default index, with no error.

**Cause.** The image was made by `uv export`, which drops the index of each package, and then `uv pip install`.

**Fix.** `uv sync --frozen` installs from the lock itself. See [the design](../python-images.md).

**Test.** `a_uv_lock_is_installed_from_the_indexes_that_it_names`.
