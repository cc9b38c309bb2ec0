package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"reprise/internal/base/stall"
	"reprise/internal/fleet/pki"
	"reprise/internal/fleet/transport"
	"reprise/internal/model/event"
)

const maxJobCount = 64

// Server is a worker. The caller sets the exported fields before Serve.
type Server struct {
	Identity *pki.Identity
	Logger   *slog.Logger
	// CoreCount is passed to replay.Options.
	CoreCount int
	// OpenLog opens a recording, and returns the function that closes it.
	OpenLog   func(ctx context.Context, recording event.Hash) (event.Log, func() error, error)
	IsRevoked RevocationCheck
	// ProbeDisk, if not nil, uses the disk of the cache. A replay fails if that takes DiskTimeout.
	ProbeDisk   func()
	DiskTimeout time.Duration
	// Tasks may be nil. It takes the tasks of followers on the worker's port.
	Tasks transport.StreamService

	tasks          sync.WaitGroup
	mutex          sync.Mutex
	jobs           map[jobID]*job // a job stays until its report has been read
	delayedReplies []func(parts ...[]byte)
}

// Serve runs replays until ctx ends, and then kills their processes.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	s.jobs = map[jobID]*job{}
	isCounterMessage := func(request []byte) bool { return len(request) > 0 && method(request[0]) == methodSetCounters }
	server := transport.Server{Identity: s.Identity, Protocol: protocolName, Logger: s.Logger, HasSmallReply: isCounterMessage}
	server.Streams = s.Tasks
	server.Handler = func(caller pki.Principal, request []byte, reply func(parts ...[]byte)) {
		respond := func() {
			if body, err := s.handleRequest(ctx, caller, request); err != nil {
				reply([]byte{statusFailed}, []byte(err.Error()))
			} else if isCounterMessage(request) {
				s.delayReply(reply)
			} else {
				reply([]byte{statusOK}, body)
			}
		}
		if isCounterMessage(request) {
			respond() // it does not block, and a goroutine would add to every hand-off
		} else {
			s.tasks.Go(respond)
		}
	}
	server.Serve(ctx, listener)
	s.tasks.Wait()
}

func (s *Server) delayReply(reply func(parts ...[]byte)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.delayedReplies = append(s.delayedReplies, reply); len(s.delayedReplies) > 1 {
		return
	}
	time.AfterFunc(replyDelay, func() {
		s.mutex.Lock()
		replies := s.delayedReplies
		s.delayedReplies = nil
		s.mutex.Unlock()
		for _, reply := range replies {
			reply([]byte{statusOK})
		}
	})
}

func (s *Server) handleRequest(ctx context.Context, caller pki.Principal, request []byte) ([]byte, error) {
	if len(request) < requestHeaderSize {
		return nil, fmt.Errorf("the request has %d bytes, expected at least %d", len(request), requestHeaderSize)
	}
	requested, id, body := method(request[0]), jobID(request[1:requestHeaderSize]), request[requestHeaderSize:]
	switch {
	case requested == methodPing && caller.Role == pki.RoleWorker:
		return nil, nil
	case requested == methodProbe:
		return s.answerProbe(ctx, caller, body)
	case requested == methodStart:
		return nil, s.startJob(ctx, caller, id, body)
	}
	s.mutex.Lock()
	found := s.jobs[id]
	s.mutex.Unlock()
	switch {
	case found == nil && requested == methodSetCounters:
		return nil, nil // this share has ended, or the coordinator's next poll fails
	case found == nil:
		return nil, errUnknownJob
	case requested == methodSetCounters && caller.Role == pki.RoleWorker:
		return nil, found.receiveCounters(body)
	case caller != found.owner:
		return nil, fmt.Errorf("the replay does not belong to %q", caller.Name)
	case requested == methodAddGates:
		return nil, found.receiveGates(body)
	case requested == methodPoll:
		return s.pollJob(found, body)
	case requested == methodPollPiece:
		return found.pollPiece(body)
	case requested == methodFinish:
		if found.stop(errFinished); found.spec.RunsPieces { // it has no report to read
			s.removeJob(found)
		}
		return nil, nil
	}
	return nil, fmt.Errorf("method %d is unknown or not allowed for role %q", requested, caller.Role)
}

