# A runtime's library that was overwritten through a link gave verdicts

**Found by** an independent test of the workers. A module was truncated through its other hard link, and a correct engine got `fail` and `nondeterminism`.

**Cause.** The files were compared only after an inotify event of their directories, and a write through another path causes none. Builds handled that; runtimes did not.

**Fix.** A symbolic link, or a file with several hard links, has its own watch.

**Cost.** Up to 10,000 further watches for a runtime of conda. If they are exhausted, all files are compared at each check.

**Test.** `runtime_files::tests::library_that_is_overwritten_through_another_path_is_refused`. The script that found the bug failed before the fix.
