# The unlinked files that exited children had mapped were never freed

**Found by** an independent reading of the process host. A server whose 64 children each map a temporary file of 4 MiB then got `memory_limit` at 160 MiB.

**Cause.** The host keeps a handle for each mapped file, and closed it with the last reference to the pages. At an exit or an `exec`, the address space still had a reference during that check.

**Fix.** Each new mapping of a file first closes the handles of the files that nothing maps any more. That also covers a file whose last mapping was another node's.

**Cost.** One pass over the node's mapped files for each `mmap` of a file; not measured. A file stays on the disk until that next `mmap`.

**Test.** `process_faults::unlinked_file_is_freed_after_the_exit_of_the_child_that_mapped_it`. Its program exceeded the limit without the fix.
