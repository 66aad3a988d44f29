# `campaign export` holds the whole build in memory

**Found by** an independent test of the operator's tools. The peak was 553 MiB for 500 files of 1 MiB, against 107 MiB for `submit`, although the client's cache had every file.

**Cause.** `CampaignInput::download` uses `download_blobs`, which collects all blobs in memory and ignores the cache.

**Fix.** Each large blob of a large build moves to the user's cache as it arrives, as in `submit`. It is still downloaded if the cache has it.

**Test.** `export_keeps_the_files_of_a_large_build_in_the_cache`. The earlier expected-failure test, which measured the peak, passed with the fix.
