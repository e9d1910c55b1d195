package tablediff

import (
	"strings"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// NodeChange is one difference of the links or the settings of a relay or a gateway.
type NodeChange struct {
	Node string `json:"node"`
	// Effect is a sentence without its subject, the node.
	Effect string `json:"effect"`
}

// compareSettings describes every difference between two snapshots of one node's table, except those of their streams.
func compareSettings(before, after nodeapi.Update) (effects effectList) {
	previous, next := indexLinks(before.Links), indexLinks(after.Links)
	for _, key := range listChangedKeys(previous, next) {
		_, existed := previous[key]
		_, exists := next[key]
		effects.addIf(!exists, "loses its link to %s", key)
		effects.addIf(!existed, "gets a link to %s", key)
		effects.addIf(existed && exists, "changes the %s of its link to %s", strings.Join(listChangedFields(previous[key], next[key]), ", "), key)
	}
	effects.addIf(before.IsDrained && !after.IsDrained, "is no longer drained")
	effects.addIf(!before.IsDrained && after.IsDrained, "is drained")
	// A restore keeps the revocations, and the position always changes.
	before.Links, before.IsDrained, before.Streams, before.Revocations, before.Position = after.Links, after.IsDrained, after.Streams, after.Revocations, after.Position
	before.GrantKey = after.GrantKey // It changes with the revocations, and interrupts no graft.
	for _, field := range listChangedFields(before, after) {
		effects = append(effects, "changes its "+field)
	}
	return effects
}

func indexLinks(links []nodeapi.Link) map[string]nodeapi.Link {
	byKey := map[string]nodeapi.Link{}
	for _, link := range links {
		byKey[link.Key()] = link
	}
	return byKey
}
