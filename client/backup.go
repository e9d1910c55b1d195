package client

import (
	"context"
	"encoding/hex"
	"net/url"

	"github.com/palomar-broadcast/treecast/api"
)

// GetHistoryBackupPage returns the page of the stored history that follows afterKey, which is empty for the first page.
func (c *Client) GetHistoryBackupPage(ctx context.Context, afterKey string) ([]byte, error) {
	return c.sendRequest(ctx, request{route: api.RouteGetHistoryBackup, query: url.Values{api.QueryAfter: {hex.EncodeToString([]byte(afterKey))}}})
}
