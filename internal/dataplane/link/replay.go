package link

const (
	replayWordCount = 256
	// replayWindowSize is the deepest reordering, in datagrams, that a link tolerates.
	replayWindowSize = (replayWordCount - 1) * 64
)

// replayFilter accepts each counter once, with the sliding bitmap of RFC 6479.
// The zero value is ready for use.
type replayFilter struct {
	highest uint64
	words   [replayWordCount]uint64
}

// accept records counter and reports whether it is new and inside the window.
func (f *replayFilter) accept(counter uint64) bool {
	wordIndex := counter / 64
	if counter > f.highest {
		for offset := range min(wordIndex-f.highest/64, replayWordCount) {
			f.words[(wordIndex-offset)%replayWordCount] = 0
		}
		f.highest = counter
	} else if f.highest-counter > replayWindowSize {
		return false
	}
	word, bit := &f.words[wordIndex%replayWordCount], uint64(1)<<(counter%64)
	isNew := *word&bit == 0
	*word |= bit
	return isNew
}

// release makes accept take a recently accepted counter again.
func (f *replayFilter) release(counter uint64) {
	if f.highest-counter <= replayWindowSize {
		f.words[counter/64%replayWordCount] &^= 1 << (counter % 64)
	}
}
