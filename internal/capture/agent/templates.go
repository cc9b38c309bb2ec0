package agent

// The scripts of one user on one host share a template (segment/template.go). Other runs keep and export it, so it
// must not have any script's own data. It has only the lookups of libraries: their paths, attributes and hashes,
// and the content of small files that belong to the system.

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
)

const (
	// minImportCount is the number of distinct blobs from which a segment or a stream counts as having imports.
	minImportCount = 16
	// maxTemplateUserCount bounds the memory, which is about 15 MB for each.
	maxTemplateUserCount = 3
	// minTemplateAge lets the scripts that start together share one template.
	minTemplateAge = 5 * time.Second
	// maxLearnerAge makes a template follow the access times of files, and lets another user have one.
	maxLearnerAge = 24 * time.Hour
)

// template is immutable.
type template struct {
	encoder      *segment.TemplateEncoder
	blob         *blob
	creationTime time.Time
	// batchCount is that of its learner at its creation.
	batchCount int
}

type templateLearner struct {
	creationTime time.Time
	builder      segment.TemplateBuilder
	// batchIndexes has, for each blob, the index of the first segment in builder that names it.
	batchIndexes map[event.Hash]int
	batchCount   int
	isFull       bool
	template     *template // nil until a start has repeated an earlier one
}

// templateSet is safe for concurrent use.
type templateSet struct {
	mutex    sync.Mutex
	learners map[uint32]*templateLearner // by user
}

