# The patch of a system call covered the target of a jump

**Found by** an independent test of the process host, as a lead. A correct function that jumps to the `cmp` after its `syscall` died of `SIGILL`.

**Cause.** A frequent call is replaced by a jump of 5 bytes, which in one form covers the next instruction.

**Fix.** That form is left unpatched if any bytes within 4 KiB would jump there. Such a site keeps the cost of a trap. A jump from further away, or through a table, is not seen;
decoding the whole library at each site was not tried.

**Test.** `process_host::jump_to_the_instruction_after_a_frequent_system_call_works`, whose program failed before the fix.
