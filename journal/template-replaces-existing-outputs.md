# An update's template replaced the outputs of existing receivers

Found by a tester of the core promises. An update added receivers by label with an `output_template`. The label also matched a site on air, whose decoder lost the stream.

- **Cause:** The template applied to all of `add_receivers`, and not only to the sites that were new.
- **Fix:** It applies to the new receivers, as the stream's stored template does.
- **Test:** `TestTemplateOfAnUpdateKeepsTheOutputsOfExistingReceivers`.

Testers also found two cases at pairs. A template gave a third output to a site whose gateways had their own: `TestTemplateSkipsASiteWhoseGatewaysHaveOutputs`.
A gateway's id in `remove_receivers` deleted its outputs and kept the site, and is now invalid: `TestRemovalOfAGatewayFromTheReceiversIsInvalid`.

A tester of the first fix found that it also skipped a current receiver in `add_receivers` that had no output.
It now skips only those with outputs: `TestTemplateOfAnUpdateAppliesToANamedReceiverWithoutOutputs`.
