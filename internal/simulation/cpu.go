package simulation

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/monotime"
)

// The CPU time of a node's work. journal/cpu-model.md derives these from real processes.
// A datagram costs its sender and its receiver the same.
const (
	wakeUpCost          = 100 * time.Microsecond
	controlDatagramCost = 12 * time.Microsecond
	packetCost          = 450 * time.Nanosecond
	costPerKilobyte     = 300 * time.Nanosecond
)

// SetPacketWeight makes each stream packet and input message count weight times, in CPU time, in socket
// buffers and in the event loop's read limit. A small network then loads its nodes like a large one.
func (n *Network) SetPacketWeight(weight int) { n.packetWeight = weight }

// ComputePacketCost returns the CPU time to send or to receive a stream packet of size bytes.
func (n *Network) ComputePacketCost(size int) time.Duration {
	return time.Duration(n.packetWeight) * (packetCost + time.Duration(size)*costPerKilobyte/1000)
}

// Host is a budget of CPU time. The nodes that have work get equal shares of it, and each at most one core.
// A node without a Host works in no time.
type Host struct {
	network   *Network
	coreCount float64
	// tasks is in order of remainingTime, which is up to date at updatedAt.
	tasks     []task
	updatedAt monotime.Time
	timer     *timer
	cpuTime   time.Duration
}

// task is work that a node must finish before its event loop continues.
type task struct {
	node          *node
	remainingTime time.Duration
}

// AddHost moves nodes to a new host, which has one core for each of them.
func (n *Network) AddHost(nodeIDs ...string) *Host {
	host := &Host{network: n, coreCount: float64(len(nodeIDs))}
	host.timer = n.newTimer(host.finishTask)
	for _, id := range nodeIDs {
		n.getNode(id).host = host
	}
	return host
}

// SetCoreCount changes the host's budget. coreCount may be a fraction, or zero.
func (h *Host) SetCoreCount(coreCount float64) {
	h.updateTasks()
	h.coreCount = coreCount
	h.resetTimer()
}

// StallAtRandom makes the host alternate for ever between running and stopping. A stop takes
// up to maxStopTime, uniformly distributed, and a run takes meanRunTime, exponentially distributed.
func (h *Host) StallAtRandom(maxStopTime, meanRunTime time.Duration) {
	network, coreCount := h.network, h.coreCount
	var toggle *timer
	toggle = network.newTimer(func() {
		if h.coreCount > 0 {
			h.SetCoreCount(0)
			network.setTimer(toggle, network.now.Add(time.Duration(network.random.Float64()*float64(maxStopTime))))
			return
		}
		h.SetCoreCount(coreCount)
		network.setTimer(toggle, network.now.Add(time.Duration(network.random.ExpFloat64()*float64(meanRunTime))))
	})
	network.setTimer(toggle, network.now)
}

// MarkFailed entitles the detours around the host's nodes to their spare capacity, until WaitForRecovery.
func (h *Host) MarkFailed() {
	for _, node := range h.network.nodes {
		if node.host == h {
			h.network.failNode(node.id)
		}
	}
}

// GetCPUTime returns the cost of all the work that the host's nodes have started.
func (h *Host) GetCPUTime() time.Duration { return h.cpuTime }

func (h *Host) addTask(node *node, cost time.Duration) {
	h.updateTasks()
	index, _ := slices.BinarySearchFunc(h.tasks, cost, func(t task, cost time.Duration) int { return cmp.Compare(t.remainingTime, cost) })
	h.tasks, h.cpuTime = slices.Insert(h.tasks, index, task{node, cost}), h.cpuTime+cost
	h.resetTimer()
}

func (h *Host) finishTask() {
	h.updateTasks()
	node := h.tasks[0].node
	h.tasks = slices.Delete(h.tasks, 0, 1)
	h.resetTimer()
	node.runLoop()
}

func (h *Host) cancelTask(node *node) {
	h.updateTasks()
	h.tasks = slices.DeleteFunc(h.tasks, func(t task) bool { return t.node == node })
	h.resetTimer()
}

func (h *Host) getCoresPerTask() float64 { return min(1, h.coreCount/float64(max(1, len(h.tasks)))) }

func (h *Host) updateTasks() {
	progress := time.Duration(float64(h.network.now.Sub(h.updatedAt)) * h.getCoresPerTask())
	for index := range h.tasks {
		h.tasks[index].remainingTime -= progress
	}
	h.updatedAt = h.network.now
}

func (h *Host) resetTimer() {
	deadline := monotime.Never
	if len(h.tasks) > 0 && h.coreCount > 0 {
		deadline = h.network.now.Add(time.Duration(math.Ceil(float64(h.tasks[0].remainingTime) / h.getCoresPerTask())))
	}
	h.network.setTimer(h.timer, deadline)
}
