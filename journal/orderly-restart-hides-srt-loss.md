# An orderly restart lost one SRT latency with no discontinuity

- **Found by** a tester of the connectors, at a site's only gateway.
- **Cause.** libsrt discards its buffer at the shutdown. The checkpoint had every message that was not yet sent, so the next process reported nothing.
- **Fix.** A stream with an SRT output counts a discontinuity when it continues from a checkpoint. The loss remains.
- **Rejected.** Waiting for the decoder at the exit, which prolongs the outage of every input and output, and can outlast the checkpoint.
  Sending the last latency again, which repeats it at a decoder that keeps its buffer.
- **Test.** `TestOrderlyRestartWithAnSRTOutputIsADiscontinuity`.
