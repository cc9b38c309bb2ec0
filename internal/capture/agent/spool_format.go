package agent

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"

	"reprise/internal/model/event"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// A spool file is spoolMagic and then frames: the JSON of spoolContent, and one per segment.
// A frame is a length and a CRC-32C, both 4 bytes little-endian, and that many bytes.
const (
	spoolMagic        = "RPRSPOOL\x01" // ends with the version
	frameHeaderSize   = 8
	maxSpoolFrameSize = 64 << 20
)

// spoolContent is consecutive segments of one run, with all that a new stream needs to save them.
type spoolContent struct {
	Run string `json:"run"`
	// Origin, which is empty before any admission, names a stream that was saved no earlier than the admission of
	// any of the scripts. If it has been removed, so have they. For a refusal it is the refusal's own stream.
	Origin string `json:"origin,omitempty"`
	// HasUnsavedRegistration says that Origin may never have been saved, so that its absence suggests no removal.
	HasUnsavedRegistration bool `json:"unsaved_registration,omitempty"`
	// OwnerPrefix precedes Origin on the stores. An agent with another certificate may recover the file. Earlier releases omit it.
	OwnerPrefix string          `json:"owner_prefix,omitempty"`
	Epochs      quorum.Epochs   `json:"epochs,omitempty"` // the latest that the agent had seen
	Time        int64           `json:"time"`             // of the last segment
	Scripts     []*event.Script `json:"scripts"`
	Blobs       []string        `json:"blobs"` // hexadecimal hashes
	// FileBlocks locates further blobs, by their hexadecimal hashes.
	FileBlocks   map[string]*blockLocation `json:"file_blocks,omitempty"`
	SegmentCount int                       `json:"segment_count"`
	segments     [][]byte
}

// encode returns the parts of the file, which alias the segments, and their size.
func (c *spoolContent) encode() (parts net.Buffers, size int64, err error) {
	c.SegmentCount = len(c.segments)
	header, err := json.Marshal(c)
	parts, size = net.Buffers{[]byte(spoolMagic)}, int64(len(spoolMagic))
	for _, frame := range append([][]byte{header}, c.segments...) {
		frameHeader := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(frame))), object.Checksum(frame))
		parts, size = append(parts, frameHeader, frame), size+int64(frameHeaderSize+len(frame))
	}
	return parts, size, err
}

// decodeSpoolHeader reads up to the first segment.
func decodeSpoolHeader(input io.Reader) (*spoolContent, error) {
	magic := make([]byte, len(spoolMagic))
	if _, err := io.ReadFull(input, magic); err != nil || string(magic) != spoolMagic {
		return nil, errors.Join(fmt.Errorf("spool file starts with %q, expected %q", magic, spoolMagic), err)
	}
	header, err := readFrame(input)
	if err != nil {
		return nil, err
	}
	var content spoolContent
	err = json.Unmarshal(header, &content)
	for _, script := range content.Scripts {
		if script == nil {
			return nil, errors.New("spool file has a null script")
		}
	}
	for _, name := range content.Blobs {
		if _, err := object.ParseHash(name); err != nil {
			return nil, err
		}
	}
	if content.Origin != "" {
		err = errors.Join(err, object.Key{Run: content.Run, Kind: object.KindStream, Name: content.OwnerPrefix + content.Origin}.Validate())
	}
	return &content, errors.Join(err, validateRun(content.Run))
}

// readSegments continues after decodeSpoolHeader. With an error it keeps the segments before the damage.
func (c *spoolContent) readSegments(input io.Reader) error {
	for index := range c.SegmentCount {
		frame, err := readFrame(input)
		if err == nil && (len(frame) == 0 || len(frame) > object.MaxDataSize) {
			err = fmt.Errorf("it has %d bytes", len(frame))
		}
		if err != nil {
			return fmt.Errorf("segment %d of %d: %w", index+1, c.SegmentCount, err)
		}
		c.segments = append(c.segments, frame)
	}
	return nil
}

func readFrame(input io.Reader) ([]byte, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return nil, fmt.Errorf("frame header: %w", err)
	}
	size := binary.LittleEndian.Uint32(header[:])
	if size > maxSpoolFrameSize {
		return nil, fmt.Errorf("frame of %d bytes exceeds %d", size, maxSpoolFrameSize)
	}
	frame := make([]byte, size)
	if _, err := io.ReadFull(input, frame); err != nil {
		return nil, fmt.Errorf("frame of %d bytes: %w", size, err)
	}
	if object.Checksum(frame) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, errors.New("frame does not match its checksum")
	}
	return frame, nil
}
