# A rejection that was never reported caused a false alarm

**Found.** An independent test of the oracles. The design `validating` failed `view: misordered_text` in 1 of 9,079 `quick` seeds. The
client lost the response that refused a neighbor of the text, and was wiped later.

**Cause.** A neighbor counted as lost from its rejection at any time, or from the start of its excuse. An edit without an answer may have
been refused long before that.

**Fix.** Under `rejects_edits`, an excused edit without a `backend` acknowledgement may be refused from the start, whatever its excuse.

**Cost.** The order of text beside such an edit is not judged in reads.

**Test.** tests/correct-engines/regressions/insertion-beside-text-whose-rejection-is-lost.json.

**Other options and limits.** The other callers of `find_destruction` are unchanged. They excuse a missing edit, and a client that has not
learned of a refusal still shows it.
