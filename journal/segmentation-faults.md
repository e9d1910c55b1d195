# A host that drops large batches

## Problem

A link tested its offload with two datagrams of 280 bytes. A host that silently dropped batches above some size passed that
test. Its links then lost their packets, went down, passed the test again, and delivered nothing.

## Options

| Option | Verdict |
| --- | --- |
| A probe of 64 KB whenever a link comes up | It takes 500 ms of a 1 Mbit/s link, exceeds small policers, and misses a fault that starts on air |
| Mark real batches as probes | Each failed test loses packets, and random loss fails many tests |
| Stop the offload at any loss, until a probe passes | A lossy or overloaded link would often send singly, at several times the CPU time (I14) |
| **Keep the offload, and repeat the test after loss with a probe as large as the link's largest batch** | Chosen. It is no larger than the link's own traffic, and takes only idle capacity |

A probe is padding and ends in the two frames that every release acknowledges. Three lost probes stop the offload, but only once
the peer has been heard after them, so a stall does not.

## What failed

A firewall rule dropped a gateway's batches above 1,500 bytes, on both of its links, under 50 Mbit/s. My first version had gaps of 250 to 1,900 ms.

- A probe of 65,504 bytes passed. With its headers it exceeded the device's `gso_max_size`, so the kernel segmented it in software.
  Ordinary batches of that size had the same cost as single datagrams, and now end 128 bytes below 64 KiB.
- Repairs used all idle capacity, so the probe shrank to two small datagrams and passed. A repeated test now waits for idle capacity.
- Hellos ended the lost batches, so the link timed out during the test. They now go singly while it runs.

In simulation, probes also caused loss during link tests and worsened CPU shortages. Loss at those times starts no test.

## Result

No message is lost. The gap was 7 to 43 ms with the fault from the start, and 140 to 215 ms when it began on air. There,
every hello can be in a lost batch before any loss is reported, so the link goes down once and returns without offload.
