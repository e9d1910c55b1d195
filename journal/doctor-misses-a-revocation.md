# `doctor` called a revoked node authenticated

A tester of the operator's tools found it. A manager completes a revoked node's handshake, so that it can say why it refuses.
`doctor` now also sends an empty request. Test: `TestOperatorToolsReportNoFalseSuccess`.
