# A relay was safe to power off by way of a drained gateway

A tester of the operator's tools drained a gateway of a pair, and then its partner's only relay with `--allow-exposed`. Both were safe to power off, and that took the site off air.

- **Cause:** A drained gateway stays in its plans, so the move off the relay made it the only path.
- **Fix:** A move or a power-off must cut off no receiver that survives the loss of a drained gateway. Each such gateway is checked by itself, because no plan covers two failures.
- **Limit:** The dry run of a window ignores a gateway's later window for a stream without times. The check applies once both are in force.
- **Tests:** `TestDrainDoesNotRelyOnADrainedGateway`, `TestWindowDoesNotRelyOnAGatewayInAnotherWindow`.
