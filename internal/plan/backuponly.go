package plan

import "github.com/palomar-broadcast/treecast/internal/topology"

// FindBackupOnlyLink returns a backup_only link that a primary tree of p crosses.
func (p *Plan) FindBackupOnlyLink(graph *topology.Graph) (link topology.LinkIndex, found bool) {
	if len(graph.ListBackupOnlyLinks()) == 0 {
		return 0, false
	}
	for _, node := range p.ListAllNodes() {
		if node.PrimaryArc != topology.NoArc && graph.IsBackupOnly(node.PrimaryArc.Link()) {
			return node.PrimaryArc.Link(), true
		}
	}
	return 0, false
}
