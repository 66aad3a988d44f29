# The nights with parallel chains

**Question.** Single seeds set the end of [Yjs's night](night-yjs.md) and of [the reference engine's](night-second-table.md). Do both nights meet their targets now that idle workers run
a long seed's baseline and a judgement's predicted plans? One machine cannot show that, because the longest of a few hundred seeds is short, and 32 cores are never idle enough.
