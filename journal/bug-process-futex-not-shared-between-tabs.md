# A mutex in a mapped file never woke a waiter in another tab

**Found.** An independent test of the process host. LMDB's writer lock hung in 11 of 20 seeds.

**Cause.** Each node has its own kernel, and a wake-up searched only that one. No one released the robust mutexes of a node that stopped.

**Fix.** A handler that wakes a futex in a mapped file notifies the device's other nodes, which wake all its waiters. Whenever stores reach
the disk, the host records which robust futexes the process holds, because its lists have moved on by the end of a crashed handler. The
reload after a stop marks those that still have a dead owner, and the stop makes each waiter check its value again.

**Cost.** A wake-up takes 1 ms between nodes. The robust lists are read with each flush that finds stores.

**Test.** `process_faults::unlock_of_a_mutex_in_a_mapped_file_wakes_another_node_of_the_device` and
`crash_inside_a_handler_undoes_the_later_stores_and_releases_a_robust_mutex`.

**Other options and limits.** `kill(pid, 0)` still gives `ESRCH` for a process of another tab. A mutex stays locked in the file if no other
node maps it at the crash. Tabs of two versions have separate mappings.
