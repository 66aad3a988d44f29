# `shrink` dropped the members of a problem's file

**Found by** a reading of the command. The file then covered only its own symptom, so the next gate exited with 1.

**Cause.** The members were kept only if the old and the new plan had the same words in a crash's message, and kinds that are equal as saved. A shorter plan can have other values in its message,
and a file of an earlier release has the checkout's name in its kind.

**Fix.** The kinds are rewritten as the gate does it, and an equal symptom suffices. Members are symptoms, and the gate compares messages with the baseline's, so this accepts no further crash.

**Test.** `shrink_keeps_the_members_although_the_message_changes`.
