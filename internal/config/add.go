package config

import "github.com/palomar-broadcast/treecast/api"

// AddBundles writes a bundle for each node of topology that the cluster in directory
// does not have yet. It changes no existing file.
func AddBundles(directory string, topology api.Topology) error {
	nodes, err := listNodes(&topology)
	if err != nil {
		return err
	}
	writer, err := loadAuthority(directory)
	for _, node := range nodes {
		if err == nil && isMissing(GetBundleDirectory(directory, node.ID)) {
			err = writer.writeBundle(node)
		}
	}
	return err
}
