package sealedtable

import (
	"crypto/subtle"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/palomar-broadcast/treecast/api/nodeapi"
)

// Credentials is what a node needs to open its table. *pki.Credentials implements it.
type Credentials interface {
	Identity
	// VerifyManager returns the X25519 key in certificate, or an error unless it is that of a trusted manager.
	VerifyManager(certificate []byte) (publicKey []byte, err error)
}

// Opener authenticates and decrypts the table of one owner. It caches the verdict on each
// manager, so a change of the credentials needs a new Opener. It is not safe for concurrent use.
type Opener struct {
	owner       string
	credentials Credentials
	// keys is keyed by the manager's certificate.
	keys map[string]*Key
}

// NewOpener returns an Opener for the node owner, which has credentials.
func NewOpener(owner string, credentials Credentials) *Opener {
	return &Opener{owner: owner, credentials: credentials, keys: map[string]*Key{}}
}

// VerifyTable returns an error unless trusted managers sealed the manifest and each record of table for the owner.
func (o *Opener) VerifyTable(table *Table) error {
	if err := o.VerifyManifest(table); err != nil {
		return err
	}
	for record := range table.iterateRecords() {
		if _, err := o.decryptRecord(record); err != nil {
			return err
		}
	}
	return nil
}

// VerifyManifest is VerifyTable without the records.
func (o *Opener) VerifyManifest(table *Table) error {
	key, expected, err := o.openDigest(table.certificate, table.sealedDigest, table.position)
	if err != nil {
		return err
	}
	var digest Digest
	for _, entry := range table.manifest {
		key.ToggleVersion(&digest, entry.version)
	}
	if subtle.ConstantTimeCompare(digest[:], expected) != 1 {
		return fmt.Errorf("the manifest at %+v does not match its digest", table.position)
	}
	return nil
}

// VerifySender returns an error unless a trusted manager sealed the digest of next, which follows previous
// on a watch. It takes constant time, and suffices because TLS authenticates the rest. previous may be nil.
func (o *Opener) VerifySender(previous *Table, next *nodeapi.SealedTable) error {
	_, _, err := o.openDigest(previous.selectCertificates(next)[0], next.SealedDigest, next.Position)
	return err
}

func (o *Opener) openDigest(certificate, sealedDigest []byte, position nodeapi.Position) (key *Key, digest []byte, err error) {
	if key, err = o.getKey(certificate); err != nil {
		return nil, nil, err
	}
	if digest, err = key.open(sealedDigest, key.encodePosition(position)); err != nil {
		return nil, nil, fmt.Errorf("digest at %+v: %w", position, err)
	}
	return key, digest, nil
}

// OpenRecord authenticates record and decodes it into value.
func (o *Opener) OpenRecord(record Record, value any) error {
	plaintext, err := o.decryptRecord(record)
	if err != nil {
		return err
	}
	if err := cbor.Unmarshal(plaintext, value); err != nil {
		return fmt.Errorf("decode record %d: %w", record.Version.Number, err)
	}
	return nil
}

func (o *Opener) decryptRecord(record Record) ([]byte, error) {
	key, err := o.getKey(record.certificate)
	if err != nil {
		return nil, err
	}
	plaintext, err := key.open(record.Ciphertext, appendVersion(key.encodePosition(record.SealedAt), record.Version))
	if err != nil {
		return nil, fmt.Errorf("record %d: %w", record.Version.Number, err)
	}
	return plaintext, nil
}

func (o *Opener) getKey(certificate []byte) (*Key, error) {
	if key := o.keys[string(certificate)]; key != nil {
		return key, nil
	}
	publicKey, err := o.credentials.VerifyManager(certificate)
	if err != nil {
		return nil, fmt.Errorf("certificate of the sealing manager: %w", err)
	}
	privateKey, _ := o.credentials.GetLinkIdentity()
	key, err := DeriveKey(privateKey, publicKey, o.owner)
	if err != nil {
		return nil, err
	}
	o.keys[string(certificate)] = key
	return key, nil
}
