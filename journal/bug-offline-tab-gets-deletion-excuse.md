# An offline tab got the excuse of a deletion that had not arrived

**Found.** A review saw that the corruption test's specification let any deletion empty a field, although docs/reference/oracles.md requires that it can
have reached the reader. With that condition, seed 81,004,411 was a forbidden pass: a tab hides its own tag, and its device receives no
message after another client deletes the item.

**Cause.** `view` counted a notification from another tab, and any write to the shared disk, as the possible arrival of all edits so far.

**Fix.** Another client's deletion or re-creation can have arrived only if the reader's device has received a message since.

**Cost.** One counter for each device and each read.

**Test.** That seed in `forbidden_corruptions_of_notes_are_reported`. It failed with the corrected specification before the fix.
