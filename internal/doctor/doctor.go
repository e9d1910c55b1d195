// Package doctor checks that a host and a bundle can run a node. It connects only to
// the node itself and to the managers that the bundle names.
package doctor

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/pki"
	"github.com/palomar-broadcast/treecast/internal/topology"
)

// Result is the outcome of a check.
type Result string

// Results.
const (
	Passed  Result = "ok"
	Warning Result = "warning" // the node runs, with a risk
	Failed  Result = "failed"
)

// Finding is the outcome of one check.
type Finding struct {
	Check  string `json:"check"`
	Result Result `json:"result"`
	Detail string `json:"detail"`
}

func newFinding(check string, result Result, format string, arguments ...any) Finding {
	return Finding{Check: check, Result: result, Detail: fmt.Sprintf(format, arguments...)}
}

// Options selects the checks. The zero value selects those of the kernel alone.
type Options struct {
	// NodeFile is the path of a node.json.
	NodeFile string
	// DataDirectory overrides the one in NodeFile.
	DataDirectory string
	// Graph gives the node's neighbours. It may be nil.
	Graph *topology.Graph
}

// RunChecks runs the checks. It omits those that depend on one that failed.
func RunChecks(ctx context.Context, options Options) []Finding {
	sysctls := os.DirFS("/proc/sys/net/core")
	findings := []Finding{
		checkOffload(), checkPrefaulting(unix.Madvise), checkBufferLimit(sysctls, "rmem_max"), checkBufferLimit(sysctls, "wmem_max"),
	}
	if options.NodeFile == "" {
		return findings
	}
	node, err := config.LoadNode(options.NodeFile)
	if err != nil {
		return append(findings, newFinding("configuration", Failed, "%v", err))
	}
	findings = append(findings,
		newFinding("configuration", Passed, "%s %s", node.Role, node.ID),
		checkDataDirectory(cmp.Or(options.DataDirectory, node.DataDirectory)),
		checkKeyMode(node.KeyFile),
	)
	credentials, err := node.LoadCredentials()
	if err != nil {
		return append(findings, newFinding("certificate", Failed, "%v", err))
	}
	findings = append(findings, checkValidity(node.CertificateFile, time.Now()))
	findings = append(findings, checkListenAddress(node)...)
	findings = append(findings, checkPorts(ctx, node, credentials)...)
	findings = append(findings, checkManagers(ctx, node, credentials)...)
	if options.Graph != nil && node.Role != pki.RoleManager {
		findings = append(findings, checkLinks(options.Graph, node)...)
	}
	return findings
}
