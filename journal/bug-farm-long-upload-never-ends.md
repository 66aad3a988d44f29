# Two blobs that each took over 10 minutes to upload expired in turn

**Found by** an independent test of the store, with files of 102 and 240 MiB at 160 KiB/s.

**Cause.** The leader keeps an uncommitted blob for 10 minutes after its last listing, and the client listed none while a blob was in flight.

**Fix.** The client repeats the commit every 60 s beside the uploads.

**Test.** `upload_of_one_long_blob_keeps_renewing_the_others`, which was not run before the fix.
