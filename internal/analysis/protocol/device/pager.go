package device

import (
	"bytes"

	"reprise/internal/analysis/protocol"
)

// A pager stops a long output at a marker, reads one key, and erases the marker. The output is still one reply.

var getPagerPattern = compileLazily(`(?i)^ ?(?:-- ?more ?--|---\(more[ \d%]*\)---|<--- more --->|-+ more -+)`)

// skipPager returns the index of the first byte of a line after its control characters and after the erased marker of a pager.
func skipPager(line []byte) (index int, hasMarker bool) {
	index = skipControls(line)
	size := len(getPagerPattern().Find(line[index:]))
	for hasMarker = size > 0; size > 0; size = max(skipControls(line[index:]), len(line[index:])-len(bytes.TrimLeft(line[index:], " "))) {
		index += size
	}
	return index, hasMarker
}

// discardPagerKeys consumes the key that answered each marker of reply, so that it is no part of the next line.
func (d *shellDecoder) discardPagerKeys(reply []byte) {
	if !bytes.Contains(reply, []byte("--")) {
		return
	}
	sent := &d.conversation.Sent
	for line := range bytes.Lines(reply) {
		if _, hasMarker := skipPager(line[:min(len(line), maxPromptSize)]); !hasMarker {
			continue
		}
		keys, size := sent.GetBytes(), 1
		if d.followsReturn && len(keys) > 0 && (keys[0] == '\n' || keys[0] == 0) {
			size++
		}
		if size <= len(keys) {
			d.followsReturn = keys[size-1] == '\r'
			sent.Consume(size, &protocol.Message{})
		}
	}
}
