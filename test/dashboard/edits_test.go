package dashboard_test

import (
	"maps"
	"slices"
	"testing"
)

func TestEdits(t *testing.T) {
	f := startFixture(t)
	f.runSubtest(t, "SelectorOfCurrentReceiver", checkSelectorOfCurrentReceiver)
	f.runSubtest(t, "UneditedLabel", checkUneditedLabel)
	f.runSubtest(t, "EndedDrain", checkChangeOfEndedDrain)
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
