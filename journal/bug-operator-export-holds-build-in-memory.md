# `campaign export` holds the whole build in memory

**Found by** an independent test of the operator's tools. The peak was 553 MiB for 500 files of 1 MiB, against 107 MiB for `submit`, although the client's cache had every file.

**Cause.** `CampaignInput::download` uses `download_blobs`, which collects all blobs in memory and ignores the cache.

**Not fixed.** `tests/known-issues/bugs/operator_export_holds_build_in_memory` is expected to fail.