// selectTemplate returns the template for the only segment of batch, which has imports, or nil. It learns new ones.
func (t *templateSet) selectTemplate(batch *upload, now time.Time) *template {
	if len(batch.segments) != 1 || len(batch.scripts) == 0 {
		return nil
	}
	uid := batch.scripts[0].UID
	if slices.ContainsFunc(batch.scripts, func(script *event.Script) bool { return script.UID != uid }) {
		return nil
	}
	// The blocks of a large file are no imports, and would make each transfer pay for an attempt.
	if slices.ContainsFunc(batch.blobs, func(b *blob) bool { return b.location != nil }) {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	learner := t.getLearner(uid, now)
	if learner == nil {
		return nil
	}
	return learner.addBatch(batch, now)
}

func (t *templateSet) getLearner(uid uint32, now time.Time) *templateLearner {
	for other, learner := range t.learners {
		if age := now.Sub(learner.creationTime); age > maxLearnerAge || learner.isFull && age > maxLearnerAge/24 {
			delete(t.learners, other)
		}
	}
	if t.learners[uid] == nil && len(t.learners) < maxTemplateUserCount {
		if t.learners == nil {
			t.learners = map[uint32]*templateLearner{}
		}
		t.learners[uid] = &templateLearner{creationTime: now, batchIndexes: map[event.Hash]int{}}
	}
	return t.learners[uid]
}

func (l *templateLearner) addBatch(batch *upload, now time.Time) *template {
	var newCount, learnedCount, coveredCount int
	for _, b := range batch.blobs {
		switch index, isKnown := l.batchIndexes[b.hash]; {
		case !isKnown:
			newCount++
		case l.template == nil || index >= l.template.batchCount:
			learnedCount++
		default:
			coveredCount++
		}
	}
	isDue := l.template == nil || now.Sub(l.template.creationTime) >= minTemplateAge
	if isDue && 2*learnedCount >= len(batch.blobs) {
		if encoder, err := l.builder.BuildEncoder(); err == nil { // otherwise the segments stay as they are
			content := &blob{hash: encoder.Hash, size: len(encoder.Blob), content: encoder.Blob}
			l.template, coveredCount = &template{encoder, content, now, l.batchCount}, coveredCount+learnedCount
		}
	}
	if newCount > 0 && !l.isFull {
		l.learnBatch(batch)
	}
	if coveredCount == 0 {
		return nil
	}
	return l.template
}

// learnBatch takes a batch with new blobs. A few of them among known ones do not justify its size.
func (l *templateLearner) learnBatch(batch *upload) {
	const maxBlobCount, minNewShare = 1 << 14, 4
	isKnown := func(b *blob) bool { _, isKnown := l.batchIndexes[b.hash]; return isKnown }
	added := slices.DeleteFunc(slices.Clone(batch.blobs), isKnown)
	if len(added)*minNewShare < len(batch.blobs) {
		return
	}
	decoded, err := segment.Decode(batch.segments[0])
	if err != nil {
		return
	}
	var events []event.Event
	for _, rangeEvents := range decoded.Events {
		events = append(events, selectLibraryEvents(rangeEvents)...)
	}
	if !slices.ContainsFunc(events, func(e event.Event) bool { return e.Call != unix.SYS_CLOCK_GETTIME }) {
		return
	}
	if l.isFull = len(l.batchIndexes) > maxBlobCount || !l.builder.AddEvents(events); l.isFull {
		return
	}
	for _, b := range added {
		l.batchIndexes[b.hash] = l.batchCount
	}
	l.batchCount++
}

// pathClass says what of a file may be in a template.
type pathClass int

const (
	pathPrivate pathClass = iota
	pathLibrary           // its path, attributes, directory entries and hash
	pathPublic            // its content too
)

var (
	systemDirectories = []string{"/usr/lib/", "/usr/lib64/", "/lib/", "/lib64/", "/usr/share/"}
	libraryMarkers    = []string{"/site-packages", "/dist-packages", "/lib/python3", "/node_modules"}
	publicPrefixes    = []string{
		"/usr/lib/python3", "/usr/lib64/python3", "/usr/share/locale/", "/usr/share/zoneinfo/", "/etc/ld.so.cache",
		"/etc/localtime", "/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt",
	}
)

func classifyPath(path []byte) pathClass {
	isBelow := func(prefix string) bool { return bytes.HasPrefix(path, []byte(prefix)) }
	isContained := func(marker string) bool { return bytes.Contains(path, []byte(marker)) }
	switch isSystem := slices.ContainsFunc(systemDirectories, isBelow); {
	case isContained("/.."):
		return pathPrivate
	case isSystem && isCodePath(path), slices.ContainsFunc(publicPrefixes, isBelow):
		return pathPublic
	case isSystem, slices.ContainsFunc(libraryMarkers, isContained):
		return pathLibrary
	default:
		return pathPrivate
	}
}

// selectLibraryEvents returns those of the consecutive events of one process that may be in a template. It knows a
// descriptor only from its open to the next call that may replace it, and only while one thread runs.
func selectLibraryEvents(events []event.Event) (selected []event.Event) {
	classes := map[uint64]pathClass{} // by descriptor
	var entry event.Event
	var class pathClass
	for _, e := range events {
		if e.Thread != entry.Thread {
			clear(classes)
		}
		var isSelected bool
		switch {
		case e.Kind == event.KindEntry:
			entry, class = e, classifyEntry(&e, classes)
			isSelected = class != pathPrivate
		case e.Kind == event.KindExit:
			isSelected = e.Access == entry.Access && mayShareResult(&e, class)
			if isSelected && e.Call.IsOpen() && e.Result >= 0 {
				classes[uint64(e.Result)] = class
			}
		case e.Call == unix.SYS_CLOCK_GETTIME: // the template has no column for its value
			isSelected = true
		default:
			isSelected = isLibraryInput(&e, classes)
		}
		if isSelected {
			selected = append(selected, e)
		}
	}
	return selected
}

// classifyEntry also forgets the descriptors that the call may close or replace.
func classifyEntry(e *event.Event, classes map[uint64]pathClass) pathClass {
	switch class := classes[e.Arguments[0]]; {
	case e.Call.IsOpen():
		return classifyPath(e.Buffers.Find(event.RolePath))
	case e.Call == unix.SYS_READ, e.Call == unix.SYS_PREAD64:
		return class
	default:
		clear(classes)
		return pathPrivate
	}
}

func mayShareResult(exit *event.Event, class pathClass) bool {
	return class == pathPublic || class == pathLibrary && len(exit.Buffers.Find(event.RolePayload)) == 0 &&
		len(exit.Buffers.Find(event.RolePayloadRest)) == 0
}

// isLibraryInput takes a call that has no entry. It forgets the descriptors that the call may close or replace.
func isLibraryInput(e *event.Event, classes map[uint64]pathClass) bool {
	class := classes[e.Arguments[0]]
	switch e.Call {
	case unix.SYS_CLOSE:
		delete(classes, e.Arguments[0])
	case unix.SYS_NEWFSTATAT, unix.SYS_STAT, unix.SYS_LSTAT, unix.SYS_STATX:
		if path := e.Buffers.Find(event.RolePath); len(path) != 0 {
			class = classifyPath(path)
		}
	case unix.SYS_FSTAT, unix.SYS_GETDENTS64, unix.SYS_LSEEK, unix.SYS_IOCTL:
	case unix.SYS_MMAP: // a file that cannot be named by a hash is in the event
		class = classifyPath(e.Buffers.Find(event.RoleFilePath))
		return class != pathPrivate && len(e.Buffers.Find(event.RoleFileContent)) == 0
	default:
		if e.Call.GetEffects().Descriptor != event.DescriptorNone {
			clear(classes)
		}
		return false
	}
	return class != pathPrivate
}
