# `compare` accepted another crash in a seed with an equal trace

**Found by** an independent test of a user's workflow. With the same seeds, "upload failed with HTTP 404" became "the local database is corrupt", and `compare` exited with 0.

**Cause.** A failure with the seed, trace hash and kind of an old one counted as repeated, and was not judged. A trace hash does not cover the message.

**Fix.** The message, without source lines and addresses, is part of that key.

**Test.** `crash_with_another_message_is_new_in_compare_although_its_trace_is_equal`, written after the fix. The finder's script showed the bug without it.
