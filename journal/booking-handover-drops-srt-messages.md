# A handover between bookings dropped up to 10 ms of an SRT input

A tester of the connectors lost 4 or 5 messages at 5 of 8 handovers, with no report. gosrt passes a message on up to 10 ms after its arrival time.
The later booking had the input by then, and discarded it as preceding its start. It now dates such a message at its start.
Test: `TestHandoverKeepsAMessageThatItsInputPassesOnLate`.
