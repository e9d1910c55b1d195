package oracle

import (
	"fmt"
	"slices"
	"time"
)

// Violation has the breaches of one kind at one output. Detail describes the first.
type Violation struct {
	Kind, Output, Detail string
	BreachCount          int
}

func (v Violation) String() string {
	return fmt.Sprintf("%s: %s %s; breach_count=%d", v.Kind, v.Output, v.Detail, v.BreachCount)
}

// Result is the verdict on a Record.
type Result struct {
	Violations []Violation
	// RequiredCount is the number of required messages, summed over the outputs, and DeliveredCount that of deliveries.
	RequiredCount, DeliveredCount int
}

// CheckRecord compares the deliveries of each output with what is required and forbidden.
func CheckRecord(record *Record) Result {
	var result Result
	for _, output := range record.Outputs {
		c := outputChecker{newOutputRules(record, output), &result}
		result.DeliveredCount += len(output.Deliveries)
		c.checkContent()
		c.checkOrder()
		c.checkGaps()
		var checked []*Programme
		for _, stream := range c.streams {
			if !slices.Contains(checked, stream.Programme) {
				checked = append(checked, stream.Programme)
				c.checkLoss(stream.Programme)
			}
			if stream.TakesOutputs {
				c.checkTake(stream)
			}
		}
	}
	return result
}

type outputChecker struct {
	*outputRules
	result *Result
}

func (c outputChecker) addViolation(kind, format string, arguments ...any) {
	if index := slices.IndexFunc(c.result.Violations, func(v Violation) bool { return v.Kind == kind && v.Output == c.output.Name }); index >= 0 {
		c.result.Violations[index].BreachCount++
	} else {
		c.result.Violations = append(c.result.Violations, Violation{kind, c.output.Name, fmt.Sprintf(format, arguments...), 1})
	}
}

func (d Delivery) String() string {
	return fmt.Sprintf("%s#%d (encoder %d, sent at %v, from %s at %v)", d.Programme.Name, d.Index, d.Encoder, d.getSendTime(), d.Gateway, d.At.Round(time.Millisecond))
}

func (c outputChecker) checkContent() {
	for _, delivery := range c.output.Deliveries {
		if c.findCarrier(delivery) == nil {
			c.addViolation("forbidden", "got %v", delivery)
		} else if sentAt := delivery.getSendTime(); delivery.At-sentAt > c.maxDelay && c.isRequired(delivery.Programme, sentAt) && !c.mayHaveBacklog(delivery) {
			c.addViolation("late", "got %v, expected it within %v", delivery, c.maxDelay)
		}
	}
}

// mayHaveBacklog reports whether delivery can be behind what an outage has delayed. That leaves at twice its rate.
func (c outputChecker) mayHaveBacklog(delivery Delivery) bool {
	return slices.ContainsFunc(c.faults, func(f *Fault) bool {
		outage, sentAt := f.getInterval(), delivery.getSendTime()
		isHit := c.hitsOutput(f, delivery.Programme, interval{sentAt, sentAt}) || f.hitsAll(delivery.Programme.Gateways)
		isHit = isHit || delivery.Programme.IsUnprotected
		return isHit && interval{outage.start, 2*outage.end - outage.start}.contains(sentAt)
	})
}

// checkOrder allows one short repetition for each fault, where the other gateway takes over.
func (c outputChecker) checkOrder() {
	type flow struct {
		programme *Programme
		encoder   int
	}
	latest, repeatCounts := map[flow]Delivery{}, map[*Fault]int{}
	for _, delivery := range c.output.Deliveries {
		key := flow{delivery.Programme, delivery.Encoder}
		previous, hasPrevious := latest[key]
		if latest[key] = delivery; !hasPrevious || delivery.Index > previous.Index {
			continue
		}
		isTakeover := delivery.Gateway != previous.Gateway && previous.getSendTime()-delivery.getSendTime() <= maxRepeatTime
		if !isTakeover || !c.hasFault(interval{delivery.At, delivery.At}, func(f *Fault) bool { repeatCounts[f]++; return repeatCounts[f] == 1 }) {
			c.addViolation("repeated", "got %v after %v", delivery, previous)
		}
	}
}

