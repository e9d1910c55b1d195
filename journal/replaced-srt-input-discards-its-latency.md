# Replacing an SRT input discards the messages within its latency

**Open.** A reading of the [SRT notes](gateway-srt.md) found it. SRT has acknowledged those messages. They are counted, and receivers get an `input-loss`.

A stream has one input binding, which closes at the change. No fix has been tried. Test: `TestReplacedInputDeliversWhatItBuffers`.
