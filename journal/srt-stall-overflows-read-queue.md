# A stall made an SRT input drop packets that it had acknowledged

A reading of the [SRT notes](gateway-srt.md) found it. After a stall, gosrt's timer releases every packet that is due into a channel of 1,024, and drops the rest.

No option sets that length, and v0.19.0 is the latest version. A faster reader still loses the race, several readers break the library's order check, and its
logger is called only after the drop. So the proxy replaces the unexported channel, by reflection, with one of 32,768. That costs 512 KiB for each input's connection.
Packets that overflow a socket buffer during the stall were never acknowledged. They are a counted loss unless the latency lets SRT repeat them.

Test: `TestStalledInputLosesNothingThatItHasAcknowledged`, which also fails if an upgrade renames the field.
