package manager_test

import (
	"context"
	"maps"
	"testing"
	"time"

	"github.com/palomar-broadcast/treecast/client"
	"github.com/palomar-broadcast/treecast/internal/must"
)

func TestClusterIsNotHealthyAfterAProcessHasStopped(t *testing.T) {
	for _, id := range []string{"r1", "manager-3"} {
		t.Run(id, func(t *testing.T) {
			f := startFixture(t, 3)
			settings := f.Config
			settings.API = maps.Clone(settings.API)
			delete(settings.API, "manager-3")
			user := must.Get(client.New(settings))
			defer user.Close()
			must.Get(user.WaitUntilHealthy(t.Context()))
			if f.Stop(id); id == "manager-3" {
				f.waitForResponse("GET /v1/status", `"unreachable"`)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
			defer cancel()
			if _, err := user.WaitUntilHealthy(ctx); err == nil {
				t.Errorf("WaitUntilHealthy succeeded after %s had stopped", id)
			}
		})
	}
}
