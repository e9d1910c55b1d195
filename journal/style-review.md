# Style review

The packages were written in parallel, so a model made one pass for repeated logic and inconsistent names.

It read the non-test code of the commands, client, configuration, PKI, gateway, forwarding engine,
agent, daemon, HTTP API and leader, and most of the link session. Elsewhere it read only declared
names, constant error strings and search results. A script checked the whole tree for unused
names, long functions, and the links, paths and test names in Markdown files.

| Finding | Decision |
| --- | --- |
| A cancelable sleep, a generic `must` and a test polling loop each had four or more copies | One package each: `ctxtime`, `must`, `testwait`. Callers keep their timeouts and intervals. |
| `plan` repeated the input loading of `emulate` | It calls `loadScenario`. |
| `config/update.go` synchronized bundles and renewed certificates | Renewal moved to `renew.go`. |
| Metaphors as names: `heardAt`, `Judge`, `isHopeless`, `isOwed`, `hasNews` | Renamed. |
| Help examples omitted `--data-dir`, so a copied `restore` wrote where the service does not read | They use the systemd unit's paths. |
| A gateway connection timeout said "no manager completed the request" | The error names the gateway. |

A search for repeated runs of six lines ranked mostly import blocks, struct shapes and cobra
declarations first. Comparing function names across packages found the real copies. No function
outside tests exceeded 55 lines.

Left as they are:

- The cobra declarations of the list commands. A generic constructor would hide each command's help text.
- `plan.FromAPI`, `Plan.ListDetours`, `State.ListDrains` and `state.ReadSnapshot`, which only tests
  call, from other packages. `Client.GetWhatIf` has no caller but completes the public client.
- Both spellings, `neighbor` and `neighbour`.
