# The history omitted the drops of a full playout buffer

Found by listing [every discard](../docs/using/discards.md).

**Cause.** The status added the buffer's drops to those of each output. The history's sample read only the outputs.

**Fix.** The sample records them as `output-failed`.

**Test.** `TestDropsOfAFullPlayoutBufferAreLossInTheHistory`.
