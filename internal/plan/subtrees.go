package plan

import "github.com/palomar-broadcast/treecast/internal/topology"

// subtrees is indexed by node. It answers ancestor queries in constant time.
type subtrees []subtree

// subtree holds the preorder numbers of a node and of its last descendant.
// They count from 1, and are 0 if the node's path does not reach the source.
type subtree struct{ first, last int32 }

// numberSubtrees is safe on parents with a cycle, which the source cannot reach.
func (t *trees) numberSubtrees(parents tree) subtrees {
	// Both fields hold a node's index plus 1, or 0 for no node.
	adjacency := make([]struct{ firstChild, nextSibling topology.NodeIndex }, len(parents))
	for _, node := range t.Nodes {
		if arc := parents[node.Index]; arc != topology.NoArc {
			parent := &adjacency[t.graph.Arc(arc).From]
			adjacency[node.Index].nextSibling, parent.firstChild = parent.firstChild, node.Index+1
		}
	}
	result := make(subtrees, len(parents))
	var numberNode func(node topology.NodeIndex, first int32) int32
	numberNode = func(node topology.NodeIndex, first int32) int32 {
		last := first
		for child := adjacency[node].firstChild; child != 0; child = adjacency[child-1].nextSibling {
			last = numberNode(child-1, last+1)
		}
		result[node] = subtree{first, last}
		return last
	}
	numberNode(t.Source, 1)
	return result
}

// containsNode reports whether node is root or one of its descendants.
func (s subtrees) containsNode(root, node topology.NodeIndex) bool {
	return s[node].first > 0 && s[root].first <= s[node].first && s[node].first <= s[root].last
}
