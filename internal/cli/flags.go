package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/palomar-broadcast/treecast/api"
	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

const clusterConfigVariable = "TREECAST_CONFIG"

// addJSONFlag adds --json to cmd.
func addJSONFlag(cmd *cobra.Command, isJSON *bool) {
	cmd.Flags().BoolVar(isJSON, "json", false, "write JSON to standard output")
}

// requireFlags marks flags of cmd as required. It panics if one is not defined.
func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		if err := cmd.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

// clusterFlags selects the cluster whose API a command calls.
type clusterFlags struct {
	directory  string
	configFile string
}

func (f *clusterFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.directory, "dir", "", "`directory` that holds cluster.json, as 'up' or 'init' writes it")
	cmd.Flags().StringVar(&f.configFile, "config", "", "cluster.json `file` (default $"+clusterConfigVariable+")")
	cmd.MarkFlagsMutuallyExclusive("dir", "config")
}

// loadConfig reads the cluster.json that the flags or the environment name.
func (f *clusterFlags) loadConfig() (api.ClusterConfig, error) {
	path := cmp.Or(f.configFile, os.Getenv(clusterConfigVariable))
	if f.directory != "" {
		path = filepath.Join(f.directory, config.ClusterFileName)
	}
	if path == "" {
		return api.ClusterConfig{}, newUsageError("no cluster is selected: set --dir, --config or %s", clusterConfigVariable)
	}
	cluster, err := config.LoadCluster(path)
	if errors.Is(err, fs.ErrNotExist) && f.directory != "" {
		err = fmt.Errorf("%w ('treecast up' keeps this file only while the cluster runs)", err)
	}
	return cluster, wrapUsageError(err)
}

// nodeFlags holds the flags of the commands that run as one node.
type nodeFlags struct {
	configFile    string
	dataDirectory string
	logLevel      slog.Level
}

func (f *nodeFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.configFile, "config", "", "node.json `file` of the node's bundle")
	cmd.Flags().StringVar(&f.dataDirectory, "data-dir", "", "`directory` for the node's state (default data_directory of node.json)")
	cmd.Flags().TextVar(&f.logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	requireFlags(cmd, "config")
}

// loadNode reads the configuration and the credentials of a node that must have role.
func (f *nodeFlags) loadNode(role pki.Role) (*config.Node, *pki.Credentials, error) {
	node, err := config.LoadNode(f.configFile)
	if err != nil {
		return nil, nil, wrapUsageError(err)
	}
	if node.Role != role {
		return nil, nil, newUsageError("%s: role is %q, this command needs %q", f.configFile, node.Role, role)
	}
	node.DataDirectory = cmp.Or(f.dataDirectory, node.DataDirectory)
	credentials, err := node.LoadCredentials()
	return node, credentials, wrapUsageError(err)
}

// newLogger returns a logger that writes to the standard error of cmd.
func (f *nodeFlags) newLogger(cmd *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: f.logLevel}))
}
