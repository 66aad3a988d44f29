# A build that did not fit took all free space

An independent test of the operator's tools submitted a build that was larger than the store's free space. It was refused only after
its blobs had used all of it, and every team was then refused for as long as they were kept.

**Cause.** A chunk was admitted down to the farm's minimum, by a measurement that was up to 500 ms old.

**Fix.** A team's uncommitted blobs may take as much as they leave free, and the leader measures the disk for each chunk. Refusing at
`commit_blob_list` was rejected: it has only uncompressed sizes, so it would refuse builds that fit.

**Test.** `an_upload_takes_at_most_half_of_the_free_space`.
