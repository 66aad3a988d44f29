# A returned error got the function name of a dependency

Found by an independent test of the reports. One comment line changed `error at open_database` to `error at install`. The lookup took every frame whose path ends with `src/lib.rs:47`, in any crate, and chose
the alphabetically first name. Names such as `map_err` had a second cause: for an inlined closure it took the next frame, which is the library's.

Our first fix preferred the engine's frames with an equal path, and still chose `install`: a path dependency counts as the engine, and its frames are relative to its own directory. A relative location
now matches the line below a directory of the workspace, which the compilation units with a relative name reveal. A closure gets the name of the next frame of its own origin. A file that an earlier release
saved with a wrong name is `changed` and must be committed again.

Tests: `line_of_the_workspace_comes_before_that_line_of_other_crates` and `returned_errors_of_one_file_have_different_symptoms`.
