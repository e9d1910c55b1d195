// Package idlist formats lists of ids for messages.
package idlist

import (
	"fmt"
	"strings"
)

// maxListedCount keeps a message short, whatever the fan-out.
const maxListedCount = 5

// Format returns the first few of ids, and the number of the others.
func Format(ids []string) string {
	if len(ids) <= maxListedCount {
		return strings.Join(ids, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(ids[:maxListedCount], ", "), len(ids)-maxListedCount)
}
