# A take from streams at both gateways of a pair left an output silent

- **Found by** the simulation, with the requests and the checks of the outside checker of histories. A taker lost 0.8 s at one of its two outputs, with no fault in the data plane.
- **Cause.** The gateway that sends a displaced stream decides the cut, and tells its partner once all of the taker's outputs have cut. With one displaced stream at each gateway, each cut one output and
  waited for the other's claim. The output stayed silent until a lease moved, which in the test is never.
- **Fix.** A gateway also makes that claim when it has cut the outputs whose displaced streams it sends, and the others are due.
- **Test.** `TestTakeFromStreamsThatDifferentGatewaysSend`.
