# Under `--image`, a deep build folder lost the project's sources

**Found by** independent testing of accepting results.

**How it showed.** Built in `out/release`, a project under `/var` failed or compiled the image's old copy, and one elsewhere failed on `../common/x.h`.

**Cause.** The build folder's parent was taken for the project.

**Fix.** The project is its recorded top, its build folder, their checkouts and the folder that has both.

**Test.** `a_compile_for_an_image_gets_the_projects_files_wherever_it_is_built`.
