package history

import "time"

// MergeTransmissions returns one record for each stream's sender across its restarts, by stream key.
func (r *ProbeRecords) MergeTransmissions() map[uint32]Transmission {
	merged := map[uint32]Transmission{}
	for _, record := range r.Transmissions {
		other := merged[record.Stream]
		if other.Next.Compare(record.Next) > 0 {
			record.Next = other.Next
		}
		record.CompliantDropCount += other.CompliantDropCount
		record.OverloadDropCount += other.OverloadDropCount
		record.MaxSpacing = max(record.MaxSpacing, other.MaxSpacing)
		merged[record.Stream] = record
	}
	return merged
}

// GroupReceptions returns the records that saw any message, by subscription key, oldest first.
func (r *ProbeRecords) GroupReceptions() map[uint32][]Reception {
	groups := map[uint32][]Reception{}
	for _, record := range r.Receptions {
		if record.MessageCount+record.CorruptCount+record.ForeignCount > 0 {
			groups[record.Subscription] = append(groups[record.Subscription], record)
		}
	}
	return groups
}

// CountMissingAtStart returns how many required messages precede the first that the receiver got.
func (s *Subscription) CountMissingAtStart(receptions []Reception) uint64 {
	if len(receptions) == 0 || receptions[0].First.Epoch != s.FirstRequired.Epoch {
		return 0
	}
	return receptions[0].First.Sequence - min(s.FirstRequired.Sequence, receptions[0].First.Sequence)
}

// CountMissingAtEnd returns how many messages of the sender's last epoch follow the last that the receiver got.
func (s *Subscription) CountMissingAtEnd(sent Transmission, receptions []Reception) uint64 {
	next := s.FirstRequired
	if len(receptions) > 0 {
		next = receptions[len(receptions)-1].Next
	}
	switch {
	case s.Active.Start == Never || next.Compare(sent.Next) >= 0:
		return 0
	case next.Epoch == sent.Next.Epoch:
		return sent.Next.Sequence - next.Sequence
	default:
		return sent.Next.Sequence
	}
}

// ConvertToSeconds returns a time on the workload's scale, rounded to milliseconds.
func (h *History) ConvertToSeconds(at time.Duration) float64 {
	return float64((at - h.Run.Start).Round(time.Millisecond).Milliseconds()) / 1000
}
