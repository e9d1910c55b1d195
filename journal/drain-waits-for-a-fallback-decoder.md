# A gateway's drain waited for a fallback decoder and did not say so

**Found by** a tester of the drains. Each gateway of a pair had an SRT listener, and the one decoder moved to the other only when its connection closed.
`node drain --wait` ran into its timeout with "1 streams are still moving", which named neither the stream nor the cause.

**Cause.** The drain waits until the partner's outputs reach a decoder, because it cannot tell a fallback from a decoder that is missing. The document of a drain had no field for a cause.

**Fix.** A drain has `warnings`, which name those streams and the way out: `stream update --remove-outputs GATEWAY` closes the connection, and the decoder moves.
The CLI, the error of `--wait` and the dashboard show them. On real processes, a libsrt decoder moved after that update, and the drain then ended.

**Test.** `TestGatewayDrainNeedsAPartnerWhoseDecodersGetTheStream`.

**Rejected.** `--allow-exposed` as an override. The documented rolling restart always passes it, so a partner without a decoder would go unnoticed again.
