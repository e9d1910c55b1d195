# A second without half of the cores costs the peak long gaps, and at times messages

A tester of the core found that `78c6add` loses millions of reliable messages in `treecast-bench cpu-loss`. [In-order resumption](in-order-resumption.md) has the cause and the fix.

These runs alternated on one 32-core machine. In the first run of each build, its CPUs waited 25 to 44 s for the hypervisor; in the others at most 5 s.

| Case | Measure | `78c6add` | `b808cce` |
| --- | --- | --- | --- |
| `peak` | Longest gap, ms | 34,884; 185; 326 | 2,181; 349; 166 |
| | Without a fault, ms | 34,884; 74; 68 | 1,351; 349; 166 |
| | Reliable messages lost | 16.7 million; 0; 0 | 0; 0; 0 |
| | Cores | 30.7; 26.7; 26.9 | 28.8; 27.0; 27.6 |
| `cpu-loss` | Longest gap after the shortage, s | 23.7; 19.5; 24.5 | 9.1; 2.3; 2.1 |
| | Reliable messages lost | 12.9, 10.2 and 9.5 million | 1.4 million; 0; 0 |

So the fix costs up to 0.7 cores at the peak, and longer gaps without a fault.

**Open:** the gaps after the shortage exceed 300 ms, and a host that is already short of CPU time still loses messages. The simulation's overload schedules
do not show either, so the benchmark is the only test.
