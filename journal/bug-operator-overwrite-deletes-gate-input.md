# `--overwrite` deleted a baseline that was named as `OUT/builds/DIGEST`

Found by an independent test of the operator's tools. The guard compared the gate's inputs only with `OUT` and `OUT/failures`.

It now refuses anything in a result directory of `OUT`. `--previous-engine` is not guarded; the campaign's own build contains it. The baseline of an output directory must now also have the digest that is its name.

Tests: the case of the build in `output_directory.rs`, and the last case of `every_file_of_the_directory_is_read_or_reported`.
