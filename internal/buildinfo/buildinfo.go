// Package buildinfo reports the version of the running binary.
package buildinfo

import (
	"runtime/debug"
	"sync"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// GetVersion returns the module version that the Go toolchain recorded: a tag, a
// pseudo-version that names the commit, or "(devel)".
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

// GetBuild returns what a process of this binary reports to the managers.
var GetBuild = sync.OnceValue(func() api.Build {
	return api.Build{Version: GetVersion(), MaxClusterVersion: nodeapi.MaxClusterVersion}
})
