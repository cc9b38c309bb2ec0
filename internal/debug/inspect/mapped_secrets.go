package inspect

import (
	"bytes"
	"context"
	"debug/elf"
	"sync"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/masking"
)

// mappedFileSearch applies a search to the data files that processes mapped, and reads each blob once. It is safe for concurrent use.
type mappedFileSearch[Result any] struct {
	log     event.Log
	search  func(content []byte) Result
	results sync.Map // from event.Hash to func() (Result, error)
}

// listMappedSecrets reads only the start of content, since a script may map a large log to read one line of it.
func listMappedSecrets(content []byte) []string {
	const maxSearchedSize = 256 << 10
	return masking.ListPayloadSecrets(content[:min(len(content), maxSearchedSize)], false)
}

// searchRecord returns the zero Result unless record maps a data file, or has the content of a mapping that can change.
func (m *mappedFileSearch[Result]) searchRecord(ctx context.Context, record *Record) (result Result, err error) {
	if record.isMappedChange() {
		return m.search(record.Event.Buffers.Find(event.RoleStruct)), nil
	}
	if filePath := record.getMappedPath(); filePath == "" || isRuntimePath(filePath) {
		return result, nil
	}
	searchData := func(content []byte, err error) (Result, error) {
		if err != nil || bytes.HasPrefix(content, []byte(elf.ELFMAG)) {
			return *new(Result), err
		}
		return m.search(content), nil
	}
	reference := record.Event.Buffers.Find(event.RoleFileContent | event.RoleReference)
	if len(reference) != len(event.Hash{}) {
		return searchData(record.Event.Buffers.Find(event.RoleFileContent), nil)
	}
	hash := event.Hash(reference)
	getResult, _ := m.results.LoadOrStore(hash, sync.OnceValues(func() (Result, error) { return searchData(m.log.ReadBlob(ctx, hash)) }))
	if result, err = getResult.(func() (Result, error))(); err != nil {
		m.results.Delete(hash)
	}
	return result, err
}

func (r *Record) isMappedChange() bool {
	return r.Event != nil && r.Event.Call == event.CallMappedChange
}

// getMappedPath returns the path of the file that an mmap mapped, or "".
func (r *Record) getMappedPath() string {
	if r.Event == nil || r.Event.Call != unix.SYS_MMAP {
		return ""
	}
	return string(r.Event.Buffers.Find(event.RoleFilePath))
}
