package pki

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"slices"
)

const (
	certificateBlockType = "CERTIFICATE"
	privateKeyBlockType  = "PRIVATE KEY"
)

// KeyPair is a certificate and its private keys in PEM.
type KeyPair struct {
	Certificate []byte
	// PrivateKey holds the signing key and, for a node, the link key after it.
	PrivateKey []byte
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: der})
}

// LoadCertificates reads the PEM certificates in a file, which must hold at least one. It does not verify them.
func LoadCertificates(path string) ([]*x509.Certificate, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read certificate: %w", err)
	}
	certificates, err := ParseCertificates(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return certificates, nil
}

// LoadCertificate returns the first result of LoadCertificates.
func LoadCertificate(path string) (*x509.Certificate, error) {
	certificates, err := LoadCertificates(path)
	if err != nil {
		return nil, err
	}
	return certificates[0], nil
}

// LoadRoots returns the result of LoadCertificates as a pool.
func LoadRoots(caFile string) (*x509.CertPool, error) {
	authorities, err := LoadCertificates(caFile)
	return newPool(authorities), err
}

// ParseCertificates decodes the PEM certificates in data, which must hold at least one.
func ParseCertificates(data []byte) ([]*x509.Certificate, error) {
	var der []byte
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == certificateBlockType {
			der = append(der, block.Bytes...)
		}
	}
	if len(der) == 0 {
		return nil, fmt.Errorf("no PEM block of type %s", certificateBlockType)
	}
	return x509.ParseCertificates(der)
}

// ListNames returns the sorted common names of certificates.
func ListNames(certificates []*x509.Certificate) []string {
	names := make([]string, len(certificates))
	for index, certificate := range certificates {
		names[index] = certificate.Subject.CommonName
	}
	slices.Sort(names)
	return names
}

func newPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

func encodePrivateKeys(keys ...any) ([]byte, error) {
	var data []byte
	for _, key := range keys {
		der, err := x509.MarshalPKCS8PrivateKey(key)
		if err != nil {
			return nil, fmt.Errorf("encode private key: %w", err)
		}
		data = append(data, pem.EncodeToMemory(&pem.Block{Type: privateKeyBlockType, Bytes: der})...)
	}
	return data, nil
}

// findPrivateKey returns the first PKCS #8 key of type Key among the PEM blocks of data.
func findPrivateKey[Key any](data []byte) (Key, error) {
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(Key); ok && err == nil {
			return key, nil
		}
	}
	var missing Key
	return missing, fmt.Errorf("no PEM block holds a key of type %T", missing)
}
