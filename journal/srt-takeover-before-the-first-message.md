# A takeover before a stream's first message lost its start at an SRT decoder

A tester of the pairs found it. The new holder buffered for a reconnecting decoder only if the site had already sent something.
It now does so after every takeover. Test: `TestTakeoverBeforeTheFirstMessageAwaitsTheDecoder`.
