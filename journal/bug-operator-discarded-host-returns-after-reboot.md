# A discarded host returned with its next boot

An independent test of the operator's tools discarded a host and started it with a new boot ID. It decided all the discarded
seeds alone.

**Cause.** The host was resolved once, to the boots that had records.

**Fix.** From version 4 on, the store keeps the name and ignores batches of any boot of it in those campaigns. Workers now
send their name, so the scheduler grants them nothing; an older worker gets leases until its first batch names it.

**Tests.** `the_discard_of_a_host_covers_its_later_boots` and `later_boot_of_a_discarded_host_gets_only_later_campaigns`.

**No fix exists** for `--machine HOST` and workers of the first release. They send only a hash of `HOST/BOOT_ID`, with a random boot ID, so the store cannot tell their host. `--machine HOST/BOOT_ID`
and the hexadecimal ID select them, and a name that selects nothing is an error.
