# A destroyed blob was readable through a copy, and a stored file was not

**Found by** an independent test of the JavaScript host. A blob that a power loss had destroyed was intact in a `FormData`, a slice or a new `Blob`. An OPFS `File` that IndexedDB had committed could not be read once its source was removed.

**Cause.** The check of a blob's readability belonged to one object. Derived blobs lacked it, and the cached record kept that of its source.

**Fix.** `slice` and the constructors of `Blob` and `File` pass the checks of their parts on. A commit removes the check of each blob that it has copied.

**Cost.** A proxy around the constructor of `Blob`.

**Test.** The probe `blobs_of_a_removed_file`. This was not run alone without the fix; the finder's script failed before it, and passes now.