// checkGaps checks the pauses within a stream, at a take and at its return. A handover to a higher latency may pause.
func (c outputChecker) checkGaps() {
	for index := 1; index < len(c.output.Deliveries); index++ {
		previous, delivery := c.output.Deliveries[index-1], c.output.Deliveries[index]
		if pause := delivery.At - previous.At; pause <= maxGap || pause-c.computeSilentTakeTime(interval{previous.At, delivery.At}) <= maxGap {
			continue
		}
		sendTimes := interval{previous.getSendTime(), delivery.getSendTime()}
		if previous.Programme != delivery.Programme {
			sendTimes = interval{previous.At - c.maxDelay, delivery.At}
		} else if c.mayBeDisplaced(delivery.Programme, previous.getSendTime()) {
			continue // The taker has sent nothing, which checkLoss judges.
		}
		isOutage := c.hasFault(interval{sendTimes.start, delivery.At}, func(f *Fault) bool {
			return delivery.Programme.IsUnprotected ||
				c.hitsOutput(f, delivery.Programme, sendTimes) || f.hitsAll(previous.Programme.Gateways) || f.hitsAll(delivery.Programme.Gateways)
		})
		if !isOutage && slices.ContainsFunc(c.streams, func(s *Stream) bool { return c.isOnAirThroughout(s, sendTimes) }) {
			c.addViolation("gap", "got %v after %v", delivery, previous)
		}
	}
}

func (c outputChecker) isOnAirThroughout(stream *Stream, sendTimes interval) bool {
	tolerance := stream.Programme.getTolerance()
	for at := sendTimes.start - tolerance; at <= sendTimes.end+tolerance; at += time.Millisecond {
		if !c.isOnAir(stream, at) {
			return false
		}
	}
	return true
}

// checkLoss allows a switched programme to lose maxGap of messages for each fault or drain of an input.
func (c outputChecker) checkLoss(programme *Programme) {
	isDelivered := make([]bool, len(programme.SentAt))
	for _, delivery := range c.output.Deliveries {
		if delivery.Programme == programme {
			isDelivered[delivery.Index] = true
		}
	}
	var lost []time.Duration
	switchTimes := map[*Fault]time.Duration{}
	for index, sentAt := range programme.SentAt {
		if !c.isRequired(programme, sentAt) {
			continue
		}
		isLostInSwitch := func(f *Fault) bool {
			if !programme.IsSwitched || !f.hitsInput(programme) || !f.getInterval().overlaps(interval{sentAt, sentAt + maxGap}) {
				return false
			}
			switchTimes[f] += sentAt - programme.SentAt[max(index-1, 0)]
			return switchTimes[f] <= maxGap
		}
		if c.result.RequiredCount++; !isDelivered[index] && !slices.ContainsFunc(slices.Concat(c.faults, c.drains), isLostInSwitch) {
			lost = append(lost, sentAt)
		}
	}
	if len(lost) > 0 {
		c.addViolation("lost", "lacks %d messages of %s, sent from %v to %v", len(lost), programme.Name, lost[0], lost[len(lost)-1])
	}
}

// checkTake requires that no other programme comes between the first and the last message of taker.
func (c outputChecker) checkTake(taker *Stream) {
	hasStarted := false
	for index, delivery := range c.output.Deliveries {
		if delivery.Programme != taker.Programme {
			continue
		}
		if hasStarted && c.output.Deliveries[index-1].Programme != taker.Programme {
			c.addViolation("interleaved", "got %v after %v", delivery, c.output.Deliveries[index-1])
		}
		hasStarted = true
	}
}
