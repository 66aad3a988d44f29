# A large deletion stalled the store node

An independent test of the operator's tools deleted a campaign whose build had 7,000 blobs. The node answered nothing for seconds.

**Cause.** The collector held the inventory's mutex while it unlinked every file, and async tasks block on that mutex.

**Fix.** Renames and removals have a lock of their own, which only disk threads take. The collector checks each file again just before
it removes it, because an upload or a confirmation may now come in between. It costs two short locks for each file.

**Test.** `a_long_removal_blocks_no_request_and_spares_a_blob_that_is_retained_meanwhile`.
