package pki

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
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

// LoadCertificate reads the first PEM block of a file. It does not verify the certificate.
func LoadCertificate(path string) (*x509.Certificate, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read certificate: %w", err)
	}
	certificate, err := parseCertificate(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return certificate, nil
}

func parseCertificate(data []byte) (*x509.Certificate, error) {
	block, _ := pem.Decode(data)
	if block == nil || block.Type != certificateBlockType {
		return nil, fmt.Errorf("no PEM block of type %s", certificateBlockType)
	}
	return x509.ParseCertificate(block.Bytes)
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
