# A strict commit saved the blobs and large values of earlier commits

**Found.** An independent test of the JavaScript host. The documented "small strict transaction" passed 200 seeds. Chromium 156 on ext4 lost a value of 80,000 bytes in 4 of 4 power losses, and a blob in 3 of 3.

**Cause.** The host wrote everything into one batch of the key-value store. Chromium writes these to separate files, and a strict commit syncs only its own.

**Fix.** Such a record names a small file, which only its own strict commit syncs. If a power loss damages that file, reading the value or its blobs fails, while
keys and indexes remain. Replacing the record deletes the file, and that deletion is committed within 5 s. With the files deleted from a real profile,
Chromium gave `NotReadableError` for `get` and `getAll`, `NotFoundError` for the blob, and kept a value of 64,000 bytes; the host does the same.

**Cost.** One more round trip for each commit, and one for each written key once a device has such a record.

**Test.** `typescript_browser_defects::strict_commit_saves_no_large_value_or_blob_of_another` and `default_commit_puts_the_old_large_value_at_risk`.

**Limits.** The size is estimated from the host's own encoding. Chromium compresses a value first, and kept 200,000 zeros in its log; the host does not.
