package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/palomar-broadcast/treecast/api"
)

// addPIDRows adds a section for an input that is MPEG-TS.
func addPIDRows(table textTable, heading string, input *api.InputStatus) {
	if input == nil || input.TransportStream == nil {
		return
	}
	table.startSection(heading, "CONTENT", "PROGRAMMES", "KBIT/S")
	for _, pid := range input.TransportStream.PIDs {
		var numbers, notes []string
		for _, programme := range input.TransportStream.Programmes {
			isClock := programme.PCRPID != 0 && programme.PCRPID == pid.PID
			if isClock || programme.PMTPID == pid.PID || slices.Contains(programme.PIDs, pid.PID) {
				numbers = append(numbers, fmt.Sprint(programme.Number))
			}
		}
		if pid.StreamType != 0 {
			notes = append(notes, fmt.Sprintf("type 0x%02x", pid.StreamType))
		}
		if pid.IsScrambled {
			notes = append(notes, "scrambled")
		}
		content := appendCause(string(pid.Content), strings.Join(notes, ", "))
		table.addRow(fmt.Sprintf("%d (0x%x)", pid.PID, pid.PID), content, strings.Join(numbers, ", "), fmt.Sprintf("%.1f", float64(pid.RateBps)/1000))
	}
}

// addSRTRows adds a section for a stream that has SRT connections.
func addSRTRows(table textTable, stream api.Stream) {
	hasSection := false
	addRow := func(end string, connection api.SRTConnection) {
		if !hasSection {
			table.startSection("SRT CONNECTION", "PEER", "ROUND TRIP MS", "RETRANSMISSIONS", "DROPS")
		}
		hasSection = true
		table.addRow(end, connection.Peer, fmt.Sprintf("%.1f", connection.RoundTripMs), connection.RetransmissionCount, connection.DropCount)
	}
	for index, input := range []*api.InputStatus{stream.InputStatus, stream.BackupInputStatus} {
		if input != nil && input.SRTConnection != nil {
			addRow([]string{"input", "backup input"}[index], *input.SRTConnection)
		}
	}
	for _, gateway := range listReceivingGateways(stream) {
		for _, output := range stream.ReceiverStatus[gateway].Outputs {
			for _, connection := range output.SRTConnections {
				addRow(gateway+" "+output.URL, connection)
			}
		}
	}
}
