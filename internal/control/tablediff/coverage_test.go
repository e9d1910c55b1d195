package tablediff

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// exemptFields gives the reason why a field, and each one inside it, is not compared by itself.
var exemptFields = map[string]string{
	".Position":                       "always changes",
	".Revocations":                    "a restore keeps them",
	".GrantKey":                       "changes nothing on air",
	".ManagerClockOrigin":             "set by the node",
	".Streams.IsScheduled":            "set by the node",
	".Streams.IsBookedEnd":            "set by the node",
	".Streams.YieldsTo":               "set by the node",
	".Streams.ReplacedStreams":        "set by the node",
	".Streams.IsIdle":                 "set by the node",
	".Streams.CutStart":               "set by the node",
	".Streams.Routes":                 "identified by Generation",
	".Streams.ContributionRoutes":     "identified by Generation",
	".Streams.Grant":                  "derived from the other fields and from GrantKey",
	".Streams.LatestStart":            "a mark in the past",
	".Streams.Output.Start":           "a mark in the past",
	".Streams.Output.Intervals.Start": "a mark in the past",
}

// visitFields gives each pointer, slice and map in value one element, and calls visit for each other field.
func visitFields(value reflect.Value, path string, visit func(string, reflect.Value)) {
	if _, isExempt := exemptFields[path]; isExempt {
		return
	}
	switch kind := value.Kind(); {
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		visitFields(value.Elem(), path, visit)
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		visitFields(value.Index(0), path, visit)
	case kind == reflect.Map:
		element := reflect.New(value.Type().Elem()).Elem()
		visitFields(element, path, visit)
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(reflect.Zero(value.Type().Key()), element)
	case kind == reflect.Struct && value.Type() != reflect.TypeFor[time.Time]():
		for field, fieldValue := range value.Fields() {
			visitFields(fieldValue, path+"."+field.Name, visit)
		}
	default:
		visit(path, value)
	}
}

func TestEveryFieldOfATableIsCompared(t *testing.T) {
	now := time.Date(2027, 3, 6, 20, 0, 0, 0, time.UTC)
	var before nodeapi.Update
	var paths []string
	visitFields(reflect.ValueOf(&before).Elem(), "", func(path string, _ reflect.Value) { paths = append(paths, path) })
	if !slices.Contains(paths, ".Links.DSCP") || !slices.Contains(paths, ".Streams.Output.Intervals.TakeRank") {
		t.Fatalf("the fields are %q, expected those of links and streams", paths)
	}
	for _, changedPath := range paths {
		var after nodeapi.Update
		visitFields(reflect.ValueOf(&after).Elem(), "", func(path string, field reflect.Value) {
			for _, other := range []any{1, true, now.Add(time.Hour)} {
				if value := reflect.ValueOf(other); path == changedPath && value.CanConvert(field.Type()) {
					field.Set(value.Convert(field.Type()))
				}
			}
		})
		changes := ListChanges(now, map[string][]nodeapi.Stream{"east": before.Streams}, map[string][]nodeapi.Stream{"east": after.Streams})
		if len(changes)+len(compareSettings(before, after)) == 0 {
			t.Errorf("a change of %s is not listed", strings.TrimPrefix(changedPath, "."))
		}
	}
}
