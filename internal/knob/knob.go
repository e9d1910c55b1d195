package knob

import (
	"os"
"path"
"hash/crc32"
	"sync/atomic"
	"syscall"
	"unsafe"
)

var M = func() *[1<<18]byte {
	f, err := os.OpenFile("/tmp/knobs", os.O_RDWR, 0)
	if err != nil {
		return new([1<<18]byte)
	}
	b, _ := syscall.Mmap(int(f.Fd()), 0, 1<<18, 3, syscall.MAP_SHARED)
	return (*[1<<18]byte)(b)
}()
var slot = (*atomic.Uint64)(unsafe.Pointer(&M[128])).Add(1)
var C = (*[32]uint64)(unsafe.Pointer(&M[256*slot]))
var K = (*[64]byte)(M[64*half():])
func half() uint64 { if len(os.Args)>3 { C[29]=uint64(crc32.ChecksumIEEE([]byte(path.Base(path.Dir(os.Args[3]))))&1) }; return C[29] }
