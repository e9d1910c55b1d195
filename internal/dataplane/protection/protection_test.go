package protection

import (
	"os"
	"slices"
	"strings"
	"testing"
)

// runScript runs a file of scenarios. Each paragraph starts in the zero state, and each
// line is "Input -> ExpectedState". The scenarios must use every transition of the table.
func runScript[State, Input ~uint8](t *testing.T, table transitions[State, Input], stateNames, inputNames string) {
	script, err := os.ReadFile("testdata/" + strings.ToLower(strings.TrimPrefix(t.Name(), "Test")) + ".txt")
	if err != nil {
		t.Fatal(err)
	}
	states, inputs := strings.Fields(stateNames), strings.Fields(inputNames)
	used, state := map[[2]uint8]bool{}, State(0)
	for index, line := range strings.Split(string(script), "\n") {
		if line == "" {
			state = 0
		}
		if line == "" || line[0] == '#' {
			continue
		}
		inputName, expected, _ := strings.Cut(line, " -> ")
		input := slices.Index(inputs, inputName)
		if input < 0 {
			t.Fatalf("line %d: unknown input %q", index+1, inputName)
		}
		used[[2]uint8{uint8(state), uint8(input)}] = true
		if state = table.getNext(state, Input(input)); states[state] != expected {
			t.Fatalf("line %d: state is %s, expected %s", index+1, states[state], expected)
		}
	}
	for state, row := range table {
		for input := range row {
			if !used[[2]uint8{uint8(state), uint8(input)}] {
				t.Errorf("no scenario has %s in state %s", inputs[input], states[state])
			}
		}
	}
}

func TestNode(t *testing.T) {
	runScript(t, nodeTransitions, "Isolated Rejoining Stalled Joined", "LastLinkDown LinkUp Stall RejoinTimeout")
}

func TestSubscription(t *testing.T) {
	runScript(t, subscriptionTransitions, "Unsubscribed Blocked Resuming Joining Unanswered Accepted Delivering",
		"NoDemand DemandWithoutLink DemandWithPosition DemandWithoutPosition DemandAfterOutage Acknowledgement AcknowledgementTimeout Delivery")
}

func TestRoute(t *testing.T) {
	runScript(t, routeTransitions, "Normal Suspecting ProtectingFailure ProtectingLocalFailure ProtectingDegrade ProtectingStarvation Reverting WaitingToRestore",
		"Lockout SignalFail LocalFail SignalDegrade Starvation Suspicion NoFeed Unsynchronized Unstable NoRequest")
}
