// Package buildinfo reports the version of the running binary.
package buildinfo

import "runtime/debug"

// GetVersion returns the module version that the Go toolchain recorded: a tag, a
// pseudo-version that names the commit, or "(devel)".
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
