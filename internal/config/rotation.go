package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/palomar-broadcast/treecast/internal/durable"
	"github.com/palomar-broadcast/treecast/internal/pki"
)

// The authority of a cluster directory is replaced in three steps: AddAuthority, SwitchAuthority and
// RetireAuthority. Nodes that are at most one step apart accept each other, so every node must
// load its bundle between two steps. A step that was interrupted completes when it is repeated.

// ReadinessCheck returns an error unless the running nodes are ready for a step toward the authority with the given name.
type ReadinessCheck func(authorityName string) error

// AddAuthority generates the next authority, and makes every ca.crt trust it beside the current one.
func AddAuthority(directory string) ([]BundleSummary, error) {
	writer, err := loadAuthority(directory)
	if err != nil {
		return nil, err
	}
	nextFile := filepath.Join(directory, NextCAFileName)
	if isMissing(nextFile) {
		if writer.trustsOtherAuthority() {
			return nil, errors.New("the previous authority is still trusted; run 'treecast ca retire' first")
		}
		pair, err := pki.GenerateAuthority(time.Now())
		if err != nil {
			return nil, err
		}
		if err := durable.WriteFile(nextFile, slices.Concat(pair.PrivateKey, pair.Certificate), secretFileMode); err != nil {
			return nil, err
		}
	}
	next, err := loadNextAuthority(nextFile)
	if err != nil {
		return nil, err
	}
	return replaceCAFiles(directory, slices.Concat(writer.authority.EncodeCertificate(), next.EncodeCertificate()))
}

// SwitchAuthority replaces ca.key by that of the next authority, which then gives every bundle new keys
// and a certificate. The keys change because whoever could read ca.key could also read the bundles.
func SwitchAuthority(directory string, checkTrusted ReadinessCheck) ([]BundleSummary, error) {
	writer, err := loadAuthority(directory)
	if err != nil {
		return nil, err
	}
	if !writer.trustsOtherAuthority() {
		return nil, errors.New("there is no next authority; run 'treecast ca add' first")
	}
	if nextFile := filepath.Join(directory, NextCAFileName); !isMissing(nextFile) {
		if writer.authority, err = loadNextAuthority(nextFile); err != nil {
			return nil, err
		}
		if err := checkTrusted(writer.authority.Name()); err != nil {
			return nil, err
		}
		if err := durable.Rename(nextFile, filepath.Join(directory, CAKeyFileName)); err != nil {
			return nil, err
		}
	}
	return updateBundles(directory, nil, true, writer.replaceKeys)
}

// RetireAuthority makes every ca.crt trust only the authority of ca.key.
func RetireAuthority(directory string, checkIssuer ReadinessCheck) ([]BundleSummary, error) {
	writer, err := loadAuthority(directory)
	if err != nil {
		return nil, err
	}
	summaries, err := updateBundles(directory, nil, false, func(string) error { return nil })
	if err != nil {
		return nil, err
	}
	hasOtherIssuer := func(summary BundleSummary) bool { return summary.Issuer != writer.authority.Name() }
	if !isMissing(filepath.Join(directory, NextCAFileName)) || slices.ContainsFunc(summaries, hasOtherIssuer) {
		return nil, errors.New("the bundles still have certificates of the previous authority; run 'treecast ca switch' first")
	}
	if err := checkIssuer(writer.authority.Name()); err != nil {
		return nil, err
	}
	return replaceCAFiles(directory, writer.authority.EncodeCertificate())
}

func loadNextAuthority(path string) (*pki.Authority, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	authority, err := pki.ParseAuthority(pki.KeyPair{Certificate: data, PrivateKey: data})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return authority, nil
}

func (w *bundleWriter) trustsOtherAuthority() bool {
	authorities, _ := pki.ParseCertificates(w.caCertificate) // loadAuthority has parsed it.
	return len(authorities) > 1
}

// replaceKeys writes the certificate last, because it marks the bundle as complete.
func (w *bundleWriter) replaceKeys(bundleDirectory string) error {
	certificateFile := filepath.Join(bundleDirectory, CertificateFileName)
	certificate, err := pki.LoadCertificate(certificateFile)
	if err != nil || certificate.Issuer.CommonName == w.authority.Name() {
		return err
	}
	pair, err := w.authority.ReplaceKeys(certificate, time.Now(), pki.DefaultValidity)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(bundleDirectory, KeyFileName), pair.PrivateKey, secretFileMode); err != nil {
		return err
	}
	return durable.WriteFile(certificateFile, pair.Certificate, publicFileMode)
}

func replaceCAFiles(directory string, certificates []byte) ([]BundleSummary, error) {
	writeCAFile := func(parentDirectory string) error {
		return durable.WriteFile(filepath.Join(parentDirectory, CAFileName), certificates, publicFileMode)
	}
	summaries, err := updateBundles(directory, nil, false, writeCAFile)
	if err != nil {
		return nil, err
	}
	return summaries, writeCAFile(directory)
}
