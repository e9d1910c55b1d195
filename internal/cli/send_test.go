package cli

import (
	"io"
	"slices"
	"strings"
	"testing"
)

func TestSplitIntoMessagesRealignsAfterShortRead(t *testing.T) {
	var sent []string
	input := io.MultiReader(strings.NewReader("aaaab"), strings.NewReader("bbbccccd"))
	err := splitIntoMessages(input, 4, func(messages ...[]byte) error {
		for _, message := range messages {
			sent = append(sent, string(message))
		}
		return nil
	})
	if expected := []string{"aaaa", "b", "bbb", "cccc", "d"}; err != nil || !slices.Equal(sent, expected) {
		t.Errorf("got %q and error %v, expected %q", sent, err, expected)
	}
}
