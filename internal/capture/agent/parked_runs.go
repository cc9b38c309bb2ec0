package agent

// A parked run has no stream, goroutine or timer, and keeps only the names of its files. It goes on in new streams,
// which repeat whatever was not known to be saved, as those of the next agent would.

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
)

type parkedRun struct {
	name string
	// admissionsName is that of a stream of admissions that has sent nothing, or empty. The files have it as their origin.
	admissionsName string
	timeoutCount   int
	// uploads is complete once isReady is set.
	uploads []parkedUpload
	isReady atomic.Bool
	// isUnparked belongs to the drain loop.
	isUnparked bool
}

// parkedUpload has the fields of an upload with a file or a registrationPath that are not on the disk.
type parkedUpload struct {
	file             *spoolFile
	registrationPath string
	time             int64 // of a registration's segment, which would otherwise be the end of its run
	accessTimes      accessTimes
	onFinished       []func(isSaved bool)
}

func (p *parkedRun) addUpload(added *upload) {
	if added.file != nil {
		added.file.unloadBlobList()
	}
	p.uploads = append(p.uploads, parkedUpload{
		added.file, added.registrationPath, added.metadata.Time, added.accessTimes, added.onFinished,
	})
}

// parkRun takes a run for which canBeParked holds, and which is no longer in a.runs.
func (a *Agent) parkRun(r *run) {
	parked, streams := &parkedRun{name: r.name, timeoutCount: r.timeoutCount}, r.listStreams()
	if r.isDeferred.Load() {
		parked.admissionsName = r.admissions.firstName
	}
	r.close()
	a.backlog.parked = append(a.backlog.parked, parked)
	for _, request := range a.flushRequests {
		request.addIfMatching(parked)
	}
	a.uploader.goroutines.Go(func() {
		for _, s := range streams {
			<-s.done
			for _, unsaved := range slices.Concat(s.queue, s.incoming) {
				parked.addUpload(unsaved)
			}
		}
		parked.isReady.Store(true)
	})
}

// parkRecovered takes the registrations and spool files that earlier agents have left, by their runs.
func (a *Agent) parkRecovered(files []*spoolFile) {
	runs := map[string]*parkedRun{}
	addUpload := func(name string, added *upload) {
		if runs[name] == nil {
			runs[name] = &parkedRun{name: name}
			runs[name].isReady.Store(true)
			a.backlog.parked = append(a.backlog.parked, runs[name])
		}
		runs[name].addUpload(added)
	}
	for _, file := range files {
		addUpload(file.run, a.newRecoveredUpload(file))
	}
	a.visitEndedRegistrations(func(s *script) {
		registration := a.newRegistrationUpload(s)
		registration.metadata.Time = time.Now().UnixNano() - (getBootTime() - s.AdmissionTime)
		addUpload(s.Script.Run, registration)
	})
}

// unparkRun takes a run that is ready, and no longer in a.backlog.parked.
func (a *Agent) unparkRun(parked *parkedRun) *run {
	r := a.newRun(parked.name, parked.admissionsName)
	r.timeoutCount, parked.isUnparked = parked.timeoutCount, true
	a.retainRun(r)
	newUpload := func(source parkedUpload) *upload {
		return &upload{
			file: source.file, registrationPath: source.registrationPath, isRegistrationOnly: source.file == nil,
			metadata: segment.Metadata{Time: source.time}, accessTimes: source.accessTimes, onFinished: source.onFinished,
		}
	}
	for _, next := range parked.uploads {
		if next.file == nil {
			r.admissions.addUpload(newUpload(next))
		}
	}
	a.holdBack(r.events, r.admissions)
	for _, next := range parked.uploads {
		if next.file != nil {
			a.sendSpoolFile(r, newUpload(next))
		}
	}
	return r
}

// unparkRuns unparks the runs that are ready and selected, without a slot.
func (a *Agent) unparkRuns(isSelected func(name string) bool) (runs []*run) {
	a.backlog.parked = slices.DeleteFunc(a.backlog.parked, func(parked *parkedRun) bool {
		if isSelected(parked.name) && parked.isReady.Load() {
			runs = append(runs, a.unparkRun(parked))
		}
		return parked.isUnparked
	})
	return runs
}

// reloadUpload reads what a parkedUpload lacks. If that fails, the spool file has the registration too, and loadUpload
// reports the file's damage.
func (s *stream) reloadUpload(ctx context.Context, next *upload) {
	if next.registrationPath != "" && next.scripts == nil {
		var registered script
		err := retryRead(ctx, func() error { return registered.loadRegistration(next.registrationPath) })
		if err == nil {
			next.scripts = []*event.Script{new(registered.Script)}
		} else if !errors.Is(err, os.ErrNotExist) { // another stream has saved it, or the script was refused
			s.logger.Error("cannot read a registration", "path", next.registrationPath, "error", err)
		}
	}
	if next.file != nil && next.blobs == nil {
		next.spooledScripts = s.spool.reloadBlobList(ctx, next.file)
		next.blobs = s.spool.listBlobs(next.file)
	}
}
