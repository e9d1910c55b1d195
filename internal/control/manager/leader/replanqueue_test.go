package leader

import (
	"slices"
	"testing"

	"github.com/palomar-broadcast/treecast/internal/control/admission"
	"github.com/palomar-broadcast/treecast/internal/control/state"
)

func TestReplansAreDecidedInOrderOfHarm(t *testing.T) {
	newTask := func(id string, priority int, isCutOff bool) *replanTask {
		task := &replanTask{admission.ReplanStream{ID: id, IsCutOff: isCutOff}, &state.Stream{ID: id}}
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
		return &replanTask{admission.ReplanStream{ID: id, IsOptional: isOptional}, &state.Stream{ID: id}}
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
