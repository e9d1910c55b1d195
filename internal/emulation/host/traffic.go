package host

import (
	"maps"
	"net/netip"

	"github.com/palomar-broadcast/treecast/internal/emulation/history"
	"github.com/palomar-broadcast/treecast/internal/emulation/instrument"
	"github.com/palomar-broadcast/treecast/internal/emulation/probe"
	"github.com/palomar-broadcast/treecast/internal/emulation/procedure"
)

func (s *service) OpenOutsideEndpoint(request OutsideEndpoint, url *string) error {
	var address netip.AddrPort
	var err error
	if request.Subscription == 0 {
		address, err = s.openOutsideSender(request.Stream)
	} else {
		address, err = s.outside.OpenReceiver(request.Stream, request.Subscription)
	}
	*url = "udp://" + address.String()
	return err
}

func (s *service) openOutsideSender(stream uint32) (netip.AddrPort, error) {
	address, err := s.ports.leaseAnyPort(LoopbackIP)
	if err != nil {
		return address, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.inputAddresses[stream] = address
	return address, s.outside.OpenSender(stream, address)
}

func (s *service) CloseOutsideStream(stream uint32, _ *procedure.None) error {
	s.outside.CloseStream(stream)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ports.releaseAddresses(func(address netip.AddrPort) bool { return address == s.inputAddresses[stream] })
	delete(s.inputAddresses, stream)
	return nil
}

func (s *service) SetRate(request SenderRate, _ *procedure.None) error {
	if request.IsOutside {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		request.applyTo(s.outsideRates)
		s.outside.SetRates(maps.Clone(s.outsideRates))
		return nil
	}
	source, err := s.findNode(request.Site)
	if err == nil {
		source.changeSettings(func(settings *instrument.Settings) { request.applyTo(settings.Rates) })
	}
	return err
}

func (r SenderRate) applyTo(rates probe.Rates) {
	if rates[r.Stream] = r.Rate; r.Rate.StreamBps == 0 {
		delete(rates, r.Stream)
	}
}

func (s *service) GetNextPosition(sender Sender, position *history.Position) error {
	if sender.IsOutside {
		s.outside.AccessSet(func(set *probe.Set) { *position = set.GetNextPosition(sender.Stream) })
		return nil
	}
	source, err := s.findNode(sender.Site)
	if err == nil {
		*position, _ = queryNode(source, instrument.GetNextPosition, sender.Stream)
	}
	return err
}

func (s *service) CopyProbeRecords(_ procedure.None, records *history.ProbeRecords) error {
	s.outside.AccessSet(func(set *probe.Set) { *records = set.CopyRecords() })
	for _, nodeRecords := range mapNodes(s, (*node).copyRecords) {
		records.Append(nodeRecords)
	}
	return nil
}
