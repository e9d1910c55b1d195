package dashboard_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api"
)

func TestEdits(t *testing.T) {
	f := startFixture(t)
	f.runSubtest(t, "SelectorOfCurrentReceiver", checkSelectorOfCurrentReceiver)
	f.runSubtest(t, "UneditedLabel", checkUneditedLabel)
	f.runSubtest(t, "EndedDrain", checkChangeOfEndedDrain)
	f.runSubtest(t, "OutputTemplate", checkOutputTemplate)
	f.runSubtest(t, "SecondDerating", checkSecondDerating)
	f.runSubtest(t, "DrainWithoutManager", checkDrainWithoutManager)
}

func checkSelectorOfCurrentReceiver(f fixture) {
	f.createStream("regional", newSpec("east", "west"))
	f.setFragment("stream=regional")
	f.openForm("edit-stream", fieldValues{"receivers": "region=east"})
	f.submitForm()
	if receivers := f.getStream("regional").Receivers; !slices.Equal(receivers, []string{"east"}) {
		f.test.Errorf("the receivers are %q, expected only east", receivers)
	}
}

func checkUneditedLabel(f fixture) {
	spec := newSpec("east")
	spec.Labels = map[string]string{"title ": " final ", "desk ": "sport"}
	f.createStream("labelled", spec)
	f.setFragment("stream=labelled")
	f.openForm("edit-stream", fieldValues{"labels": "title = final "})
	f.submitForm()
	if labels, expected := f.getStream("labelled").Labels, map[string]string{"title ": " final "}; !maps.Equal(labels, expected) {
		f.test.Errorf("the labels are %q, expected %q", labels, expected)
	}
}

func checkChangeOfEndedDrain(f fixture) {
	f.setFragment("node=r2")
	f.openForm("drain", nil)
	f.submitForm()
	f.openForm("change-drain", nil)
	_, err := f.cluster.Client.EndDrain(f.test.Context(), "r2")
	requireSuccess(f.test, err)
	f.submitRefusedForm("no longer has this drain")
}

func checkOutputTemplate(f fixture) {
	spec := newBooking(time.Hour, "east", "west")
	spec.Outputs = map[string]api.URLList{"east": {"udp://127.0.0.1:6001"}}
	f.createStream("templated", spec)
	f.setFragment("stream=templated")
	f.openForm("edit-stream", fieldValues{"output_template": "srt://127.0.0.1:6002?streamid={site}"})
	f.previewForm("At east it would replace udp://127.0.0.1:6001 by srt://127.0.0.1:6002?streamid=east.")
	f.waitForNoText("dialog [role=alert]", "At west")
}

func checkSecondDerating(f fixture) {
	f.setFragment("link=r1:r2")
	f.openForm("derate", fieldValues{"capacity_mbps": "20", "reverse_capacity_mbps": "60"})
	f.submitForm()
	f.waitForText("#details", "End derating")
	f.openForm("derate", fieldValues{"capacity_mbps": "30"})
	f.submitForm()
	derating, err := f.cluster.Client.GetDerating(f.test.Context(), "r1:r2")
	requireSuccess(f.test, err)
	if derating.CapacityMbps != 30 || derating.ReverseCapacityMbps != 60 {
		f.test.Errorf("the derating is %+v, expected 30 and 60 Mbit/s", derating)
	}
}

func checkDrainWithoutManager(f fixture) {
	f.setFragment("node=r2&view=network")
	f.openForm("drain", nil)
	f.submitForm()
	for _, selector := range []string{"#summary", "#details", "#network-tables"} {
		f.waitForText(selector, "safe to power off")
	}
	f.cluster.ApplyFault("pause", f.servingManager)
	f.requireAgeShown()
	f.waitForText("#details", "progress unknown")
	f.waitForNoText("body", "safe to power off")
	f.cluster.ApplyFault("resume", f.servingManager)
	f.waitForText("#details", "safe to power off")
	f.cluster.ApplyFault("kill", f.servingManager)
	f.requireAgeShown()
	f.waitForNoText("body", "safe to power off")
}
