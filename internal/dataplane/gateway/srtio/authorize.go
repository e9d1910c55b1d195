package srtio

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/datarhei/gosrt/crypto"
	"github.com/datarhei/gosrt/packet"

	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/handoff"
	"github.com/palomar-broadcast/treecast/internal/dataplane/gateway/srtio/proxy"
	"github.com/palomar-broadcast/treecast/internal/endpoint"
)

// maxCallerCount bounds the goroutines of one service: its peers, and the callers that wait for an answer.
const maxCallerCount = 2 * handoff.MaxSubscriberCount

// handleCaller rejects a caller, or serves it until its connection ends.
func (s *service) handleCaller(request *proxy.Request) {
	s.callerCount.Add(1)
	defer s.callerCount.Add(-1)
	if s.address.Direction == endpoint.Output {
		s.listener.addOutputPeers(1)
		defer s.listener.addOutputPeers(-1)
	}
	reason, err := s.authorizeCaller(request)
	if err == nil {
		reason, err = packet.REJX_CONFLICT, s.runPeer(request.GetPeer().String(), request.Connect)
	}
	if err != nil {
		s.reportRejection(request.GetPeer().Addr(), err)
		request.Reject(reason)
	}
}

func (s *service) reportRejection(peer netip.Addr, cause error) {
	s.reportProblem("rejected a caller from %s: %v", peer, cause)
	s.rejectedCount.Add(1)
}

func (s *service) authorizeCaller(request *proxy.Request) (packet.RejectionReason, error) {
	mode := endpoint.ParseStreamID(request.StreamId()).GetMode()
	versionErr := request.CheckVersion(uint32(s.address.SRT.MinVersion))
	switch isInput := s.address.Direction == endpoint.Input; {
	case s.callerCount.Load() > maxCallerCount:
		return packet.REJX_OVERLOAD, fmt.Errorf("more than %d callers at once", maxCallerCount)
	case !s.address.Sources.Allows(request.GetPeer().Addr()):
		return packet.REJX_FORBIDDEN, errors.New("its address is not in option sources, or is in option block")
	case mode == "request" && isInput || mode == "publish" && !isInput:
		return packet.REJX_BAD_MODE, fmt.Errorf("its stream id has m=%s, the opposite direction", mode)
	case versionErr != nil:
		return packet.REJ_VERSION, versionErr
	default:
		return checkPassphrase(request, s.address.SRT.Passphrase)
	}
}

func checkPassphrase(request *proxy.Request, passphrase string) (packet.RejectionReason, error) {
	if request.IsEncrypted() != (passphrase != "") {
		return packet.REJ_UNSECURE, errors.New("only one side has a passphrase")
	}
	if passphrase == "" {
		return 0, nil
	}
	switch err := request.SetPassphrase(passphrase); {
	case errors.Is(err, crypto.ErrCipherModeMismatch), errors.Is(err, crypto.ErrUnsupportedCipher):
		return packet.REJ_CRYPTO, err
	case err != nil:
		return packet.REJ_BADSECRET, errors.New("its passphrase is wrong")
	default:
		return 0, nil
	}
}
