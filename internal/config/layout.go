// Package config reads and writes the files that configure a cluster.
//
// WriteBundles creates this layout. Each directory under nodes is a bundle:
// everything that one node needs, with relative paths, so that it can be moved.
//
//	ca.crt, ca.key      the certificate authority
//	ca.next.key         during a rotation: the key and the certificate of the next authority
//	admin.token         the first admin token
//	cluster.json        the client configuration (see WriteCluster)
//	nodes/ID/
//	    node.json       the Node configuration
//	    ca.crt, node.crt, node.key
//	    bootstrap.json  managers only: the cluster's initial state
package config

import "path/filepath"

// File names in a cluster directory and in a bundle.
const (
	ClusterFileName     = "cluster.json"
	CAFileName          = "ca.crt"
	CAKeyFileName       = "ca.key"
	NextCAFileName      = "ca.next.key"
	TokenFileName       = "admin.token"
	NodeFileName        = "node.json"
	CertificateFileName = "node.crt"
	KeyFileName         = "node.key"
	BootstrapFileName   = "bootstrap.json"
	DataDirectoryName   = "data"
	nodesDirectoryName  = "nodes"
)

// GetBundleDirectory returns the directory of the bundle of node id.
func GetBundleDirectory(clusterDirectory, id string) string {
	return filepath.Join(clusterDirectory, nodesDirectoryName, id)
}

// GetNodeFile returns the path of the node.json of node id.
func GetNodeFile(clusterDirectory, id string) string {
	return filepath.Join(GetBundleDirectory(clusterDirectory, id), NodeFileName)
}
