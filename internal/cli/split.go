package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"
)

const (
	tsPacketSize = 188
	tsSyncByte   = 0x47
	// detectionSize is how much of the start of the input tells whether it is MPEG-TS.
	detectionSize = 5 * tsPacketSize
	// partialMessageTimeout is how long input that is not MPEG-TS waits for the rest of its message.
	partialMessageTimeout = 100 * time.Millisecond
)

// splitIntoMessages cuts input at each multiple of messageSize, wherever its reads end.
//
// A decoder cannot use a datagram that ends inside an MPEG-TS packet, so such input waits
// until a message is complete. Other input may be interactive, and is also cut where it pauses.
func splitIntoMessages(input io.Reader, messageSize int, send func(...[]byte) error) error {
	reads, done := make(chan readResult), make(chan struct{})
	defer close(done)
	go readChunks(input, stdioBufferSize/messageSize*messageSize, reads, done)

	splitter := messageSplitter{messageSize: messageSize}
	var timeout <-chan time.Time
	for {
		var read readResult
		var hasTimedOut bool
		select {
		case read = <-reads:
			splitter.appendInput(read.data)
		case <-timeout:
			hasTimedOut = true
		}
		messages := splitter.takeMessages(hasTimedOut || read.err != nil)
		if err := send(messages...); err != nil || errors.Is(read.err, io.EOF) {
			return err
		}
		if read.err != nil {
			return fmt.Errorf("read standard input: %w", read.err)
		}
		if len(splitter.pending) == 0 || splitter.isTransportStream() {
			timeout = nil
		} else if timeout == nil || len(messages) > 0 {
			timeout = time.After(partialMessageTimeout)
		}
	}
}

type readResult struct {
	data []byte
	err  error
}

// readChunks sends the result of each read to results, until an error or until done is closed.
func readChunks(input io.Reader, chunkSize int, results chan<- readResult, done <-chan struct{}) {
	buffer := make([]byte, chunkSize)
	for {
		size, err := input.Read(buffer)
		select {
		case results <- readResult{bytes.Clone(buffer[:size]), err}:
		case <-done:
			return
		}
		if err != nil {
			return
		}
	}
}

// messageSplitter holds the input that is not yet part of a message.
type messageSplitter struct {
	messageSize int
	pending     []byte
	// offset is the position of pending in the input, modulo messageSize.
	offset int
	// prefix holds the first detectionSize bytes of the input.
	prefix []byte
}

func (s *messageSplitter) appendInput(data []byte) {
	s.prefix = append(s.prefix, data[:min(len(data), detectionSize-len(s.prefix))]...)
	s.pending = append(s.pending, data...)
}

// takeMessages returns the complete messages. No message crosses a multiple of
// messageSize, so a partial one does not shift those that follow.
func (s *messageSplitter) takeMessages(includePartial bool) (messages [][]byte) {
	for len(s.pending) >= s.messageSize-s.offset || includePartial && len(s.pending) > 0 {
		size := min(s.messageSize-s.offset, len(s.pending))
		messages, s.pending = append(messages, s.pending[:size]), s.pending[size:]
		s.offset = (s.offset + size) % s.messageSize
	}
	return messages
}

func (s *messageSplitter) isTransportStream() bool {
	for offset := 0; offset < len(s.prefix); offset += tsPacketSize {
		if s.prefix[offset] != tsSyncByte {
			return false
		}
	}
	return len(s.prefix) >= tsPacketSize
}
