package replica

import (
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

const unsupportedCommand = "unsupported"

// listMachine is a StateMachine that records its commands.
type listMachine struct {
	relays []api.TopologyNode

	mutex    sync.Mutex
	commands []string
}

func (m *listMachine) Apply(_ nodeapi.Position, command []byte) (any, error) {
	if string(command) == unsupportedCommand {
		return nil, errors.New("command version is 99")
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.commands = append(m.commands, string(command))
	return len(m.commands), nil
}

func (m *listMachine) Snapshot() (func(io.Writer) error, error) {
	commands := m.listCommands()
	return func(writer io.Writer) error { return json.NewEncoder(writer).Encode(commands) }, nil
}

func (m *listMachine) Restore(_ nodeapi.Position, snapshot io.Reader) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.commands = nil
	return json.NewDecoder(snapshot).Decode(&m.commands)
}

func (m *listMachine) ListRelays() []api.TopologyNode { return m.relays }

func (m *listMachine) listCommands() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.commands)
}
