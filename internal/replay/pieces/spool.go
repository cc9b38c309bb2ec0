package pieces

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync"

	"reprise/internal/model/descriptor"
	"reprise/internal/replay"
)

// maxSpoolMemory is the size of the output that waits in memory. More goes to an unlinked temporary file, so that no
// piece ever pauses for its output.
const maxSpoolMemory = 64 << 20

// spool holds the output of pieces until it is shown. It is safe for concurrent use.
type spool struct {
	mutex      sync.Mutex
	memorySize int
	file       *os.File
	fileSize   int64
}

// spooledStream is the encoded output of one script. It is read only after the last addContent.
type spooledStream struct {
	spool *spool
	parts []spooledPart
}

type spooledPart struct {
	io.Reader
	memorySize int
}

func (s *spooledStream) addContent(content []byte) {
	s.spool.mutex.Lock()
	defer s.spool.mutex.Unlock()
	// Without a usable temporary file, the content stays in memory.
	if offset := s.spool.fileSize; s.spool.memorySize+len(content) > maxSpoolMemory &&
		s.spool.appendToFile(content) == nil {
		s.parts = append(s.parts, spooledPart{Reader: io.NewSectionReader(s.spool.file, offset, int64(len(content)))})
		return
	}
	s.parts = append(s.parts, spooledPart{bytes.NewReader(content), len(content)})
	s.spool.memorySize += len(content)
}

func (s *spool) appendToFile(content []byte) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "reprise-output-"); err != nil {
			return err
		}
		if err := os.Remove(s.file.Name()); err != nil {
			return err
		}
	}
	if _, err = s.file.WriteAt(content, s.fileSize); err == nil {
		s.fileSize += int64(len(content))
	}
	return err
}

func (s *spool) closeFile() error {
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}

func (s *spooledStream) Read(buffer []byte) (int, error) {
	for ; len(s.parts) > 0; s.dropFirstPart() {
		if size, err := s.parts[0].Read(buffer); size > 0 {
			return size, nil
		} else if !errors.Is(err, io.EOF) {
			return 0, err
		}
	}
	return 0, io.EOF
}

func (s *spooledStream) dropFirstPart() {
	s.spool.mutex.Lock()
	defer s.spool.mutex.Unlock()
	s.spool.memorySize -= s.parts[0].memorySize
	s.parts[0], s.parts = spooledPart{}, s.parts[1:]
}

func (s *spooledStream) discardContent() {
	for len(s.parts) > 0 {
		s.dropFirstPart()
	}
}

// appendChunk encodes the process, the access, the entered count, the time, the stream and the size as unsigned
// varints, and then the content.
func appendChunk(encoded []byte, output *replay.Output) []byte {
	for _, field := range [...]uint64{uint64(output.Process), output.Access, output.EnteredCount, uint64(output.Time),
		uint64(output.Stream), uint64(len(output.Content))} {
		encoded = binary.AppendUvarint(encoded, field)
	}
	return append(encoded, output.Content...)
}

// readChunk returns io.EOF only before the first byte. It does not set Script.
func readChunk(reader *bufio.Reader) (output replay.Output, err error) {
	if _, err := reader.Peek(1); err != nil {
		return output, err
	}
	var fields [6]uint64
	for index := 0; index < len(fields) && err == nil; index++ {
		fields[index], err = binary.ReadUvarint(reader)
	}
	process, stream, size := fields[0], fields[4], fields[5]
	isStream := stream == uint64(descriptor.Stdout) || stream == uint64(descriptor.Stderr)
	if err != nil || process > math.MaxInt32 || !isStream || size > math.MaxInt32 {
		return output, fmt.Errorf("the output of a piece has the invalid header %v", fields)
	}
	output = replay.Output{Process: int(process), Access: fields[1], EnteredCount: fields[2], Time: int64(fields[3]),
		Stream: descriptor.Stream(stream)}
	if size <= uint64(reader.Size()) {
		output.Content = make([]byte, size)
		_, err = io.ReadFull(reader, output.Content)
	} else { // it allocates only what has arrived
		output.Content, err = io.ReadAll(io.LimitReader(reader, int64(size)))
	}
	if err != nil || len(output.Content) != int(size) {
		return output, fmt.Errorf("the output of a piece lacks some of the %d bytes of a write", size)
	}
	return output, nil
}
