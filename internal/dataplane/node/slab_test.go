package node

import "testing"

func TestSlabsAreDistinctAndSparesAreBounded(t *testing.T) {
	allocator := newSlabAllocator()
	slabs := make([][]byte, 2*slabsPerSpare*maxSpareCount)
	for index := range slabs {
		slabs[index] = allocator.AllocateSlab()
		slabs[index][0], slabs[index][slabSize-1] = byte(index), byte(index)
		if expected := min((index+slabsPerSpare-1)/slabsPerSpare, maxSpareCount); allocator.spareCount != expected {
			t.Fatalf("%d slabs have %d spares, expected %d", index+1, allocator.spareCount, expected)
		}
	}
	for index, slab := range slabs {
		if slab[0] != byte(index) || slab[slabSize-1] != byte(index) {
			t.Errorf("slab %d was overwritten", index)
		}
		allocator.ReleaseSlab(slab)
		if allocator.releases.Wait(); slab[0] != 0 {
			t.Errorf("slab %d kept its pages after its release", index)
		}
	}
	if err := allocator.close(); err != nil {
		t.Error(err)
	}
}
