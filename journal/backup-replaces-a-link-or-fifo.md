# `backup` replaced a symbolic link or a FIFO

A tester of the operator's tools found it. The atomic rename replaced whatever had the name, so a link's target stayed outdated.
`backup` now follows a link, and refuses anything but a regular file. Test: `TestOperatorToolsReportNoFalseSuccess`.
