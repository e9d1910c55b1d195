package document

import (
	"reflect"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

const timeDescription = "a time with its zone, such as 2027-03-06T15:00:00Z or 2027-03-06T10:00:00-05:00"

// decodeTime accepts RFC 3339, also without seconds, and with the spaces of a YAML timestamp.
// It refuses a time without a zone, which YAML takes as UTC and a user may mean as local time.
func decodeTime(node *yaml.Node, name string, destination reflect.Value) error {
	text := strings.ReplaceAll(strings.Replace(strings.ToUpper(node.Value), " ", "T", 1), " ", "")
	for _, layout := range [...]string{time.RFC3339, "2006-01-02T15:04Z07:00"} {
		if parsed, err := time.Parse(layout, text); err == nil {
			destination.Set(reflect.ValueOf(parsed))
			return nil
		}
	}
	return newLineError(node.Line, "%s is %s, must be %s", name, describeNode(node), timeDescription)
}
