package admission_test

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-broadcast/treecast/internal/config"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

var profileDirectory = flag.String("manager-profiles", "", "directory for the managers' CPU and allocation profiles of the first 8 s of creates")

// startProfiles profiles each manager if -manager-profiles is set. The function that it returns waits for the files.
func (c *processCluster) startProfiles() (wait func() error) {
	var downloads errgroup.Group
	if *profileDirectory == "" {
		return downloads.Wait
	}
	for _, id := range managerIDs {
		downloads.Go(func() error { return c.saveProfile(id, "profile") })
		downloads.Go(func() error { return c.saveProfile(id, "allocs") })
	}
	return downloads.Wait
}

func (c *processCluster) saveProfile(managerID, name string) error {
	roots, err := pki.LoadRoots(c.Config.CAFile)
	if err != nil {
		return err
	}
	token, err := config.ReadToken(c.Config.TokenFile)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(c.benchmark.Context(), http.MethodGet, c.Config.API[managerID]+"/debug/pprof/"+name+"?seconds=8", nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	transport := &http.Transport{TLSClientConfig: pki.NewReloadingTLSConfig(c.Config.CAFile, roots, pki.AnyManager), DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(*profileDirectory, managerID+"."+name), profile, 0o600)
}