func (s *Server) authorizeReader(ctx context.Context, caller pki.Principal) (err error) {
	switch {
	case caller.Scope != "":
		err = fmt.Errorf("the certificate of %q is limited to %s, and a worker can read all runs: replay without --workers",
			caller.Name, caller.Scope)
	case caller.Role == pki.RoleReader || caller.Role == pki.RoleAdmin:
		err = checkRevocation(ctx, caller, s.IsRevoked)
	default:
		err = fmt.Errorf("role %q of %q may not start a replay", caller.Role, caller.Name)
	}
	if err != nil {
		s.Logger.Warn("replay refused", "caller", caller.Name, "error", err)
	}
	return err
}

func (s *Server) countRunningJobsLocked() (count int) {
	for _, other := range s.jobs {
		if other.running.Err() == nil {
			count++
		}
	}
	return count
}

func (s *Server) startJob(ctx context.Context, caller pki.Principal, id jobID, body []byte) error {
	if err := s.authorizeReader(ctx, caller); err != nil {
		return err
	}
	var spec jobSpec
	if err := decodeValue(body, &spec); err != nil {
		return err
	}
	if len(spec.Addresses) > MaxCount || spec.Ordinal < 0 || spec.Ordinal >= len(spec.Addresses) {
		return fmt.Errorf("worker %d of %d is invalid; the limit is %d workers", spec.Ordinal, len(spec.Addresses), MaxCount)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.jobs[id] != nil {
		return errors.New("two of the addresses name this worker")
	}
	if s.countRunningJobsLocked() >= maxJobCount {
		return fmt.Errorf("the worker already runs %d replays", maxJobCount)
	}
	started := newJob(ctx, id, spec, caller, s.Identity)
	s.jobs[id] = started
	started.lease = stall.NewTimer(leaseTimeout, func() { s.removeJob(started) })
	started.lease.Reset()
	if s.ProbeDisk != nil {
		go s.watchDisk(started)
	}
	s.tasks.Go(func() {
		defer context.AfterFunc(ctx, started.report.abort)()
		s.Logger.Info("replay started", "caller", caller.Name, "recording", spec.Recording.String(), "process_count", len(spec.Selected))
		started.err = started.runJob(s)
		if errors.Is(context.Cause(started.running), errFinished) && errors.Is(started.err, context.Canceled) {
			started.err = nil // it was still opening the recording
		}
		if ctx.Err() != nil {
			started.err = errStopping
		}
		started.stop(errFinished)
		started.timeline.markStage("closed")
		close(started.isDone)
		s.Logger.Info("replay ended", "recording", spec.Recording.String(), "error", started.err,
			"message_count", started.timeline.messageCount.Load(), started.timeline.getAttribute())
	})
	return nil
}

// watchDisk returns once the job has ended and the disk has answered.
func (s *Server) watchDisk(watched *job) {
	const probeInterval = 2 * time.Second
	timer := stall.NewTimer(s.DiskTimeout, func() { watched.isDiskHung.Store(true) })
	for ; watched.running.Err() == nil; time.Sleep(probeInterval) {
		timer.Reset()
		s.ProbeDisk()
		timer.Stop()
	}
}

func (s *Server) pollJob(polled *job, body []byte) ([]byte, error) {
	var request pollRequest
	if err := decodeValue(body, &request); err != nil {
		return nil, err
	}
	if polled.isDiskHung.Load() {
		return nil, errDiskHung
	}
	polled.lease.Reset()
	reply, err := polled.awaitReport(request)
	if err != nil {
		return nil, err
	}
	if reply.IsLast {
		s.removeJob(polled)
	}
	return encodeValue(&reply)
}

func (s *Server) removeJob(removed *job) {
	removed.stop(fmt.Errorf("the coordinator has been silent for %v", leaseTimeout))
	removed.lease.Stop()
	removed.report.abort()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.jobs, removed.id)
}
