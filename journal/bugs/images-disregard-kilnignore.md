# Images disregarded `.kilnignore`

**Found by** independent testing of the documents.

**How it showed.** Nothing could keep a world-readable secret under `/usr` out of a capture.

**Cause.** A capture's filter had the last word, and ignore files were off.

**Fix.** A filter can only leave out more. Captures and folders given to `--image` obey ignore files. An imported archive is a file that the user names, and goes whole.

**Test.** `a_capture_has_its_settings_and_no_secrets_*`.
