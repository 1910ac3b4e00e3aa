# A `.kilnignore` from Windows missed a file that it listed

**Found by** independent testing of uploads.

**How it showed.** A line in Windows-1252, or after a second byte order mark, matched nothing. So did `é` for a name that macOS had decomposed.

**Cause.** Lines were decoded lossily, only the first mark was skipped, and names were compared as bytes.

**Fix.** Such a mark is skipped on any line, and names are compared in composed form. A line that is not UTF-8, has an invisible character or names nothing is an error.

**Test.** `a_line_that_would_miss_the_files_*`, `a_path_is_excluded_by_any_folder_above_it_*`.
