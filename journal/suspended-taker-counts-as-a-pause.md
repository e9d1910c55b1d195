# The checker counts a suspended taker as a pause

- **Found by** the outside checker of histories, in seeds 8319 and 8329: a take paused its output for 1.1 s and for 4.2 s. Their records were not kept.
- **Cause.** The checker takes any silence between the displaced stream's last message and the taker's first for a pause, even if the taker's receiver is suspended. A suspended taker
  [keeps the address](../docs/using/bookings.md#taking-an-output), so the output is silent until the receiver resumes.
- **Evidence.** A saved run had such a pause of 2.8 s. In the simulation, the same requests and checks reported pauses of up to 7.9 s. Each one that was examined had a suspended taker.
  The faults listed beside them had no part in them.
- A [real pause](take-behind-a-backlog-pauses.md) of up to one latency also existed, and may have been the shorter one.
