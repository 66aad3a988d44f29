# A returned error got the function name of a dependency

Found by an independent test of the reports. One comment line changed `error at open_database` to `error at install`. The lookup took every frame whose path ends with `src/lib.rs:47`, in any crate, and chose
the alphabetically first name. Names such as `map_err` had a second cause: for an inlined closure it took the next frame, which is the library's.

A path outside the engine must now be equal, the engine's frames come first, and a closure gets the name of the next frame of its own origin. A file that an earlier release saved with a wrong name
is `changed` and must be committed again.

Test: `returned_errors_of_one_file_have_different_symptoms` has the closure. The collision of two crates depends on their line numbers, and was checked only with the original case.
