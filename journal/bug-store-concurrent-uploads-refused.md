# Two uploads of one build were both refused

An independent test of the store submitted one new build twice at once. Both commands ended with "64 unfinished uploads".

**Cause.** `save_blob` of a blob that was already saved left an entry for two minutes, which counted against the limit.

**Fix.** It ends the upload and removes any partial file. An incomplete upload of an unsaved blob stays, because another client may
be sending its other chunks. It costs nothing.

A first attempt removed the entry unless another operation held its lock. On a loaded machine concurrent uploads were still refused, presumably
because the second operation ran before the first had dropped its reference. An ended upload is now marked, does not count, and
is collected within a second.

**Tests.** `a_repeated_save_of_a_blob_is_no_unfinished_upload`, and `builds/tests.rs`.
