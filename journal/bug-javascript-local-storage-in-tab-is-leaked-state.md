# A new tab that showed `localStorage` failed `leaked_state`

**Found by** an independent test of the JavaScript host. A correct client failed 4 of 16 seeds as soon as it had a second tab.

**Cause.** The oracle knew only the disk and messages as sources of a process's data, and a new tab gets `localStorage` from the browser's memory.

**Fix.** The new effect `report_shared_memory_read` counts like a notification from another tab. The host sends it when a tab gets items of `localStorage` or `sessionStorage`, or reads cookies, that another start has written.

**Cost.** None measured.

**Test.** `typescript_tabs::new_tab_may_show_what_another_has_put_into_local_storage`. Its engine failed 3 of 12 seeds before the fix.

**Other options.** A dummy read of the disk is not enough, because the items whose commit is pending are not there.
