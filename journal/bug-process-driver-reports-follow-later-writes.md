# A driver's report followed the later writes of its handler

**Found by** an independent test of the hosts. A correct client wrote `reject_edit`, and then removed the edit from its outbox. It failed `durability` in 5 of 30 seeds.

**Cause.** The host buffered descriptor 3 until the end of the handler. A crash that was aimed at the write kept it, and dropped the earlier report.

**Fix.** Each complete line is applied when it is written, after the stores to mapped files that precede it.

**Cost.** A driver that acknowledges an edit before it saves it can now fail, as it should.

**Test.** `process_host::report_precedes_the_later_writes_of_its_handler`, with the engine and the seeds that showed the bug.
