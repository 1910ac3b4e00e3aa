# A rebuilt library left a stale image

**Found** by independent testing of Python's images.

**How it showed.** After a program's library was rebuilt, tasks ran the old one, even with `--no-cache`.

**Cause.** The image's name was computed from a list of its own, which lacked the libraries and the standard library.

**Fix.** The name covers the listing that is copied, and each path that the loader tried. See [the design](../python-images.md).

**Test.** `an_image_is_made_again_when_a_library_changes_and_only_then`.
