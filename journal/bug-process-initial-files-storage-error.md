# A storage error in the copy of `initial_files` was a harness error

**Found.** An independent test of the process host. 18 of 20 seeds with wipes and storage errors were `unsupported`.

**Cause.** The copy uses the calls that the fault makes fail, and the host reported any error of a start as `unsupported`. It ignored errors
while it emptied `/run`.

**Fix.** After a storage error in either, the start is repeated. The staging directory lasts until the rename is synced, so that the next
start completes that sync.

**Cost.** Two more directory operations in a first start.

**Test.** `process_faults::storage_error_in_the_copy_of_initial_files_repeats_the_start`, for each call that can fail.

**Other options and limits.** An exemption from the fault would need a second set of storage calls.
