# Journal

The journal records why Treecast is as it is: each problem, the options that were tried with their numbers, and what failed.
An entry describes the code at the time of writing. The [manual](../docs/README.md) describes the present product, and
[Known issues](../docs/known-issues.md) says which faults are still open.
The testers and reviewers that the entries mention are language models that had not written the code under test.

[Design decisions](#design-decisions) come first, then [measurements and checks](#measurements-and-checks), then [faults](#faults).

## Design decisions

### Forwarding and speed

- [The forwarding engine](forwarding-engine.md)
- [Where the data path's CPU time went](forwarding-cost.md)
- [How the event loop sleeps](event-loop.md)
- [The fixed cost of a node, and where the main job's time goes](fixed-cost.md)
- [The cost of cold memory in a virtual machine](cold-memory.md)
- [A relay runs one engine for each shard](shards.md)
- [Batches of mixed sizes](batches.md)
- [Which cipher, and where to seal](link-cipher.md)
- [A window for each link replaces the overload control](link-window.md)
- [One measure of lag, and deferral in place of shedding](lag-and-deferral.md)
- [Which streams wait when a node stays short of CPU time](deferral.md)
- [An overload that sustains itself](overload.md)
- [The gap at a relay's death under load](gap-under-load.md)
- [Why a late host stayed late](stopped-feeds.md)
- [Long gaps after a shortage of CPU time](recovery-after-a-shortage.md)

### Failover and restoration

- [Failure detection, the gap, and the baseline](failure-detection.md)
- [Failover as state machines](failover-state-machines.md)
- [Standby feeds and a guaranteed latency](standby-feeds.md)
- [Recovering in order](in-order-resumption.md)
- [Restoration](restoration.md)
- [The backlog after a partition](catch-up-after-a-partition.md)
- [Re-protection after a failure](reprotection.md)
- [Cut-off receivers, and the order of re-protection](reconnection.md)
- [Many links and nodes flap at random](churn.md)
- [Admission trusted a link in each moment that it was up](unstable-links.md)

### Links

- [A handshake that forged datagrams cannot disturb](link-handshake.md)
- [Pacing within a carrier's policer](pacing.md)
- [Loss degrades a link, and never takes it down](lossy-links.md)
- [Measuring a link on air](link-test.md)
- [A host that drops large batches](segmentation-faults.md)
- [One stalled interface blocked every link](stalled-interface.md)

### Planning

- [One planner for every shape of network](planner-structure.md)
- [Arc prices](arc-prices.md)
- [Region search](region-search.md)
- [How much work a request gets](planner-effort.md)
- [Short detours](short-detours.md)
- [Defragmentation](defragmentation.md)
- [Relaxing I1](relaxed-disjointness.md)
- [Risk groups and parallel circuits](risk-groups.md)
- [Streams without protection, and backup-only links](venues.md)
- [A node's throughput in admission](node-throughput.md)

### Admission and changes

- [The admission pipeline](admission-pipeline.md)
- [One mechanism for every change to a live plan](generations.md)
- [When to answer, and when to release](answers-and-draining.md)
- [An abandoned attempt took effect after later changes](abandoned-attempts.md)
- [Bookings and pre-emption](bookings.md)
- [The managers' time](agreed-time.md)
- [Changing many streams at once](lineups.md)
- [Previews that equal their results](previews.md)
- [Decoding users' YAML and JSON](documents.md)
- [Creates on a full network](creates-on-a-full-network.md)

### Managers

- [The Raft library, and stalled disks](raft-library.md)
- [The witness protocol](witness-protocol.md)
- [Leader failover](leader-failover.md)
- [Elections without a failure](elections-under-load.md)
- [One Apply](one-apply.md)
- [Replicas with different builds](versions.md)
- [Checksums that survive a rollback](stored-files.md)
- [Copies of a node's table at its neighbours](table-copies.md)
- [The control plane's CPU during bursts](control-plane-cpu.md)
- [The request rate with table copies](growth-rate.md)
- [The managers at the growth target](managers-at-growth.md)

### Inputs and outputs

- [Gateway: packing and policing](gateway-framing.md)
- [Gateway: playout without a shared clock](gateway-playout.md)
- [Gateway: no silent loss](gateway-loss.md)
- [Gateway: SRT on gosrt](gateway-srt.md)
- [The CPU time of SRT outputs](srt-output-cost.md)
- [The native protocol](native-protocol.md)
- [Gateway: endpoint schedules, marks and takes](endpoint-schedules.md)
- [Offload at inputs and outputs](endpoint-offload.md)
- [One owner and one cut point for each output](output-ownership.md)
- [Output workers](output-workers.md)
- [What a gateway's step visits](gateway-wake-ups.md)
- [Takes on one reservation](takes.md)
- [Input health and merging](input-health.md)
- [Transport stream checks](transport-stream-checks.md)

### Gateway pairs

- [Gateway pairs: the lease, and who originates a stream](gateway-pairs.md)
- [The lease: contact, lag and the heartbeats' paths](lease-contact.md)
- [What a site's holder claims, and when it is too late](site-progress.md)
- [A backup source at another site](remote-backup-source.md)

### History and the dashboard

- [Delivery history](delivery-history.md)
- [One verdict](one-verdict.md)
- [Events of alarms](alarm-events.md)
- [A month's reports](monthly-reports.md)
- [The dashboard](dashboard.md)

### Security

- [Node credentials and their renewal](credentials.md)
- [Revocation, rotation and expiry](revocation.md)
- [Scoped tokens](scoped-tokens.md)
- [Signed grants](signed-grants.md)

### Emulation and tests

- [The launcher](launcher.md)
- [The emulator as a wrapper of the socket](emulator-socket.md)
- [Each shard of an emulated relay has its own socket](emulated-shards.md)
- [Two hundred nodes on 32 cores](host-scheduling.md)
- [Relays that stall while their stream logs grow](startup-stalls.md)
- [Palomar on several hosts](multiple-hosts.md)
- [Compression between the hosts of an emulation](compressed-hosts.md)
- [Judging the promises from a history](promise-checker.md)
- [What the emulator's report measures, and what that costs](report-measurements.md)
- [Sizing the links of a generated topology](generated-capacities.md)
- [Taking CPU time from all nodes](cpu-loss-fault.md)
- [A CPU model for the simulation](cpu-model.md)
- [Tests that find what an outside client found](wide-schedules.md)
- [Simulating all features together](combined-schedules.md)
- [Tests on shards](parallel-tests.md)
- [Testing the deployment page](deployment-test.md)

## Measurements and checks

- [Palomar's peak at full size](full-size.md)
- [The growth target on real processes](growth-processes.md)
- [Independent check of the promises](independent-check.md)
- [Checking the promises on the new data plane](promise-check.md)
- [Faults that were seen and not confirmed](unconfirmed-faults.md)
- [Measurements of earlier builds](earlier-measurements.md)
- [Style review](style-review.md)

## Faults

Each entry has the symptom, the cause, and the fix or the reason why there is none.

### Tests and the emulator

- [The checker of histories misread two takes in the simulation](checker-misreads-two-takes.md)
- [The failover test killed a follower](failover-test-killed-a-follower.md)
- [`flowing_feed_share` was 1 while no feed flowed](flowing-feed-share.md)
- [`emulate` called a host idle whose allowed cores were saturated](host-load-ignores-affinity.md)
- [The simulation counted idle bookings as an overbooking](idle-bookings-count-as-overbooking.md)
- [Checks of the simulation that had been loosened](loosened-simulation-checks.md)
- [Markers tolerated more than their symptoms](markers-tolerated-too-much.md)
- [A race in the test of a superseded leader](superseded-leader-test.md)
- [The checker counts a suspended taker as a pause](suspended-taker-counts-as-a-pause.md)
- [Four tests failed now and then through their own fault](test-sender-exceeds-its-burst.md)
- [Two tests assumed an order between two gateways](two-tests-assumed-an-order.md)

### History, reports and alarms

- [A new partner lowered the availability in reports of the past](added-partner-changed-past-reports.md)
- [A deletion erased an outage from an earlier period's report](deletion-erased-a-past-outage.md)
- [A manager with an empty disk reported evicted time as good](empty-disk-lacked-the-horizon.md)
- [A drain that had ended hid every later outage](ended-drain-hid-link-outages.md)
- [Pages by number skipped events after a step of the time](event-pages-by-number-skipped-events.md)
- [Pages of events by until and after skipped old events](event-pages-skipped-old-events.md)
- [`events --follow` exited early or followed nothing](events-follow.md)
- [The last latency of a stream without an output counted as on air](final-playout-counted-as-on-air.md)
- [The history omitted the drops of a full playout buffer](full-playout-buffer-was-no-loss.md)
- [The pre-emption of tomorrow's booking was a critical alarm today](future-preemption-was-critical.md)
- [A dead source gateway kept an intact stream critical](input-fault-of-dead-gateway.md)
- [An isolated manager's report looked complete](isolated-manager-reports.md)
- [Label totals gave all time to the last labels](label-totals-used-the-last-labels.md)
- [A leader change lost streams and resumes from the history](leader-change-lost-stream-versions.md)
- [A link's outage beside a restart counted as available time](link-outage-beside-a-restart.md)
- [A link was available before it existed](link-was-available-before-it-existed.md)
- [An outage just after a booking's end was not reported](outage-after-the-end-was-unreported.md)
- [A paired gateway that stopped in the last 300 ms of a playout was reported with lost messages](outage-at-the-end-of-a-playout.md)
- [Three wrong verdicts on pairs](pair-verdicts.md)
- [A past incident's `lost_count` changed between reads](past-loss-changed-between-reads.md)
- [A removed backup source showed as `gateway-down` for 5 s](removed-backup-reported-as-down.md)
- [Removing a dead gateway erased its outage from past reports](removed-gateway-erased-its-outage.md)
- [A removed link had no report](removed-link-had-no-report.md)
- [Replacing each manager in turn lost the history](replaced-managers-lose-the-history.md)
- [A report counted a second beyond its stated end](report-counted-beyond-its-end.md)
- [After a restore, a report covered the undone stream](report-covered-an-undone-stream.md)
- [A booking that starts during an orderly restart is reported with a loss](restart-reports-a-loss-for-a-starting-booking.md)
- [A restore counted history records that it omitted](restore-counted-omitted-history.md)
- [A restored booking logged no start](restored-booking-had-no-start-event.md)
- [Faults that were in progress at a backup](restored-history.md)
- [A site's status had the counts of its standby](site-status-showed-the-standby.md)
- [A report could give a site without an output one second on air](site-without-an-output-has-a-second-on-air.md)
- [The outage of the only live source gateway was reported as a switch without loss](source-restart-reported-as-a-switch.md)
- [A stream whose outputs were taken had errored time](taken-stream-has-errored-time.md)

### The dashboard

- [The dashboard showed old data in green for one tick](dashboard-banner-beside-green.md)
- [The dashboard ended the wrong drain, and showed misleading messages](dashboard-drains-and-messages.md)
- [Three edits in the dashboard did not do what their forms showed](dashboard-edits-exceeded-the-form.md)
- [The dashboard pre-empted another stream than its preview](dashboard-unpreviewed-victim.md)

### Takes

- [A take behind another booking cut too early](chained-take-cuts-early.md)
- [The displaced stream returned between two takers](displaced-stream-returns-between-takers.md)
- [A booking that is created just before a taker's end loses its start](last-moment-booking-behind-a-taker.md)
- [A repeated take put the displaced stream on air](repeated-take-returns-displaced-stream.md)
- [An output behind a deleted taker's source port lost its start, uncounted](source-port-rivals-compared-take-ranks.md)
- [A take paused a pair's output while the taker had a backlog](take-behind-a-backlog-pauses.md)
- [A take by a running stream paused the output](take-by-running-stream-pauses.md)
- [A take cuts early after a crash](take-cuts-early-after-a-crash.md)
- [A take cut early at a gateway that had paused](take-cuts-early-after-a-pause.md)
- [A take just after a move between two gateways' keys mixed both streams](take-during-a-transfer-mixed-streams.md)
- [A take had no effect on a taker that had just ended](take-from-an-ended-taker.md)
- [A take from streams at both gateways of a pair left an output silent](take-from-two-holders.md)
- [A taker cut off the booking before it](take-truncates-preceding-booking.md)
- [A taker cuts before it has its source port](taker-cuts-before-it-has-its-source-port.md)
- [A taker lost its rank when it replaced its URL](taker-lost-its-rank-with-its-url.md)

### Outputs that move within a pair

- [A second change of an output's key within 2 s lost or repeated messages](chained-key-changes.md)
- [A gateway was safe to power off while it still sent a URL that had moved to its partner](drain-ignored-a-moved-output.md)
- [A drain interrupted the move of a URL](drain-interrupts-a-move.md)
- [A drained gateway that stops during a move to the site's key loses messages, uncounted](drained-gateway-fails-during-a-move.md)
- [Consecutive bookings under different keys of a pair mixed on air](handover-between-keys-mixed-streams.md)
- [A URL that replaced the site's only one by a change of its key crashed the gateways](key-change-crashes-pair.md)
- [A change of an output's key repeated messages if its gateway failed meanwhile](key-change-during-gateway-fault.md)
- [A failed gateway's URL stayed off air for 3 s after it moved to the site's key](key-change-from-failed-gateway.md)
- [A change of an output's key repeated 2 s in a pair with two builds](key-change-in-mixed-pair.md)
- [A URL that moved from one gateway's key to the other's lost one latency](move-between-two-gateway-keys.md)
- [A URL moved before a restarted gateway could play](move-outruns-a-restarted-gateway.md)
- [A URL that moved from a drained standby's key lost messages](move-without-the-lease-lost-messages.md)
- [An SRT output lost the decoder's latency when it moved to the standby's key](moved-srt-output-loses-its-backlog.md)
- [A URL that moved to the site's key skipped the previous holder's lead](moved-url-skips-the-holders-lead.md)
- [An output lost its buffer when its key changed, or its site got a partner](output-key-change.md)
- [A repeated `init` gave a new relay the metrics port of a running gateway](repeated-init-moved-metrics-port.md)
- [A URL that moved between two gateways' keys was silent until the source had the update](transfer-ended-before-the-source-had-the-update.md)

### SRT

- [A handover between bookings dropped up to 10 ms of an SRT input](booking-handover-drops-srt-messages.md)
- [A booking's end margin omitted the latency of its SRT input](booking-margin-omits-srt-latency.md)
- [A stalled calling SRT input lost acknowledged packets](calling-srt-input-overflowed-read-queue.md)
- [A deletion cut off an SRT input with a long latency](deletion-cuts-srt-latency.md)
- [A drained gateway was safe to power off while its SRT decoder still played](drain-ignores-lingering-srt-decoder.md)
- [The end of one stream disconnected another with the same SRT caller input](ended-stream-closes-a-shared-caller-input.md)
- [A lower rate dropped what an SRT input still held](lower-rate-drops-srt-buffer.md)
- [An orderly restart lost one SRT latency with no discontinuity](orderly-restart-hides-srt-loss.md)
- [Replacing an SRT input discarded the messages within its latency](replaced-srt-input-discards-its-latency.md)
- [Two SRT callers displaced each other without end](srt-callers-displace-each-other.md)
- [SRT callers evicted each other](srt-connection-burst.md)
- [A libsrt decoder loses 5 s when the holder of its output is killed (open)](srt-decoder-notices-a-takeover-late.md)
- [A delay of an SRT input's first packet raised its latency](srt-first-packet-delay.md)
- [A drain lost 1.5 s at an SRT decoder with a latency of 2 s](srt-handover-outlasts-the-wait.md)
- [An SRT input aired what it had received before a start](srt-input-airs-content-before-start.md)
- [An SRT input decrypted with an old key](srt-input-used-an-old-key.md)
- [`kmrefreshrate=1` was admitted and could not be opened](srt-lowest-key-refresh-rate.md)
- [An SRT output abandoned one in 16 packets after a pause](srt-output-dropped-a-probe-packet.md)
- [A pause of the gateway just after an SRT encoder's first packet caused policer drops](srt-pause-after-connect-is-policed.md)
- [Reusing a deleted stream's SRT port lost the end of that stream](srt-port-reuse-loses-the-tail.md)
- [An SRT encoder's reconnection was a silent gap](srt-reconnection-is-a-silent-gap.md)
- [A stall made an SRT input drop packets that it had acknowledged](srt-stall-overflows-read-queue.md)
- [Replacing an SRT output lost the latency that its decoder had chosen](srt-successor-ignores-negotiated-latency.md)
- [A takeover before a stream's first message lost its start at an SRT decoder](srt-takeover-before-the-first-message.md)
- [An SRT output changed to a key that the decoder did not have](srt-unconfirmed-key.md)

### Merges and backup sources

- [A backup input's backlog reached an output that had just been added](backup-backlog-arrives-with-a-start.md)
- [A backup input that gets its signal during the source's stall discards that backlog (open)](backup-signal-during-a-stall.md)
- [A change of the backup source displaced a healthy source](backup-source-change-with-stale-table.md)
- [The bypass of a merge from two sites was never committed](bypass-of-a-remote-merge.md)
- [A backup source without a path prevented every bypass](bypass-refused-for-backup-source.md)
- [A delayed takeover dropped the first burst after the source gateway failed](delayed-takeover-drops-first-burst.md)
- [The deselected input aired for 1 s after a restart or a pre-emption](deselected-input-airs-after-a-return.md)
- [An idle merge lost the start of its primary input](idle-merge-ignores-primary.md)
- [A merge lost packets when its lease returned after a short cut](isolated-merge-source-advances.md)
- [A backup input that arrives late at a handover between two bookings of a merge](late-contribution-at-a-booking-handover.md)
- [An old manual selection took effect again after a restart](manual-selection-repeats-after-restart.md)
- [Starting or ending a merge on air lost or repeated its skew](merge-changed-on-air.md)
- [A merge dropped padding that both inputs had received](merge-drops-shared-padding.md)
- [A near outlier replaced a merge's true packet](merge-near-outlier.md)
- [A merge's replay omitted a packet that was under repair](merge-replay-omits-packet-under-repair.md)
- [A merge put a paused backup source's old packets on air](merge-replays-old-backlog.md)
- [A merge lost a restart that stepped back by less than 150 ms](merge-short-restart.md)
- [A takeover by a lagging input paused the output for its skew](merge-skew-pauses-output.md)
- [A takeover of a merge's source loses the backlog of a disconnected receiver](merge-takeover-loses-a-backlog.md)
- [A merge that was left with one input paused or lost packets](merge-with-one-input.md)
- [A new backup input inherited a manual selection](new-backup-inherits-selection.md)
- [The drain of a pair's link removed the backup source](pair-link-drain-omits-backup-source.md)
- [A returning source gateway displaced its restarted partner, and aired its backlog](returning-source-displaces-a-restarted-partner.md)
- [A returning source displaced the backup source that was added meanwhile](returning-source-displaces-added-backup.md)
- [A backup source without a signal turned a stall into loss](standby-without-signal-takes-over.md)

### Drains and topology changes

- [A stream with allow_exposed never regained its protection after an undrain](allow-exposed-stream-stays-exposed.md)
- [A booking on a drained gateway had no warning](booking-on-a-drained-gateway.md)
- [A new stream got its only input at a gateway that was safe to power off](create-uses-drained-gateway.md)
- [A derated link with a booking broke the views](derating-with-booking-panic.md)
- [A drain cut off the remote source that was on air](drain-cuts-off-one-source.md)
- [A drain moved a stream's protection to a dead relay](drain-during-outage.md)
- [A briefly unstable link stopped the rolling upgrade](drain-fails-on-briefly-unstable-link.md)
- [The rolling restart cut `treecast receive` at a pair](drain-ignores-native-receivers.md)
- [A drain and its dry run disagreed just after undrain --wait](drain-judges-a-surplus-bypass.md)
- [A gateway's drain waited for a fallback decoder and did not say so](drain-waits-for-a-fallback-decoder.md)
- [A drained gateway handed the outputs back too early](drained-gateway-hands-back-early.md)
- [A gateway was safe to power off while it played out a deleted stream](gateway-drain-ignores-deleted-stream.md)
- [A gateway was safe to power off although its partner could not replace it](gateway-drain-trusts-its-partner.md)
- [A risk group's drain removed a gateway from its plans](group-drain-omits-gateway.md)
- [After a drain, a stream whose only backup path is late has no backup (open)](late-backup-is-not-restored-after-a-drain.md)
- [A restart can drop a stream that `78c6add` admitted on an inexact ledger](log-replay-after-an-earlier-reorder.md)
- [A move or a take that coincides with a drain or a gateway's fault](output-changes-beside-drains-and-faults.md)
- [A topology change made the snapshot unreadable](paired-source-snapshot.md)
- [A receiver with both homes drained prevented a bypass, and both were safe to power off](receiver-with-both-homes-drained.md)
- [A relay was safe to power off by way of a drained gateway](relay-drain-relies-on-drained-gateway.md)
- [A removed site blocked every update of a stream](removed-site-of-preempted-stream.md)
- [Reordered links left the ledger inexact](reordered-links-of-a-pair.md)
- [A repeated undrain cancelled tomorrow's window](repeated-undrain.md)
- [`status --wait` hung, or returned too early](status-wait.md)
- [Some topology changes were acknowledged and not stored](topology-diff-omitted-fields.md)
- [A drain and its undrain left streams exposed on a nearly full backbone](undrain-does-not-defragment.md)
- [`undrain --wait` returned before a gateway could take over](undrain-ignores-gateway-buffer.md)
- [Streams stayed exposed after an undrain](undrain-leaves-streams-exposed.md)
- [`undrain --wait` returned with an exposed stream after a fast restart](undrain-wait-after-a-fast-restart.md)
- [undrain --wait returned before a stream that was changed during the drain was protected](undrain-wait-ignores-changed-stream.md)
- [An upgrade added a powered-off gateway to its plans](upgrade-restores-drained-gateway.md)
- [status --wait and undrain --wait hung on an exposure of a source](wait-hangs-on-a-source-exposure.md)
- [A relay was safe to power off while a booking used it](window-lead-and-bookings.md)
- [A window's dry run ignored the other windows at the same time](window-preview-ignores-other-windows.md)
- [Booking a window with --allow-exposed --wait failed, and advised those flags](window-with-allow-exposed-exits-one.md)

### The native protocol

- [`send` exited with 0 while its last burst was at the source](finish-confirmed-a-waiting-burst.md)
- [A Go receiver at a pair skipped a transmission without a discontinuity](late-leg-skips-a-transmission.md)
- [A receiver at a pair reports a discontinuity although it has missed nothing](pair-receiver-false-discontinuity.md)
- [`receive` exited with 0 and a truncated file](receive-exits-zero-with-a-truncated-file.md)
- [`receive` waited for ever if the sender finished while its gateway restarted](receive-hangs-after-a-lost-end.md)

### Gateway pairs

- [A pair's holder that had lost its output interface kept the lease](holder-without-a-route-keeps-its-lease.md)
- [A standby that had just joined turned the holder's stall into loss](incomplete-standby-takes-over.md)
- [A pair that was cut off sent an input to the wrong stream](isolated-pair-uses-stale-table.md)
- [A gateway with a backlog kept the lease of a new output](new-lease-stays-with-backlog.md)
- [A drained gateway handed its output to a new partner that had no messages](new-partner-took-the-output-too-early.md)
- [A pair that joined a stream during one gateway's outage was reported as down](pair-joins-during-an-outage.md)
- [A restarted gateway sent a booking ahead of its predecessor](restarted-gateway-overtakes-a-booking.md)
- [A restarted gateway took a new stream's lease without its buffer](restarted-gateway-skips-a-new-streams-buffer.md)
- [A restarted standby played with another latency than the holder](restarted-standby-has-other-latency.md)
- [A restore that undid the drain of a pair's link lost a message](restore-loses-a-message-at-a-pair.md)
- [A gateway that returns skips the start of a new receiver](returning-gateway-skips-a-receivers-start.md)
- [A holder that stalled and was cut off repeated more than 20 ms](stalled-holder-repeats-too-much.md)
- [A standby adopted the latency of a holder that had restarted](standby-adopts-a-restarted-holders-latency.md)

### Bookings and pre-emption

- [An answer listed the victims of earlier requests](answer-lists-earlier-victims.md)
- [A booking's end margin omits an SRT latency that only the encoder asks for (open)](booking-margin-omits-the-encoders-latency.md)
- [Late starts, missing events and suggestions that were refused](booking-starts-and-suggestions.md)
- [A booking that had ended interrupted the stream at its new output](ended-booking-interrupts-a-stream.md)
- [A late extension left a stream active and off air](late-extension-leaves-no-subscribers.md)
- [A pause across a handover aired the earlier booking's encoder](late-handover-ignores-the-source-filter.md)
- [A lower burst cut off the end of a stream](lower-burst-before-the-end.md)
- [A victim of low priority returned, and kept one of high priority off air](lower-victim-returned-first.md)
- [An orderly restart at a handover lost the next booking's start](orderly-restart-at-a-handover.md)
- [A pre-empted stream showed its old protection](preempted-stream-shows-old-protection.md)
- [Victims stopped earlier than their displacers needed](preemption-too-early.md)
- [A restore interrupted a booking that had not changed](restored-booking.md)
- [An extension was refused after its victims had returned](victims-return-during-an-extension.md)

### Managers, restores and credentials

- [Native connections that no revocation closed](connections-without-tokens.md)
- [A corrupt log blocked a restored cluster](corrupt-log-after-restore.md)
- [One wrong page pointer exhausted a manager's memory](cyclic-page-pointer.md)
- [A deposed leader answered 401 to a new token](deposed-leader-rejected-a-new-token.md)
- [`doctor` failed on a removed manager](doctor-failed-on-removed-manager.md)
- [The previous epoch outlived a restore](epoch-reservation.md)
- [An interrupted `manager add` left a manager without a vote](hidden-learner.md)
- [An interrupt made a waiting restore commit](interrupted-restore.md)
- [Three requests about managers succeeded wrongly](manager-membership-requests.md)
- [A restore dropped the revocations that a readmitted manager had signed](readmitted-signer.md)
- [The documented restore wrote to a directory that no manager used](restore-data-directory.md)
- [A restore cost a receiver that had been resumed its playout buffer](restore-interrupts-a-resumed-receiver.md)
- [A restore lowered the cluster version without saying so](restore-lowered-cluster-version.md)
- ["Nothing on air changes", and then it did](restore-preview.md)
- [ETags and topology versions repeated after a restore](restored-versions.md)
- [A revoked source gateway left false exposures](revoked-source-has-false-exposures.md)
- [A stream with a revoked source got new generations forever](revoked-source-replanned-forever.md)
- [A read whose token was revoked while it ran got status 500](revoked-token-got-status-500.md)
- [Revoking relays stopped the managers](revoked-witnesses.md)
- [The cluster version rose with an old gateway running](stale-build-report.md)
- [Stream lists exhausted the leader's memory](stream-list-memory.md)
- [A stream was admitted with a revoked gateway as its backup source or output key](stream-named-a-revoked-gateway.md)
- [An unread body blocked a follower's other requests](unread-body-blocks-forwarding.md)

### Installation and commands

- [`backup` replaced a symbolic link or a FIFO](backup-replaces-a-link-or-fifo.md)
- [`doctor` called a revoked node authenticated](doctor-misses-a-revocation.md)
- [A failed wait reported a committed change as no-quorum](failed-wait-hid-commit.md)
- [`init` kept the listen address of a node that had moved](init-kept-an-old-address.md)
- [A repeated `init` left three kinds of address wrong](init-with-corrected-addresses.md)
- [Partial files counted as a complete cluster](interrupted-setup.md)
- [`init --metrics-port` gave two nodes of one host the same address](metrics-port-shared-on-one-host.md)
- [`--file` ignored a null](request-file-ignored-nulls.md)
- [SIGHUP ends a node in its first 50 ms](sighup-during-start.md)
- [A timeout hid the names of the late nodes](timeout-hid-the-late-nodes.md)

### Admission and plans

- [Concurrent requests broke invariants that each had checked](concurrent-decisions.md)
- [After a failure, a stream of low priority got the only bypass](concurrent-replans-ignored-priority.md)
- [A deletion by label listed streams that it had not deleted](deletion-by-label-answer.md)
- [A listing had two paths through one relay, and no exposure](exposure-of-a-cut-off-receiver.md)
- [A higher rate was accepted that the only live path could not carry](higher-rate-during-outage.md)
- [Routes ignored parts of a request](ignored-request-parts.md)
- [A multicast loop was admitted if only one URL named its interface](multicast-loop-by-default-interface.md)
- [A patch of only the output template was not stored](output-template-not-stored.md)
- [A stream was shown as hitless beside a shared plan](protection-of-a-bypass.md)
- [Refused requests took other streams off air](refused-request-side-effects.md)
- [`--remove-outputs SITE` left the outputs of a pair's gateways on air](remove-outputs-ignored-gateway-keys.md)
- [A stream whose bypass was replaced stayed `installing`](replaced-bypass-stays-installing.md)
- [A stream created during an outage was active without a path](request-during-outage.md)
- [A victim stayed off air after a bypass had released its capacity](retired-bypass-triggers-no-retry.md)
- [A generation was retired while its successor lagged](retired-generation-leaves-a-backlog.md)
- [A change was acknowledged although no node had it](silent-nodes.md)
- [Slow streams sent more than was reserved](slow-stream-reservation.md)
- [An update's template replaced the outputs of existing receivers](template-replaces-existing-outputs.md)
- [Planning with many bookings had no bound](unbounded-planning.md)
- [After an upgrade, a slow stream on a full link got no new plan](upgrade-blocks-slow-stream-plans.md)

### Inputs and outputs

- [An added output paused its site's other outputs](added-output-pauses-site.md)
- [A decoder's replies hid its closed port](decoder-replies-hide-closed-port.md)
- [A hold queue kept less than the burst plus 2 s of small messages](hold-queue-of-small-messages.md)
- [The backlog behind a replaced SRT input leaves as a burst at the next change (open)](input-backlog-bursts-at-the-next-change.md)
- [An IPv6 multicast input received its group from every interface](ipv6-group-on-two-interfaces.md)
- [An added receiver got content from before its start, after a long pause of the source](old-backlog-passes-a-start.md)
- [An output kept its initial backlog as latency](output-keeps-initial-backlog.md)
- [A site that receives its own stream counted no discontinuity after its restart](own-site-restart-is-not-counted.md)
- [An input that followed an MPEG-TS one stayed `lost`](replaced-input-keeps-format.md)
- [A replaced output lost its backlog](replaced-output-loses-its-backlog.md)
- [A replacing output dropped messages until it had opened](replacing-output-drops-while-opening.md)
- [With a small `buffer_size`, a restarted encoder had a silent gap](small-buffer-loses-restarted-sender.md)
- [An output's source port took the port of a booked input](source-port-blocks-an-input.md)
- [A stream lost its start while an ended one still had its source port](source-port-of-an-ended-stream.md)
- [An output that was added during a pause of 71.6 minutes stayed silent](timestamp-wrap-withholds-an-output.md)
- [A UDP input and its host](udp-input-and-its-host.md)
- [Another option of a UDP input lost datagrams without a discontinuity](udp-option-change-loses-datagrams.md)
- [An input on a wildcard address carried another stream's multicast group](wildcard-input-receives-groups.md)

### Forwarding, links and overload

- [The limit on catch-up starved a stream whose rate had been lowered](catch-up-limit-starves-lowered-stream.md)
- [`covered_burst_ms` ignores that a stream with `max_latency_ms` plays early](covered-burst-ignores-the-early-playout.md)
- [A second without half of the cores costs the peak long gaps, and at times messages](cpu-loss-at-the-peak.md)
- [A detour waited for a relay that had recovered](detour-waits-for-recovered-relay.md)
- [A failover waited for a relay's table](failover-waits-for-table.md)
- [Standby feeds left a shared host no CPU time for a failover](feeds-fill-a-shared-host.md)
- [A flapping relay's repairs delayed the live stream](flapping-relay-takes-stream-rate.md)
- [The report traces every long gap to one node](gap-origins.md)
- [An idle link hid that it dropped full-size datagrams](idle-link-hides-an-mtu-fault.md)
- [A lasting overload hurts more streams than it must (partly open)](lasting-overload-hurts-too-many-streams.md)
- [Delivery is late on a host without spare CPU time](late-delivery-on-a-saturated-host.md)
- [`link test` disturbs streams on a thin circuit](link-test-on-thin-circuit.md)
- [`max_latency_ms` omitted the time in the relays](max-latency-omits-hop-time.md)
- [The repair queue dropped some packets, and repeated others](repair-queue-drops-and-repeats.md)
- [A restarted gateway repeated the backlog of an unsent standby feed](restarted-gateway-repeats-unsent-feed.md)
- [A short GCM tag overflowed its buffer](short-tag-overflow.md)
- [A relay that mostly stops, on full and long links](slow-relay-on-full-long-links.md)
