# `--overwrite` deleted a baseline that was named as `OUT/builds/DIGEST`

Found by an independent test of the operator's tools. The guard compared the gate's inputs only with `OUT` and `OUT/failures`.

It now refuses anything in a result directory of `OUT`. The baseline of an output directory must now also have the digest that is its name.

Tests: the case of the build in `output_directory.rs`, and the last case of `every_file_of_the_directory_is_read_or_reported`.

`--previous-engine` and `--engine` were at first not guarded, because the new build contains them. But no command extracts a version again, and a repetition of the command failed. `check_engine_paths` refuses
the saved build unless the new campaign saves that same build. Tests: `repeated_command_never_judges_a_campaign_by_its_own_results` and `overwrite_accepts_a_saved_build_that_it_saves_again`.
