package config

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// incompleteFileName exists until a new cluster has all its bundles.
const incompleteFileName = "init.incomplete"

// BundleSummary describes one bundle of a cluster directory.
type BundleSummary struct {
	ID            string    `json:"id"`
	Role          pki.Role  `json:"role"`
	ListenAddress string    `json:"listen_address"`
	Directory     string    `json:"directory"`
	ExpiresAt     time.Time `json:"expires_at"`
	// Issuer is the name of the authority that signed the certificate.
	Issuer string `json:"issuer"`
	// IsIssued is true if the call that returned the summary wrote the certificate.
	IsIssued bool `json:"issued"`
}

// SyncBundles makes directory hold a cluster.json and a bundle for each node of topology.
// It creates the cluster if directory has none. An existing bundle keeps its keys and settings
// and gets the topology's list of managers and addresses. A metricsPort other than zero sets the port of
// the metrics address of each relay and gateway.
func SyncBundles(directory string, topology api.Topology, metricsPort uint16) ([]BundleSummary, error) {
	nodes, err := listNodes(&topology)
	if err != nil {
		return nil, err
	}
	wildcards, err := findWildcardAddresses(nodes, topology.Links)
	if err != nil {
		return nil, err
	}
	writer, err := openAuthority(directory, topology)
	if err != nil {
		return nil, err
	}
	addresses, err := readAddresses(directory) // A node that has left the topology keeps its entry, as it keeps its bundle.
	if err != nil {
		return nil, err
	}
	summaries := make([]BundleSummary, len(nodes))
	metricsPorts := assignMetricsPorts(nodes, metricsPort, readMetricsPorts(directory, nodes, metricsPort))
	for index, node := range nodes {
		if summaries[index], err = writer.syncBundle(node, addresses, wildcards[node.ID], metricsPorts[node.ID]); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(replaceJSON(filepath.Join(directory, addressesFileName), addresses), os.RemoveAll(filepath.Join(directory, incompleteFileName))); err != nil {
		return nil, err
	}
	return summaries, WriteCluster(filepath.Join(directory, ClusterFileName), buildRelativeClusterConfig(topology.Managers))
}

// openAuthority returns a writer for the cluster in directory. It creates the cluster, or continues a creation that has failed.
func openAuthority(directory string, topology api.Topology) (*bundleWriter, error) {
	getPath := func(name string) string { return filepath.Join(directory, name) }
	writer, err := loadAuthority(directory)
	switch isIncomplete := !isMissing(getPath(incompleteFileName)); {
	case isIncomplete && isMissing(getPath(nodesDirectoryName)): // No bundle depends on the authority yet.
		err = errors.Join(os.RemoveAll(getPath(CAFileName)), os.RemoveAll(getPath(CAKeyFileName)), os.RemoveAll(getPath(TokenFileName)))
	case isIncomplete && err == nil:
		adminToken, readErr := ReadToken(getPath(TokenFileName))
		writer.bootstrap, err = encodeBootstrap(topology, adminToken)
		return writer, errors.Join(readErr, err)
	case isMissing(getPath(CAFileName)) && isMissing(getPath(CAKeyFileName)) && isMissing(getPath(TokenFileName)):
		err = createFiles(directory, []fileContent{{incompleteFileName, nil, publicFileMode}})
	default:
		return writer, err
	}
	if err != nil {
		return nil, err
	}
	return createAuthority(directory, topology)
}

// readMetricsPorts returns the metrics ports of the existing bundles, which running nodes may use. It returns nil if they derive from another firstPort.
func readMetricsPorts(directory string, nodes []Node, firstPort uint16) map[string]uint16 {
	ports, defaultPorts, hasSameFirstPort := map[string]uint16{}, assignMetricsPorts(nodes, firstPort, nil), false
	for id, defaultPort := range defaultPorts {
		var stored Node
		_ = readVersionedJSON(GetNodeFile(directory, id), &stored) // syncBundle creates a missing file, and reports any other error.
		_, text, _ := net.SplitHostPort(stored.MetricsAddress)
		if port, err := strconv.ParseUint(text, 10, 16); err == nil && uint16(port) >= firstPort {
			ports[id] = uint16(port)
			hasSameFirstPort = hasSameFirstPort || ports[id] == firstPort || ports[id] == defaultPort
		}
	}
	if !hasSameFirstPort {
		return nil
	}
	return ports
}

// assignMetricsPorts gives each relay and gateway its port in storedPorts if that is free
// on its host, and otherwise the lowest free port from firstPort, or none if firstPort is zero.
func assignMetricsPorts(nodes []Node, firstPort uint16, storedPorts map[string]uint16) map[string]uint16 {
	ports, isUsed := map[string]uint16{}, map[string]bool{}
	for _, node := range nodes {
		isUsed[node.ListenAddress], isUsed[node.RaftListenAddress] = true, true
	}
	assignIfFree := func(node Node, port uint16) {
		host, _, _ := net.SplitHostPort(node.ListenAddress) // listNodes has validated it.
		if address := net.JoinHostPort(host, strconv.Itoa(int(port))); port != 0 && !isUsed[address] {
			ports[node.ID], isUsed[address] = port, true
		}
	}
	for _, node := range nodes {
		assignIfFree(node, storedPorts[node.ID])
	}
	for _, node := range nodes {
		for port := firstPort; port != 0 && node.Role != pki.RoleManager && ports[node.ID] == 0; port++ {
			assignIfFree(node, port)
		}
	}
	return ports
}

// syncBundle replaces a listen_address that no operator has edited by wildcardAddress, unless that is empty. It updates the node's entry in addresses.
func (w *bundleWriter) syncBundle(node Node, addresses map[string]nodeAddresses, wildcardAddress string, metricsPort uint16) (BundleSummary, error) {
	isNew := isMissing(GetBundleDirectory(w.directory, node.ID))
	if isNew {
		if err := w.writeBundle(node); err != nil {
			return BundleSummary{}, err
		}
	}
	var stored Node
	nodeFile := GetNodeFile(w.directory, node.ID)
	if err := readVersionedJSON(nodeFile, &stored); err != nil {
		return BundleSummary{}, err
	}
	stored.Managers = node.Managers
	previous := addresses[node.ID]
	isMetricsHostEdited := previous.hasEditedMetricsHost(stored)
	previous.updateAddresses(&stored, node)
	hostAddress := stored.ListenAddress
	if wildcardAddress != "" && (stored.ListenAddress == node.ListenAddress || stored.ListenAddress == wildcardAddress) {
		stored.ListenAddress, hostAddress = wildcardAddress, node.ListenAddress // The metrics stay off the circuits.
	}
	if isMetricsHostEdited {
		hostAddress = stored.MetricsAddress
	}
	if host, _, err := net.SplitHostPort(hostAddress); err == nil && metricsPort != 0 && stored.Role != pki.RoleManager {
		stored.MetricsAddress = net.JoinHostPort(host, strconv.Itoa(int(metricsPort)))
	}
	if host, _, _ := net.SplitHostPort(stored.MetricsAddress); !isMetricsHostEdited { // It is empty without a metrics address.
		previous.MetricsHost = &host
	}
	addresses[node.ID] = nodeAddresses{node.ListenAddress, node.RaftListenAddress, previous.MetricsHost}
	if err := replaceJSON(nodeFile, stored); err != nil {
		return BundleSummary{}, err
	}
	if err := updateFounders(filepath.Join(GetBundleDirectory(w.directory, node.ID), BootstrapFileName), node.Managers); err != nil {
		return BundleSummary{}, err
	}
	return summarizeBundle(w.directory, node.ID, isNew)
}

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

// loadAuthority returns a writer for the existing cluster in directory.
func loadAuthority(directory string) (*bundleWriter, error) {
	certificate, certificateErr := os.ReadFile(filepath.Join(directory, CAFileName))
	key, keyErr := os.ReadFile(filepath.Join(directory, CAKeyFileName))
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return nil, fmt.Errorf("read certificate authority: %w", err)
	}
	authority, err := pki.ParseAuthority(pki.KeyPair{Certificate: certificate, PrivateKey: key})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", directory, err)
	}
	return &bundleWriter{directory: directory, authority: authority, caCertificate: certificate}, nil
}

func summarizeBundle(directory, id string, isIssued bool) (BundleSummary, error) {
	node, err := LoadNode(GetNodeFile(directory, id))
	if err != nil {
		return BundleSummary{}, err
	}
	bundleDirectory := GetBundleDirectory(directory, id)
	certificate, err := pki.LoadCertificate(filepath.Join(bundleDirectory, CertificateFileName))
	if err != nil {
		return BundleSummary{}, err
	}
	return BundleSummary{
		ID: id, Role: node.Role, ListenAddress: node.ListenAddress,
		Directory: bundleDirectory, ExpiresAt: certificate.NotAfter, Issuer: certificate.Issuer.CommonName, IsIssued: isIssued,
	}, nil
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
