# A site that receives its own stream counts no discontinuity after its restart

**Open.** A tester of the core found it. The history has the outage, but `discontinuity_count` stays 0.

Other receivers learn of a restart from the stream's sequence or epoch. A source gateway feeds its own outputs directly, and stores nothing that tells
a restart from a new stream. No fix has been tried. Test: `TestRestartOfASiteThatReceivesItsOwnStreamIsADiscontinuity`.
