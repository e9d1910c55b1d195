package state

import (
	"cmp"
	"slices"
)

const (
	// An addressIndex has 2^addressLevelBits pages with as many buckets each, so a change copies little of it.
	addressLevelBits = 6
	addressLevelSize = 1 << addressLevelBits
)

// addressIndex finds the streams that have an address with some hash. It is immutable, and nil is the empty index.
type addressIndex [addressLevelSize]*addressPage

// addressPage holds buckets, each in order of hash.
type addressPage [addressLevelSize][]addressUse

type addressUse struct {
	hash   uint64
	stream *streamKey
}

type streamKey struct {
	id     string
	number uint32
}

func compareUses(a, b addressUse) int { return cmp.Compare(a.hash, b.hash) }

func locateBucket(hash uint64) (page, bucket uint64) {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	mixed := (hash * fibonacciMultiplier) >> (64 - 2*addressLevelBits)
	return mixed / addressLevelSize, mixed % addressLevelSize
}

func buildAddressIndex(streams []*Stream) *addressIndex {
	index := new(addressIndex)
	for page := range index {
		index[page] = new(addressPage)
	}
	for _, stream := range streams {
		key := &streamKey{stream.ID, stream.Number}
		for _, hash := range stream.addresses.indexed {
			page, bucket := locateBucket(hash)
			index[page][bucket] = append(index[page][bucket], addressUse{hash, key})
		}
	}
	for _, page := range index {
		for _, uses := range page {
			slices.SortFunc(uses, compareUses)
		}
	}
	return index
}

// replaceHashes returns an index in which stream has the hashes added in place of removed.
func (x *addressIndex) replaceHashes(stream *Stream, removed, added []uint64) *addressIndex {
	if slices.Equal(removed, added) {
		return x
	}
	if x == nil {
		x = buildAddressIndex(nil)
	}
	next, key := new(*x), &streamKey{stream.ID, stream.Number}
	editBucket := func(hash uint64) *[]addressUse {
		page, bucket := locateBucket(hash)
		if next[page] == x[page] {
			next[page] = new(*x[page])
		}
		uses := &next[page][bucket]
		*uses = append(make([]addressUse, 0, len(*uses)+1), *uses...)
		return uses
	}
	for _, hash := range removed {
		uses := editBucket(hash)
		*uses = slices.DeleteFunc(*uses, func(use addressUse) bool { return use.stream.number == stream.Number })
	}
	for _, hash := range added {
		uses := editBucket(hash)
		offset, _ := slices.BinarySearchFunc(*uses, addressUse{hash: hash}, compareUses)
		*uses = slices.Insert(*uses, offset, addressUse{hash, key})
	}
	return next
}

// listUsers returns the streams that have one of hashes. It may repeat one.
func (x *addressIndex) listUsers(hashes []uint64) (keys []*streamKey) {
	if x == nil {
		return nil
	}
	for _, hash := range hashes {
		page, bucket := locateBucket(hash)
		uses := x[page][bucket]
		offset, _ := slices.BinarySearchFunc(uses, addressUse{hash: hash}, compareUses)
		for ; offset < len(uses) && uses[offset].hash == hash; offset++ {
			keys = append(keys, uses[offset].stream)
		}
	}
	return keys
}

// listSharingUsers returns the streams that have the hash of an address together with another stream. It may repeat one.
func (x *addressIndex) listSharingUsers() (keys []*streamKey) {
	if x == nil {
		return nil
	}
	for _, page := range x {
		for _, uses := range page {
			for offset := 1; offset < len(uses); offset++ {
				if uses[offset-1].hash == uses[offset].hash && uses[offset].hash&inputPortBit == 0 {
					keys = append(keys, uses[offset-1].stream, uses[offset].stream)
				}
			}
		}
	}
	return keys
}

// findStreams returns those of the streams with keys that s has, once each and in order of id.
func (s *State) findStreams(keys []*streamKey) (streams []*Stream) {
	var offsets []int
	isSearched := map[*streamKey]bool{}
	for _, key := range keys {
		if isSearched[key] {
			continue
		}
		isSearched[key] = true
		if offset, found := s.searchStream(key.id, key.number); found {
			offsets = append(offsets, offset)
		}
	}
	slices.Sort(offsets)
	for _, offset := range offsets {
		streams = append(streams, s.streams[offset])
	}
	return streams
}
