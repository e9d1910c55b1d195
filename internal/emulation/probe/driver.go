package probe

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/driver"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// FormatInputURL returns the URL of a sender inside the source gateway.
func FormatInputURL(stream uint32) string { return fmt.Sprintf("probe://?stream=%d", stream) }

// FormatOutputURL returns the URL of a receiver inside a gateway.
func FormatOutputURL(stream, subscription uint32) string {
	return fmt.Sprintf("%s&subscription=%d", FormatInputURL(stream), subscription)
}

// OpenInput implements driver.Driver.
func (s *Set) OpenInput(now monotime.Time, _ *driver.StreamInfo, address endpoint.Endpoint) (driver.Input, error) {
	stream, err := parseKey(address, "stream")
	if err != nil {
		return nil, err
	}
	return input{s.openSender(now, stream)}, nil
}

// OpenOutput implements driver.Driver.
func (s *Set) OpenOutput(_ monotime.Time, _ *driver.StreamInfo, address endpoint.Endpoint) (driver.Output, error) {
	stream, streamErr := parseKey(address, "stream")
	subscription, subscriptionErr := parseKey(address, "subscription")
	if err := errors.Join(streamErr, subscriptionErr); err != nil {
		return nil, err
	}
	return output{s.openReceiver(stream, subscription)}, nil
}

func parseKey(address endpoint.Endpoint, option string) (uint32, error) {
	key, err := strconv.ParseUint(address.ProbeOptions.Get(option), 10, 32)
	if err != nil {
		return 0, fmt.Errorf("option %s: %w", option, err)
	}
	return uint32(key), nil
}

type input struct{ *sender }

func (i input) Poll(now monotime.Time, ingress driver.Ingress) monotime.Time {
	return i.emitMessages(now, ingress.Offer)
}

// SetPoller lets SetRates start a sender that is stopped, and so has no deadline.
func (i input) SetPoller(poller driver.Poller) error {
	i.set.pollers.Store(i.sender, poller)
	return nil
}

func (input) FillStatus(*api.InputStatus) {}
func (i input) Close()                    { i.set.pollers.Delete(i.sender) }

type output struct{ *receiver }

func (o output) Write(now monotime.Time, message []byte) { o.receiveMessage(now, message) }

func (o output) Notify(_ monotime.Time, event driver.Event) {
	o.isGapAnnounced = o.isGapAnnounced || event != driver.EventEnd
}

func (output) Flush(monotime.Time)          {}
func (output) FillStatus(*api.OutputStatus) {}
func (output) Close()                       {}
