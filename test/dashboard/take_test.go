package dashboard_test

import (
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/client"
)

func checkTakeAndRelease(f fixture) {
	network, game := newSpec("east"), newSpec("west")
	network.LatencyMs = new(200.0)
	network.Outputs = map[string]api.URLList{"east": {"udp://" + bindUDPPort(f.test)}}
	game.LatencyMs = new(700.0)
	f.createStream("network", network)
	f.createStream("game", game)
	requireCarried := func(expected string) {
		outputs, err := f.cluster.Client.ListOutputs(f.test.Context(), client.OutputFilter{Stream: "network"})
		if requireSuccess(f.test, err); len(outputs) != 1 || outputs[0].Carries != expected {
			f.test.Fatalf("the outputs are %+v, expected one that carries %s", outputs, expected)
		}
	}

	f.setFragment("stream=game&view=outputs")
	f.waitForText("#outputs", "Outputs of game: 0")
	endAt := time.Now().Add(time.Hour).Truncate(time.Minute)
	f.openForm("take", fieldValues{"receivers": "west"})
	f.submitRefusedForm("no other stream than game has an output at west")
	f.fillForm(fieldValues{"receivers": "region=east", "end_at": formatFieldTime(endAt)})
	f.previewForm("It takes east from network", "ms at the take and 0 ms at the return")
	requireCarried("network")
	f.submitForm()
	f.waitForText("#outputs", "east", "network at ", endAt.In(browserZone).Format(time.TimeOnly))
	f.waitForText("#details", "Takes sites")
	f.saveScreenshot("outputs")
	requireCarried("game")

	f.clickElement("#outputs [data-action=release]")
	f.previewForm("It ends the takes at east")
	f.submitForm()
	f.waitForText("#outputs", "Outputs of game: 0")
	requireCarried("network")
}
