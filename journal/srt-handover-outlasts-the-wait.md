# A drain lost 1.5 s at an SRT decoder with a latency of 2 s

A tester of the connectors found it. The old holder keeps its connection for the latency, the decoder takes one connection, and the new holder waited
only 2 s. The wait now includes the URL's latency, and a caller allows for 10 s after a planned handover, because the decoder may have asked for more.
The decoder still pauses for about its latency. Test: `TestHandoverWaitsUntilThePartnerHasLeftTheSRTDecoder`.

A tester of the fix found that an absent decoder then delayed the next booking at the stream's UDP output by 9 s, because all outputs of an ended stream
ended together. Each now ends with its own backlog. Test: `TestAbsentSRTDecoderDelaysNoOtherOutputOfAnEndedStream`.
