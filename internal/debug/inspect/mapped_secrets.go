package inspect

import (
	"bytes"
	"context"
	"debug/elf"
	"sync"

	"golang.org/x/sys/unix"

	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// mappedFileSearch applies a search to the data files that processes mapped, and reads each blob once. It is safe for concurrent use.
type mappedFileSearch[Result any] struct {
	log     event.Log
	search  func(content []byte) Result
	results *sync.Map // from event.Hash to func() (Result, error)
}

// BlobSecrets lets the engines of many small recordings search each blob once. It is safe for concurrent use.
type BlobSecrets struct{ inMappedFiles, inModules sync.Map }

// NewMaskingEngine is NewEngine with the default formatter.
func (b *BlobSecrets) NewMaskingEngine(ctx context.Context, log event.Log) (*Engine, error) {
	engine := newEngine(log)
	engine.mappedSecrets.results, engine.moduleSecrets.results = &b.inMappedFiles, &b.inModules
	return engine, engine.learnSecrets(ctx)
}

// listMappedSecrets reads only the start of content, since a script may map a large log to read one line of it.
func listMappedSecrets(content []byte) []string {
	const maxSearchedSize = 256 << 10
	return display.ListPayloadSecrets(content[:min(len(content), maxSearchedSize)], false)
}

func listCodeSecrets(code []byte) []string { return display.ListPayloadSecrets(code, true) }

// searchRecord returns the zero Result unless record maps a data file, or has the content of a mapping that can change.
func (m *mappedFileSearch[Result]) searchRecord(ctx context.Context, record *Record) (result Result, err error) {
	if record.isMappedChange() {
		return m.search(record.Event.Buffers.Find(event.RoleStruct)), nil
	}
	if filePath := record.getMappedPath(); filePath == "" || isCodePath(filePath) {
		return result, nil
	}
	reference := record.Event.Buffers.Find(event.RoleFileContent | event.RoleReference)
	if len(reference) != len(event.Hash{}) {
		return m.searchData(record.Event.Buffers.Find(event.RoleFileContent), nil)
	}
	return m.searchBlob(ctx, event.Hash(reference))
}

func (m *mappedFileSearch[Result]) searchData(content []byte, readErr error) (result Result, _ error) {
	if readErr != nil || bytes.HasPrefix(content, []byte(elf.ELFMAG)) {
		return result, readErr
	}
	return m.search(content), nil
}

func (m *mappedFileSearch[Result]) searchBlob(ctx context.Context, hash event.Hash) (result Result, err error) {
	getResult, _ := m.results.LoadOrStore(hash, sync.OnceValues(func() (Result, error) { return m.searchData(m.log.ReadBlob(ctx, hash)) }))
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
