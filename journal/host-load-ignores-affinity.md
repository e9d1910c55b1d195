# `emulate` called a host idle whose allowed cores were saturated

The investigation of [late delivery](late-delivery-on-a-saturated-host.md) found it. Confined to 2 of 32 cores, a report had `host_core_count` 32 and
the load of the whole machine. It now counts the cores of its affinity. Test: `TestHostLoadCountsOnlyTheAllowedCores`.
