package nodeapi

import (
	"fmt"
	"hash/crc32"
)

// Mark is a lower bound on the ingest time of a message: the managers' time in Unix nanoseconds. The zero value bounds nothing.
type Mark int64

// OutputInterval is what distinguishes one output's interval from that of its stream.
type OutputInterval struct {
	// Start excludes the messages that were ingested before it.
	Start Mark `json:"start,omitempty" cbor:"1,keyasint,omitempty"`
	// TakeRank orders the streams that have the output's address at the same time. The highest one sends.
	TakeRank uint64 `json:"take_rank,omitempty" cbor:"2,keyasint,omitempty"`
}

// formatPartnerKey returns the key in Output.Intervals for a URL of the site's other gateway. It omits the URL's secrets.
func formatPartnerKey(url string) string {
	return fmt.Sprintf("partner-%08x", crc32.ChecksumIEEE([]byte(url)))
}

// SetPartnerStart sets the start of the output that the site's other gateway has at url. o.Intervals must not be shared.
func (o *Output) SetPartnerStart(url string, start Mark) {
	if start == 0 {
		return
	}
	if o.Intervals == nil {
		o.Intervals = map[string]OutputInterval{}
	}
	o.Intervals[formatPartnerKey(url)] = OutputInterval{Start: start}
}

// GetPartnerStart returns what SetPartnerStart has had for url, or zero.
func (o *Output) GetPartnerStart(url string) Mark { return o.Intervals[formatPartnerKey(url)].Start }
