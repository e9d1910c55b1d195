package api

import "time"

// Direction tells whether a program sends or receives a stream on the native protocol.
type Direction string

// Directions.
const (
	DirectionSend    Direction = "send"
	DirectionReceive Direction = "receive"
)

// TicketRequest asks for access to a stream at a gateway.
type TicketRequest struct {
	Direction Direction `json:"direction" enum:"send,receive"`
	// Site is where to receive. It may be omitted to send, or if the stream has one receiver.
	Site string `json:"site,omitempty"`
}

// Ticket lets a program connect to one gateway, for one stream and direction.
type Ticket struct {
	Site string `json:"site"`
	// Address is the host and TCP port of the site's gateway.
	Address string `json:"address"`
	Secret  string `json:"secret"`
	// ExpiresAt limits new connections only.
	ExpiresAt time.Time `json:"expires_at"`
	// Partner is set for a receiver at a site with two gateways. Site is then the id of the first gateway.
	Partner *PartnerTicket `json:"partner,omitempty"`
}

// PartnerTicket lets the holder of a Ticket also connect to the site's second gateway.
type PartnerTicket struct {
	Gateway string `json:"gateway"`
	Address string `json:"address"`
	Secret  string `json:"secret"`
}

// DiscontinuityReason tells a receiver on the native protocol why messages are or may be missing.
type DiscontinuityReason string

// Discontinuity reasons.
const (
	// DiscontinuityLoss replaces messages that the network could not repair.
	DiscontinuityLoss DiscontinuityReason = "loss"
	// DiscontinuityInputLoss replaces messages that the source gateway dropped. Its InputStatus counts them by cause.
	DiscontinuityInputLoss DiscontinuityReason = "input-loss"
	// DiscontinuitySourceRestart follows a restart of the source gateway.
	DiscontinuitySourceRestart DiscontinuityReason = "source-restart"
	// DiscontinuitySourceSwitch precedes the first message from a stream's other input.
	DiscontinuitySourceSwitch DiscontinuityReason = "source-switch"
	// DiscontinuitySenderAbort follows the last message of a sender that left without finishing.
	DiscontinuitySenderAbort DiscontinuityReason = "sender-abort"
	// DiscontinuityJoin precedes the first message of a receiver that starts in mid-stream.
	DiscontinuityJoin DiscontinuityReason = "join"
	// DiscontinuitySlowReceiver replaces messages that the receiver did not read in time.
	DiscontinuitySlowReceiver DiscontinuityReason = "slow-receiver"
	// DiscontinuityReconnect replaces what a receiver missed while it had no connection to its gateway.
	DiscontinuityReconnect DiscontinuityReason = "reconnect"
)
