package admission

import (
	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

// Driver runs admission in memory, without a log and as if nodes installed every change at once.
type Driver struct {
	in Input
	// restoredReleaseCount is the state's ReleaseCount when AdvanceTo last tried to restore streams.
	restoredReleaseCount uint64
}

// NewDriver returns a driver whose state has the given topology.
func NewDriver(network api.Topology, options Options) (*Driver, error) {
	d := &Driver{in: Input{State: state.New(), Options: options}}
	if err := d.Submit(Bootstrap{Topology: network}); err != nil {
		return nil, err
	}
	return d, nil
}

func newDriverOnCopy(in Input) *Driver {
	in.State = in.State.Clone()
	return &Driver{in: in}
}

// DryRun returns the state that request would lead to, and leaves in.State as it is.
func DryRun(in Input, request Request) (*state.State, error) {
	driver := newDriverOnCopy(in)
	return driver.State(), driver.commitRequest(request)
}

// State returns the driver's state, which later requests modify.
func (d *Driver) State() *state.State { return d.in.State }

// Create submits a CreateStream.
func (d *Driver) Create(id string, spec api.StreamSpec) error {
	return d.Submit(CreateStream{ID: id, Spec: spec})
}

// Update submits an UpdateStream.
func (d *Driver) Update(id string, patch api.StreamPatch) error {
	return d.Submit(UpdateStream{ID: id, Patch: patch})
}

// Delete submits a DeleteStream.
func (d *Driver) Delete(id string) error { return d.Submit(DeleteStream{ID: id}) }

// Submit decides and applies request, and completes every change in progress.
func (d *Driver) Submit(request Request) error {
	if err := d.commitRequest(request); err != nil {
		return err
	}
	return d.confirmAll()
}

func (d *Driver) commitRequest(request Request) error {
	for {
		decision, err := Execute(d.in, request)
		if err != nil || decision.Retry == nil {
			return err
		}
		if err := d.confirmAll(); err != nil {
			return err
		}
		request = decision.Retry
	}
}

func (d *Driver) confirmAll() error {
	var progress recordProgress
	for _, stream := range d.State().ListReservedStreams() {
		if !stream.IsActive {
			progress = append(progress, newConfirmation(stream))
		}
	}
	_, err := Execute(d.in, progress)
	return err
}

// Execute decides request and applies its command to in.State at the next log
// index. With a Monitor and a Reconciler, it is a manager without replication.
func Execute(in Input, request Request) (Decision, error) {
	decision, err := Decide(in, request)
	if err != nil || decision.Command == nil {
		return decision, err
	}
	position := in.State.Position()
	position.Index++
	return decision, in.State.Apply(position, decision.Command)
}
