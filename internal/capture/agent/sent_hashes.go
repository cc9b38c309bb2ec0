package agent

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"reprise/internal/model/event"
)

const sentHashesName, maxSentHashCount = "sent-hashes", 4096

// sentHashLog has the hashes of the files that containers sent most recently, in a file of the ring directory. Descriptors
// are lost with an agent, and with these hashes the next one still saves their mappings, if the stores have the content.
// It is safe for concurrent use.
type sentHashLog struct {
	mutex     sync.Mutex
	path      string
	records   []sentHash
	nextIndex int
}

type sentHash struct {
	Key  sentFileKey
	Hash event.Hash
}

type sentFileKey struct {
	UID                                uint32
	Device, Inode                      uint64
	Size, ModificationTime, ChangeTime int64
}

func newSentFileKey(version fileVersion, uid uint32) sentFileKey {
	return sentFileKey{uid, version.device, version.inode, version.size, version.modified.Nano(), version.changed.Nano()}
}

// loadRecords reads those of earlier agents. It precedes all other calls.
func (l *sentHashLog) loadRecords(path string) error {
	l.path = path
	content, readError := os.ReadFile(path)
	if errors.Is(readError, os.ErrNotExist) {
		return nil
	}
	l.records = make([]sentHash, min(len(content)/binary.Size(sentHash{}), maxSentHashCount))
	l.nextIndex = len(l.records) % maxSentHashCount
	_, err := binary.Decode(content, binary.LittleEndian, l.records)
	return errors.Join(readError, err)
}

func (l *sentHashLog) addHash(version fileVersion, uid uint32, hash event.Hash) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	record := sentHash{newSentFileKey(version, uid), hash}
	if slices.Contains(l.records, record) {
		return
	}
	if l.nextIndex == len(l.records) {
		l.records = append(l.records, sentHash{})
	}
	l.records[l.nextIndex] = record
	_ = l.writeRecord(l.nextIndex) // after a failure the next agent reports a gap
	l.nextIndex = (l.nextIndex + 1) % maxSentHashCount
}

func (l *sentHashLog) writeRecord(index int) error {
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	err = binary.Write(io.NewOffsetWriter(file, int64(index*binary.Size(sentHash{}))), binary.LittleEndian, l.records[index])
	return errors.Join(err, file.Close())
}

func (l *sentHashLog) findHash(version fileVersion, uid uint32) (hash event.Hash, exists bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	key := newSentFileKey(version, uid)
	for _, record := range l.records {
		if record.Key == key {
			return record.Hash, true
		}
	}
	return event.Hash{}, false
}
