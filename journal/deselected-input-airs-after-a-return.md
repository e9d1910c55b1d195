# The deselected input aired for 1 s after a restart or a pre-emption

- **Found by** a tester of the core. An operator had selected the backup input, and both encoders kept sending.
- **Cause.** A stream starts with its primary input, and any other needs a signal for 1 s before it is used.
- **Fix.** In a stream's first second at a gateway, an input whose selection still applies needs no qualification, and the other one stays off air.
- **Cost.** If the selected input has no signal then, the stream returns up to 1 s later.
- **Test.** `TestRestartedSourceStartsWithTheSelectedInput`.
