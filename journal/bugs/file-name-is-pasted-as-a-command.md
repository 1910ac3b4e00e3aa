# A file's name was pasted as a command

**Found by** independent testing of the web page.

**How it showed.** A task's card gives a `kiln get` line with the file's name in a comment. A newline in the name ended that comment, so the rest ran when it was pasted. The line also lacked `-o`.

**Cause.** The name was put in as it was.

**Fix.** All but letters, digits and plain punctuation is replaced. Quoting alone would not do, since an interactive zsh has no comments by default.

**Test.** `what_a_guest_wrote_is_shown_as_text`.
