# A gateway that returns skips the start of a new receiver

What this entry leaves open has since been fixed: see [one owner for each output](output-ownership.md).

- **Found by** the simulation, with the requests and the checks of the outside checker of histories, in 1 of about 1,200 runs.
- **Symptom.** A pair without any lease is added to a running stream while its first gateway is cut off, and that returns within 1 s. The site's outputs start with the first message that the
  returning gateway gets, and lack up to 1 s that its partner has buffered. Nothing is missing after that.
- **Cause.** A new heartbeat session waits 1 s for a silent partner, like one after a restart. The returning gateway then takes the first term, and nothing compares where the two joined.
- **Designs that were rejected, without a trial.** A higher rank for the gateway with older messages comes too late if the other has a packet first, and a restarted standby could claim it and displace the holder.
  A shorter wait would also let a backup source displace a source that only has its table later.
- **Test.** `TestSiteThatIsAddedWhileAGatewayIsCutOffGetsItsStart`.

The same wait delays the first messages of such a pair by up to 1 s if the gateway stays away, and loses none. The outside checker reports that as `late` for a stream with a lower latency.
