package cli

import (
	"strings"
	"testing"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
	"github.com/palomar-broadcast/treecast/internal/control/manager"
	"github.com/palomar-broadcast/treecast/internal/control/state"
	"github.com/palomar-broadcast/treecast/internal/emulation/workload"
	"github.com/palomar-broadcast/treecast/internal/must"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/pki/pkitest"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

func TestRestoreReportsALowerClusterVersion(t *testing.T) {
	restored, stored, network := state.New(), state.New(), must.Get(topology.Parse("topology", workload.SmallTopology))
	for target, version := range map[*state.State]uint32{restored: 1, stored: 2} {
		if err := target.Apply(nodeapi.Position{Index: 1}, &state.Command{Topology: &network, ClusterVersion: version}); err != nil {
			t.Fatal(err)
		}
	}
	credentials := pkitest.NewAuthority(t).IssueCredentials("manager-1", pki.RoleManager)
	for backup, isLower := range map[*state.State]bool{restored: true, stored: false} {
		if text := formatRestorePreview(manager.PreviewRestore(t.Context(), backup, stored, credentials)); strings.Contains(text, "raise-version") != isLower {
			t.Errorf("the backup has cluster version %d and the disk 2, but the preview is %q", backup.ClusterVersion(), text)
		}
	}
}
