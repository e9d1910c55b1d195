package native

import (
	"hash/crc32"

	"github.com/palomar-broadcast/treecast/api"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// UpdateChecksum adds the next message of a transmission to checksum.
func UpdateChecksum(checksum *api.Checksum, message []byte) {
	checksum.SizeBytes += uint64(len(message))
	checksum.CRC32C = crc32.Update(checksum.CRC32C, castagnoliTable, message)
}
