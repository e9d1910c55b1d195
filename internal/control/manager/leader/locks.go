package leader

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// keyedLocks holds one first-in, first-out lock for each key in use. The zero value is ready to use.
type keyedLocks struct {
	mutex sync.Mutex
	locks map[string]*countedLock
}

type countedLock struct {
	*semaphore.Weighted
	referenceCount int
}

// acquire blocks until it holds the lock of key, or ctx ends.
func (k *keyedLocks) acquire(ctx context.Context, key string) (release func(), err error) {
	lock := k.addReferences(key, 1)
	if err := lock.Acquire(ctx, 1); err != nil {
		k.addReferences(key, -1)
		return nil, err
	}
	return func() {
		lock.Release(1)
		k.addReferences(key, -1)
	}, nil
}

func (k *keyedLocks) addReferences(key string, count int) *countedLock {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.locks == nil {
		k.locks = map[string]*countedLock{}
	}
	lock := k.locks[key]
	if lock == nil {
		lock = &countedLock{Weighted: semaphore.NewWeighted(1)}
		k.locks[key] = lock
	}
	if lock.referenceCount += count; lock.referenceCount == 0 {
		delete(k.locks, key)
	}
	return lock
}
