package leader

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

func TestReplansAreDecidedInOrderOfHarm(t *testing.T) {
	newTask := func(id string, priority int, isCutOff bool) *replanTask {
		task := &replanTask{request: admission.ReplanStream{ID: id, IsCutOff: isCutOff}, stream: &state.Stream{ID: id}}
		task.stream.Spec.Priority = priority
		return task
	}
	var started []*replanTask
	queue := &replanQueue{maxDecidingCount: 2, tasks: map[string]*replanTask{}, startTask: func(task *replanTask) { started = append(started, task) }}
	queue.addTasks([]*replanTask{newTask("a", 0, false), newTask("b", 0, false), newTask("c", 0, false), newTask("d", 0, false), newTask("e", 0, false)})
	queue.addTasks([]*replanTask{newTask("urgent", 9, false), newTask("e", 0, true), newTask("a", 0, true)})
	for _, expectedIDs := range [][]string{{"a", "b"}, {"e"}, {"urgent"}, {"c", "d"}, nil} {
		var ids []string
		deciding := started
		started = nil
		for _, task := range deciding {
			ids = append(ids, task.request.ID)
			queue.finishTask(task)
		}
		if !slices.Equal(ids, expectedIDs) {
			t.Fatalf("streams %v are decided together, expected %v", ids, expectedIDs)
		}
	}
}

func TestOptionalReplansComeLastAndOneAtATime(t *testing.T) {
	newTask := func(id string, isOptional bool) *replanTask {
		return &replanTask{request: admission.ReplanStream{ID: id, IsOptional: isOptional}, stream: &state.Stream{ID: id}}
	}
	var startedIDs []string
	queue := &replanQueue{maxDecidingCount: 4, tasks: map[string]*replanTask{}}
	queue.startTask = func(task *replanTask) { startedIDs = append(startedIDs, task.request.ID) }
	queue.addTasks([]*replanTask{newTask("a", true), newTask("b", true), newTask("c", false)})
	for _, expectedIDs := range [][]string{{"c"}, {"c", "a"}, {"c", "a", "b"}} {
		if !slices.Equal(startedIDs, expectedIDs) {
			t.Fatalf("streams %v have started, expected %v", startedIDs, expectedIDs)
		}
		queue.finishTask(queue.tasks[startedIDs[len(startedIDs)-1]])
	}
}

func TestFollowersPlanOnlyABacklog(t *testing.T) {
	var tasks, started []*replanTask
	for index := range minRemoteBacklog + 9 {
		id := fmt.Sprint("s", index)
		tasks = append(tasks, &replanTask{request: admission.ReplanStream{ID: id}, stream: &state.Stream{ID: id}})
	}
	queue := &replanQueue{maxDecidingCount: 4, tasks: map[string]*replanTask{}, startTask: func(task *replanTask) { started = append(started, task) }}
	queue.addTasks(tasks)
	if len(started) != 6 {
		t.Errorf("%d tasks have started, expected 6", len(started))
	}
	for index := range tasks {
		if isRemote := started[index].isRemote; isRemote != (index < 10) {
			t.Errorf("isRemote of task %d is %v, expected it only for the first 10", index, isRemote)
		}
		queue.finishTask(started[index])
	}
}
