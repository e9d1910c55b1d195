// Package boltfile opens bbolt files that may be corrupt.
//
// bbolt has no checksums for its pages, and follows a cycle of page pointers until the memory is
// exhausted, also in Tx.Check. Open therefore reads the pointers itself first.
package boltfile

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"go.etcd.io/bbolt"
)

// The layout of version 2 of bbolt's format.
const (
	headerSize, pointerSize            = 16, 8
	metaFreelistOffset                 = 32
	branchFlag, leafFlag, freelistFlag = 0x01, 0x02, 0x10
)

// Open opens or creates the file at path, which must not have nested buckets. Like bbolt, it may panic on a corrupt page.
func Open(path string, mode os.FileMode, lockTimeout time.Duration) (*bbolt.DB, error) {
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		if err := verifyFile(path, info.Size(), lockTimeout); err != nil {
			return nil, err
		}
	}
	return bbolt.Open(path, mode, &bbolt.Options{Timeout: lockTimeout, FreelistType: bbolt.FreelistMapType})
}

func verifyFile(path string, size int64, lockTimeout time.Duration) error {
	database, err := bbolt.Open(path, 0, &bbolt.Options{Timeout: lockTimeout, ReadOnly: true})
	if err != nil {
		return err
	}
	defer database.Close()
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	err = database.View(func(transaction *bbolt.Tx) error {
		pageSize := int64(database.Info().PageSize)
		v := verifier{file: file, pageSize: pageSize, isReferenced: make([]bool, min(size, transaction.Size())/pageSize)}
		if err := v.verifyFreelist(int64(transaction.ID() % 2)); err != nil {
			return err
		}
		if err := v.verifyTree(uint64(transaction.Cursor().Bucket().Root())); err != nil {
			return err
		}
		return transaction.ForEach(func(_ []byte, bucket *bbolt.Bucket) error {
			if bucket.Root() == 0 { // The bucket is inline.
				return nil
			}
			return v.verifyTree(uint64(bucket.Root()))
		})
	})
	if err != nil {
		return fmt.Errorf("%s is corrupt: %w", path, err)
	}
	return nil
}

// verifier requires that no page has two references. Every page is in a tree or free, so that detects any one wrong pointer.
type verifier struct {
	file         *os.File
	pageSize     int64
	isReferenced []bool
}

type pageHeader struct {
	ID            uint64
	Flags, Count  uint16
	OverflowCount uint32
}

func (v verifier) readValue(offset int64, value any) error {
	return binary.Read(io.NewSectionReader(v.file, offset, math.MaxInt64-offset), binary.NativeEndian, value)
}

func (v verifier) addReferences(pageIDs ...uint64) error {
	for _, id := range pageIDs {
		if id < 2 || id >= uint64(len(v.isReferenced)) || v.isReferenced[id] {
			return fmt.Errorf("page %d has two references, or is not one of the data pages 2 to %d", id, len(v.isReferenced)-1)
		}
		v.isReferenced[id] = true
	}
	return nil
}

// visitPage adds a reference to a page, and returns its header and the offset that follows that.
func (v verifier) visitPage(id uint64, flags ...uint16) (header pageHeader, offset int64, err error) {
	if err = v.addReferences(id); err == nil {
		err = v.readValue(int64(id)*v.pageSize, &header)
	}
	if err == nil && (header.ID != id || !slices.Contains(flags, header.Flags) || int(header.OverflowCount) >= len(v.isReferenced)) {
		err = fmt.Errorf("page %d has the header %+v", id, header)
	}
	return header, int64(id)*v.pageSize + headerSize, err
}

func (v verifier) verifyFreelist(metaPageID int64) error {
	var id uint64
	if err := v.readValue(metaPageID*v.pageSize+headerSize+metaFreelistOffset, &id); err != nil || id == math.MaxUint64 {
		return err
	}
	header, offset, err := v.visitPage(id, freelistFlag)
	count := uint64(header.Count)
	if err == nil && count == math.MaxUint16 {
		err, offset = v.readValue(offset, &count), offset+pointerSize
	}
	freeIDs := make([]uint64, min(count, uint64(len(v.isReferenced))))
	return cmp.Or(err, v.readValue(offset, freeIDs), v.addReferences(freeIDs...))
}

func (v verifier) verifyTree(rootID uint64) error {
	_, err := v.verifySubtree(rootID)
	return err
}

// verifySubtree reads only the first leaf of each branch, so it takes little time for a large file. The trees are balanced.
func (v verifier) verifySubtree(id uint64) (isLeaf bool, err error) {
	header, offset, err := v.visitPage(id, branchFlag, leafFlag)
	if err != nil || header.Flags == leafFlag {
		return true, err
	}
	children := make([]struct{ Key, PageID uint64 }, header.Count)
	err = v.readValue(offset, children)
	for hasLeaves := false; err == nil && len(children) > 0; children = children[1:] {
		if hasLeaves {
			err = v.addReferences(children[0].PageID)
		} else {
			hasLeaves, err = v.verifySubtree(children[0].PageID)
		}
	}
	return false, err
}
