# Refused requests took other streams off air

Testers found two ways. An extension with `preempt` that also added an unreachable receiver stopped its victim for 6 s and was then
refused. A pre-empting create was refused because another create took the free capacity while the victim was stopping. Without `preempt`,
a refused extension left its stream on a new plan.

**Cause.** Such a request takes several commands, and each was decided only when the one before it had settled. Nothing held the capacity
or the addresses in between.

**Fix.** Before the first command, the leader runs the remaining ones on a copy of the state, and returns their refusal. The result is
the request's claim. A command that would take capacity, an address, a relay or a link from a claim waits until that request ends. Claims are
in the leader's memory, which suffices because a request ends with its leader. A revocation does not wait. If a pre-empting request still
fails for capacity, it gets a 503.

**Rejected.** One lock for all pre-emptions would stop unrelated creates for seconds. A stored claim would need a new cluster version.

**Tests.** `TestRefusedExtensionChangesNothing`, `TestConcurrentRequestCannotGetAPreemptingCreateRefused`.

**Cost.** A request that moves or pre-empts streams plans its later steps twice. A topology change waits for such requests.
