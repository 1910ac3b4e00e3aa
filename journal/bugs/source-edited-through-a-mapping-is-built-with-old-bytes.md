# A source that was edited through a mapping was built with its old bytes

**Found by** independent testing of accepting results.

**How it showed.** A second write to a dirty page moved no time, so a clean build sent the remembered object.

**Cause.** `kiln ninja` had its own cache of files, without the upload index's proofs.

**Fix.** It keeps a file only with the index's `ProvedStamp`. The cache has a new name, so no old entry is found.

**Test.** `a_source_that_is_written_through_a_mapping_is_read_again`.
