package protection

// SubscriptionState is the child's view of its subscription to one parent.
type SubscriptionState uint8

const (
	// Unsubscribed means that the child needs nothing from the parent.
	Unsubscribed SubscriptionState = iota
	// Blocked means that the child needs the stream, but the link is down.
	Blocked
	// Resuming asks for the stream from the first packet that the child has not seen.
	Resuming
	// Joining asks for the stream from the parent's newest packet. Another path has
	// usually delivered the earlier ones, and a replay would make this path lag.
	Joining
	// Unanswered is Joining after the parent has ignored the request for plan.MaxGap,
	// because its table lacks the arc.
	Unanswered
	// Accepted means that the parent has acknowledged the request.
	Accepted
	// Delivering means that a packet or a marker has also arrived from the parent.
	Delivering
)

// SubscriptionInput is what a child needs from a parent, or what it has observed of it.
type SubscriptionInput uint8

const (
	// NoDemand means that the child does not need the stream from this parent.
	NoDemand SubscriptionInput = iota
	// DemandWithoutLink is a demand while the link is down.
	DemandWithoutLink
	// DemandWithPosition is the demand of a child that knows which packet it needs next.
	DemandWithPosition
	// DemandWithoutPosition is the demand of a child that does not.
	DemandWithoutPosition
	// DemandAfterOutage is the demand of a child that the parent was serving when their link went down, and whose packets it still holds.
	DemandAfterOutage
	// Acknowledgement is the parent's answer to the latest request.
	Acknowledgement
	// AcknowledgementTimeout means that no answer has come for plan.MaxGap.
	AcknowledgementTimeout
	// Delivery means that the parent has sent a packet or a marker since the first request.
	Delivery
)

var subscriptionTransitions = transitions[SubscriptionState, SubscriptionInput]{
	Unsubscribed: {DemandWithoutLink: Blocked, DemandWithPosition: Resuming, DemandWithoutPosition: Joining},
	Blocked:      {NoDemand: Unsubscribed, DemandAfterOutage: Resuming, DemandWithPosition: Joining, DemandWithoutPosition: Joining},
	Resuming:     {NoDemand: Unsubscribed, DemandWithoutLink: Blocked, Acknowledgement: Accepted, AcknowledgementTimeout: Unanswered, DemandWithoutPosition: Joining},
	Joining:      {NoDemand: Unsubscribed, DemandWithoutLink: Blocked, Acknowledgement: Accepted, AcknowledgementTimeout: Unanswered},
	Unanswered:   {NoDemand: Unsubscribed, DemandWithoutLink: Blocked, Acknowledgement: Accepted},
	Accepted:     {NoDemand: Unsubscribed, DemandWithoutLink: Blocked, Delivery: Delivering},
	Delivering:   {NoDemand: Unsubscribed, DemandWithoutLink: Blocked},
}

// Next returns the state that follows input.
func (s SubscriptionState) Next(input SubscriptionInput) SubscriptionState {
	return subscriptionTransitions.getNext(s, input)
}

// IsRequested reports whether the parent has been asked for the stream.
func (s SubscriptionState) IsRequested() bool { return s >= Resuming }

// IsServed reports whether the parent has agreed to send the stream.
func (s SubscriptionState) IsServed() bool { return s >= Accepted }
