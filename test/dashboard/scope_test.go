package dashboard_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/test/harness"
)

func TestAffiliateSeesAndEditsOnlyItsSite(t *testing.T) {
	skipWithoutBrowser(t)
	f := fixture{browser: browser{test: t}, cluster: harness.StartCluster(t, testTopology)}
	feed := newSpec("west")
	feed.Labels = map[string]string{"tier": "national"}
	f.createStream("feed", feed)
	f.createStream("rival", newSpec("west"))
	limits := &api.TokenScope{Sites: []string{"east"}, Streams: []string{"tier=national"}}
	token, err := f.cluster.Client.CreateToken(t.Context(), api.TokenSpec{Name: "affiliate", Role: api.RoleOperator, Scope: limits})
	requireSuccess(t, err)
	f.browser = openBrowser(t, f.cluster.Config.CAFile, f.cluster.Config.API[f.findOtherFollower()])
	f.signIn(token.Secret)
	f.waitForText("#identity", "affiliate, sites east, streams tier=national")

	f.setFragment("stream=feed")
	f.openForm("edit-stream", fieldValues{"receivers": "east"})
	f.submitForm()
	f.waitForText("#details-body td", "east")
	if receivers := f.getStream("feed").Receivers; !slices.Equal(receivers, []string{"west", "east"}) {
		t.Errorf("the receivers are %v, expected west and east", receivers)
	}

	for _, c := range []struct{ fragment, selector, text string }{
		{"node=east&view=network", "#details-body", "gateway of the site east"},
		{"stream=feed&view=schedule", "#schedule h3", "Bookings: 0"},
		{"stream=feed&view=timeline", "#timeline", "east"},
	} {
		f.setFragment(c.fragment)
		f.waitForText(c.selector, c.text)
		text := evaluateScript[string](f.browser, "document.body.innerText")
		for _, hidden := range []string{"rival", "west", "studio", "Map", "What if", "Relays", "Suspend"} {
			if strings.Contains(text, hidden) {
				t.Errorf("the page at #%s shows %q:\n%s", c.fragment, hidden, text)
			}
		}
	}
}
