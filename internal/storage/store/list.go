package store

import (
	"errors"
	"slices"

	"reprise/internal/storage/lsm"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	// maxListPageSize is where a response is cut. One record may come on top.
	maxListPageSize = 2 << 20
	// listedSize is about the encoded size of an object in a listing, besides its names and data.
	listedSize = 80
)

func isOrderedBefore(a, b *objectFile) bool { return a.key.Compare(b.key) < 0 }

// visitFiles visits the objects after key in order, up to the end of its run if isSingleRun is set. It skips archived blobs, and may visit objects that are not durable.
func (r *repository) visitFiles(after object.Key, isSingleRun bool, visit func(*objectFile) bool) {
	r.mutex.Lock()
	files, index := r.files.Copy(), r.archive.index.NewSnapshot()
	r.mutex.Unlock()
	defer index.Release()
	open := files.Iter()
	defer open.Release()
	hasOpen, isStopped := open.Seek(&objectFile{key: after}), false
	// visitOpen visits the open objects up to last, or all, and reports whether last was one of them.
	visitOpen := func(last *object.Key) (isOpen bool) {
		for ; hasOpen && !isStopped && (last == nil || open.Item().key.Compare(*last) <= 0); hasOpen = open.Next() {
			file := open.Item()
			if isSingleRun && file.key.Run != after.Run {
				break
			}
			isOpen, isStopped = last != nil && file.key == *last, file.key != after && !visit(file)
		}
		return isOpen
	}
	visitArchived := func(_, value string) bool {
		if archived := decodeArchived(value); !visitOpen(&archived.Key) && !isStopped {
			isStopped = !visit(r.newArchivedFile(archived))
		}
		return !isStopped
	}
	if start := getObjectKey(after) + "\x00"; isSingleRun {
		r.checkIndexError(index.ScanGroup(getRunPrefix(after.Run), start, visitArchived))
	} else {
		r.checkIndexError(index.Scan(start, lsm.GetPrefixEnd(objectPrefix), visitArchived))
	}
	visitOpen(nil)
}

// listedFile is an object and its durable end at one moment.
type listedFile struct {
	file *objectFile
	end  object.Position
}

func (l listedFile) getInfo() object.Info { return object.Info{Key: l.file.key, Position: l.end} }

// listDurable returns those of files that are durable and that no tombstone covers, at one moment.
func (r *repository) listDurable(files []*objectFile) (listed []listedFile) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, file := range files {
		if file.durable.Size > 0 && !r.isRemovedLocked(file.key.Kind, file.fingerprint, file.durable.Length) {
			listed = append(listed, listedFile{file, file.durable})
		}
	}
	return listed
}

// listKind returns the objects of one kind in a run.
func (r *repository) listKind(run string, kind object.Kind) []listedFile {
	var files []*objectFile
	r.visitFiles(object.Key{Run: run, Kind: kind}, true, func(file *objectFile) bool {
		if file.key.Kind == kind {
			files = append(files, file)
		}
		return file.key.Kind == kind
	})
	return r.listDurable(files)
}

// listObjects serves MethodList and MethodListRuns.
func (r *repository) listObjects(request *storerpc.Request, response *storerpc.Response) error {
	runs := []string{request.Run}
	if request.Method == storerpc.MethodListRuns {
		var err error
		if runs, err = storerpc.DecodeRunNames(joinParts(request.Payload)); err != nil {
			return storerpc.CodeInvalid.Errorf("%v", err)
		}
	}
	release, err := r.acquireListingSlot(request)
	if err != nil {
		return err
	}
	defer release()
	page := listPage{repository: r, prefixes: request.Prefixes, response: response, remainingSize: maxListPageSize}
	if request.Method == storerpc.MethodList && request.Limit == storerpc.ListOneKind {
		page.onlyKind = request.Key.Kind
	}
	for _, run := range runs {
		switch after := request.Key; {
		case response.HasMore:
		case run == "":
			page.addRuns(slices.MaxFunc([]object.Key{after, firstRunKey}, object.Key.Compare), false)
		case run == after.Run:
			page.addRuns(after, true)
		case run > after.Run || request.Method == storerpc.MethodList:
			page.addRuns(object.Key{Run: run}, true)
		}
	}
	return nil
}

// listPage fills one response.
type listPage struct {
	repository    *repository
	prefixes      []string
	response      *storerpc.Response
	remainingSize int
	onlyKind      object.Kind // 0 for all
}

// addRuns starts a run again if one of its objects is removed meanwhile, because the page would otherwise show a part of a removed run.
func (p *listPage) addRuns(after object.Key, isSingleRun bool) {
	for isStale := true; isStale; {
		var files []*objectFile
		finishRun := func() (canContinue bool) {
			if isStale = !p.addRun(files); !isStale && len(files) > 0 {
				after = files[len(files)-1].key
			}
			files = files[:0]
			return !isStale && !p.response.HasMore
		}
		canContinue := true
		p.repository.visitFiles(after, isSingleRun, func(file *objectFile) bool {
			if p.onlyKind != 0 && file.key.Kind != p.onlyKind {
				return false
			}
			if len(files) > 0 && (files[0].key.Run != file.key.Run || len(files)*listedSize > maxListPageSize) {
				canContinue = finishRun()
			}
			files = append(files, file)
			return canContinue
		})
		if canContinue {
			finishRun()
		}
	}
}

// addRun adds objects of one run until the page is full. It adds none, and returns false, if one has been removed.
func (p *listPage) addRun(files []*objectFile) (isCurrent bool) {
	objects, remainingSize := p.response.Objects, p.remainingSize
	for _, next := range p.repository.listDurable(files) {
		listed := storerpc.Listed{Info: object.Info{Key: next.file.key, Position: next.end}}
		if storerpc.NeedsData(listed.Key, p.prefixes) {
			var err error
			if listed.Data, err = p.repository.readData(next.file, next.end); errors.Is(err, storerpc.CodeRemoved) && p.repository.getIndexError() == nil {
				return false
			}
			listed.HasData = err == nil
		}
		objects = append(objects, listed)
		if remainingSize -= listedSize + len(listed.Run) + len(listed.Name) + len(listed.Data); remainingSize <= 0 {
			break
		}
	}
	p.response.Objects, p.remainingSize, p.response.HasMore = objects, remainingSize, remainingSize <= 0
	return true
}

func (r *repository) hasRuns() (hasRuns bool) {
	r.visitFiles(firstRunKey, false, func(*objectFile) bool {
		hasRuns = true
		return false
	})
	return hasRuns
}
