package config

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/palomar-broadcast/treecast/internal/durable"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// RenewCertificates replaces node.crt in the bundle of each of ids, or in every bundle if
// ids is empty. The keys do not change, and the bundles need not hold them.
func RenewCertificates(directory string, ids []string, validity time.Duration) ([]BundleSummary, error) {
	writer, err := loadAuthority(directory)
	if err != nil {
		return nil, err
	}
	return updateBundles(directory, ids, true, func(bundleDirectory string) error { return writer.renewCertificate(bundleDirectory, validity) })
}

// updateBundles calls update for the bundle of each of ids, or for every bundle if ids is empty.
// issuesCertificate tells whether update writes a new certificate.
func updateBundles(directory string, ids []string, issuesCertificate bool, update func(bundleDirectory string) error) (_ []BundleSummary, err error) {
	if len(ids) == 0 {
		if ids, err = listBundleIDs(directory); err != nil {
			return nil, err
		}
	}
	summaries := make([]BundleSummary, len(ids))
	for index, id := range ids {
		if err := update(GetBundleDirectory(directory, id)); err != nil {
			return nil, fmt.Errorf("node %s: %w", id, err)
		}
		if summaries[index], err = summarizeBundle(directory, id, issuesCertificate); err != nil {
			return nil, err
		}
	}
	return summaries, nil
}

func (w *bundleWriter) renewCertificate(bundleDirectory string, validity time.Duration) error {
	path := filepath.Join(bundleDirectory, CertificateFileName)
	certificate, err := pki.LoadCertificate(path)
	if err != nil {
		return err
	}
	renewed, err := w.authority.RenewCertificate(certificate, time.Now(), validity)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, renewed, publicFileMode)
}

func listBundleIDs(directory string) ([]string, error) {
	entries, err := os.ReadDir(filepath.Join(directory, nodesDirectoryName))
	var ids []string
	for _, entry := range entries {
		if entry.IsDir() {
			ids = append(ids, entry.Name())
		}
	}
	return ids, err
}
