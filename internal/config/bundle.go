package config

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/durable"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

const stagingDirectoryName = "bundle.incomplete"

// WriteBundles creates a cluster in directory: a certificate authority, the first admin
// token, and a bundle for each node of topology, which must have managers and addresses.
// It returns the content for cluster.json, with absolute paths, and does not write that file.
// If directory already holds an authority, the error wraps fs.ErrExist.
func WriteBundles(directory string, topology api.Topology) (api.ClusterConfig, error) {
	nodes, err := listNodes(&topology)
	if err != nil {
		return api.ClusterConfig{}, err
	}
	writer, err := createAuthority(directory, topology)
	if err != nil {
		return api.ClusterConfig{}, err
	}
	for _, node := range nodes {
		if err := writer.writeBundle(node); err != nil {
			return api.ClusterConfig{}, err
		}
	}
	return BuildClusterConfig(directory, topology.Managers)
}

// BuildClusterConfig returns the client configuration of the cluster in directory.
func BuildClusterConfig(directory string, managers []api.TopologyManager) (api.ClusterConfig, error) {
	cluster := buildRelativeClusterConfig(managers)
	err := resolvePaths(filepath.Join(directory, ClusterFileName), &cluster.CAFile, &cluster.TokenFile)
	return cluster, err
}

// buildRelativeClusterConfig returns a client configuration whose paths are relative to
// the cluster directory, so that it can be copied with the two files that it names.
func buildRelativeClusterConfig(managers []api.TopologyManager) api.ClusterConfig {
	cluster := api.ClusterConfig{API: map[string]string{}, CAFile: CAFileName, TokenFile: TokenFileName}
	for _, manager := range managers {
		cluster.API[manager.ID] = "https://" + manager.Address
	}
	return cluster
}

// bundleWriter issues the bundles of one cluster.
type bundleWriter struct {
	directory     string
	authority     *pki.Authority
	caCertificate []byte
	// bootstrap is the content of bootstrap.json. It is nil for nodes that join an existing cluster.
	bootstrap []byte
}

// createAuthority writes the authority and the admin token of a new cluster.
func createAuthority(directory string, topology api.Topology) (*bundleWriter, error) {
	pair, err := pki.GenerateAuthority(time.Now())
	if err != nil {
		return nil, err
	}
	writer := &bundleWriter{directory: directory, caCertificate: pair.Certificate}
	if writer.authority, err = pki.ParseAuthority(pair); err != nil {
		return nil, err
	}
	adminToken := rand.Text()
	if writer.bootstrap, err = encodeBootstrap(topology, adminToken); err != nil {
		return nil, fmt.Errorf("encode %s: %w", BootstrapFileName, err)
	}
	return writer, createFiles(directory, []fileContent{
		{CAFileName, pair.Certificate, publicFileMode},
		{CAKeyFileName, pair.PrivateKey, secretFileMode},
		{TokenFileName, []byte(adminToken), secretFileMode},
	})
}

func (w *bundleWriter) writeBundle(node Node) error {
	var files []fileContent
	// Only a manager is certified for its host, so that a relay on the same host cannot impersonate the API.
	var hosts []string
	if node.Role == pki.RoleManager {
		host, _, err := splitAddress("address", node.ListenAddress)
		if err != nil {
			return err
		}
		hosts = append(hosts, host)
		if host == "127.0.0.1" {
			hosts = append(hosts, "localhost")
		}
		if w.bootstrap != nil {
			node.BootstrapFile = BootstrapFileName
			files = append(files, fileContent{BootstrapFileName, w.bootstrap, secretFileMode})
		}
	}
	pair, err := w.authority.IssueKeyPair(pki.Identity{ID: node.ID, Role: node.Role}, hosts, time.Now(), pki.DefaultValidity)
	if err != nil {
		return err
	}
	nodeJSON, err := encodeJSON(node)
	if err != nil {
		return fmt.Errorf("encode %s of %s: %w", NodeFileName, node.ID, err)
	}
	return w.createBundleFiles(node.ID, append(files,
		fileContent{CAFileName, w.caCertificate, publicFileMode},
		fileContent{KeyFileName, pair.PrivateKey, secretFileMode},
		fileContent{CertificateFileName, pair.Certificate, publicFileMode},
		fileContent{NodeFileName, nodeJSON, publicFileMode},
	))
}

// createBundleFiles creates the bundle of the node id whole or not at all.
func (w *bundleWriter) createBundleFiles(id string, contents []fileContent) error {
	staging, bundle := filepath.Join(w.directory, stagingDirectoryName), GetBundleDirectory(w.directory, id)
	defer os.RemoveAll(staging)
	if err := cmp.Or(os.RemoveAll(staging), os.MkdirAll(filepath.Dir(bundle), directoryMode), createFiles(staging, contents)); err != nil {
		return err
	}
	return durable.Rename(staging, bundle)
}

type fileContent struct {
	name string
	data []byte
	mode fs.FileMode
}

// createFiles creates directory and new files in it. It never overwrites a file.
func createFiles(directory string, contents []fileContent) error {
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	for _, content := range contents {
		file, err := os.OpenFile(filepath.Join(directory, content.name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, content.mode)
		if err != nil {
			return err
		}
		_, err = file.Write(content.data)
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return errors.Join(durable.SyncDirectory(directory), durable.SyncDirectory(filepath.Dir(directory)))
}
