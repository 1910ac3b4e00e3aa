# `kiln image import` garbled sparse files

Found by independent testing of images. A layer from `tar --format=posix --sparse` was imported without complaint, but its file had a made-up name, or its pieces run together.

**Cause.** The `tar` crate expands only the old GNU form, and ignores `GNU.sparse` records.

**Fix.** The importer expands versions 0.0, 0.1 and 1.0, and refuses any other, or a map that does not fit its data. It also takes a regular entry that ends with `/` for a folder, and leaves out AUFS's own folders.

**Test.** `a_sparse_file_has_its_name_and_bytes_or_is_refused`, `the_forms_of_older_tools_are_understood`.

**Cost.** An image that was imported from such a layer must be imported again.
