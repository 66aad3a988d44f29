# Large schemas stopped a worker

An independent test of the store found it with six campaigns of a large schema. It has the cause, fix and test of [the
oversized reply](bug-workers-reply-exceeds-message-limit.md).
