# `--image` compiled the image's old copy of a header

**Found by** independent testing of `kiln ninja`.

**How it showed.** The image had a copy of the checkout at the same path. A header that had not been sent was read from it, and the build succeeded.

**Cause.** The project's folders were merged with the image's, and any file that only the image had supplied was accepted.

**Fix.** The project's folders hide the image's. Elsewhere outside the system's folders, a file from the image is not accepted if the client has a file there.

**Cost.** A toolchain that both the image and the client have, outside the system's folders, `/opt` and `/var`, needs `--dir`.

**Test.** `an_images_copy_of_the_project_is_never_read`.
