# A drain that had ended hid every later outage

Found by a tester of the operator's tools. After a drained link was removed and added again, or a restore undid its drain, each cut was `maintenance`.

Cause: a report pairs the events `drained` and `undrained`, and neither change wrote the second. Swapping the ends of a link also lost its events.

Fix: a topology writes `undrained` for each drain that it drops. In a report a restore ends every drain, and the restore writes `drained` for each one in force. Events of earlier releases stay as they are: after their topology change, drain and undrain the link once, and a drain that outlasted their restore now ends there.

Test: `TestMaintenanceFollowsTheDrainsOfTheState`.
