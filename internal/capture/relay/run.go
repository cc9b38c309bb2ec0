package relay

import (
	"encoding/json"
	"errors"
	"fmt"
	"os/signal"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/launch"
	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

const (
	// maxRecordedSize keeps a bulk transfer from overflowing the ring.
	maxRecordedSize = 16 << 20
	// bufferSize is the default capacity of a pipe, so that the program's atomic writes are not split.
	bufferSize = 64 << 10
)

type stream struct {
	source, target int
	// descriptors are the numbers that the stream has in the program.
	descriptors []int
	shared      *ring.OutputStream
	standbyPID  int
}

type relay struct {
	writer *ring.Writer
	// slot is nil once the recording has ended.
	slot         *ring.Relay
	streams      []stream
	recordedSize int
	buffer       [bufferSize]byte
}

// Run is the relay. It records until the program has ended, and copies until no process has the pipes open.
func Run(argument string) error {
	signal.Ignore(unix.SIGHUP, unix.SIGINT, unix.SIGTERM, unix.SIGPIPE, unix.SIGXFSZ)
	r, err := newRelay(argument)
	if err != nil {
		return err
	}
	defer r.stopRecording()
	answerSize, _ := unix.Write(controlDescriptor, []byte{0})
	if answerSize == 1 {
		answerSize, _ = unix.Read(controlDescriptor, r.buffer[:1])
	}
	if answerSize != 1 { // an answer also proves that the process outlived the claim of the slot
		return errors.New("the program does not use the relay")
	}
	for len(r.streams) > 0 {
		polled := []unix.PollFd{{Fd: -1, Events: unix.POLLIN}}
		if r.slot != nil {
			polled[0].Fd = programDescriptor
		}
		for _, current := range r.streams {
			polled = append(polled, unix.PollFd{Fd: int32(current.source), Events: unix.POLLIN})
		}
		_, _ = unix.Poll(polled, -1) // after EINTR the pipes are found empty
		r.streams = slices.DeleteFunc(r.streams, r.copyAvailable)
		if polled[0].Revents != 0 {
			r.stopRecording()
		}
	}
	return nil
}

func newRelay(argument string) (*relay, error) {
	var decoded parameters
	if err := json.Unmarshal([]byte(argument), &decoded); err != nil {
		return nil, err
	}
	closeOtherDescriptors(firstStreamDescriptor + 2*len(decoded.Streams))
	mapping, err := ring.Map(decoded.RingPath)
	if err != nil {
		return nil, err
	}
	r := &relay{}
	for index, descriptors := range decoded.Streams {
		var status unix.Stat_t
		source := firstStreamDescriptor + 2*index
		_ = unix.Fstat(source+1, &status) // a closed descriptor is no stream
		streamIndex := findStream(mapping, status.Dev, status.Ino)
		if streamIndex < 0 || len(descriptors) == 0 {
			return nil, fmt.Errorf("descriptor %d is no stream of the script", source+1)
		}
		standbyPID, err := startStandby(source, source+1)
		if err != nil {
			return nil, err
		}
		r.streams = append(r.streams, stream{source, source + 1, descriptors, &mapping.GetHeader().OutputStreams[streamIndex], standbyPID})
	}
	if err := startResumeTimer(); err != nil {
		return nil, err
	}
	r.writer, err = ring.FindWriter(mapping, decoded.ProgramPID)
	if err != nil {
		return nil, err
	}
	r.slot = mapping.ClaimRelay(decoded.ProgramPID)
	if r.slot == nil {
		return nil, fmt.Errorf("the script already has %d relays", len(mapping.GetHeader().Relays))
	}
	return r, nil
}

// closeOtherDescriptors closes the inherited descriptors from limit on, which may hold a lock or the end of a pipe.
// No child inherits the others.
func closeOtherDescriptors(limit int) {
	for descriptor := controlDescriptor; descriptor < limit; descriptor++ {
		unix.CloseOnExec(descriptor)
	}
	for hasClosed := true; hasClosed; { // the list is bounded
		hasClosed = false
		for _, inherited := range launch.ListInherited() {
			if inherited.Descriptor >= limit {
				_, hasClosed = unix.Close(inherited.Descriptor), true
			}
		}
	}
}

// copyAvailable copies what the pipe holds.
// It closes the pipe at its end, and after an error of the target, so that the program gets SIGPIPE.
func (r *relay) copyAvailable(current stream) (isClosed bool) {
	remainingSize, _ := unix.IoctlGetUint32(current.source, unix.TIOCINQ) // cannot fail for a pipe
	for remainingSize > 0 && !isClosed {
		size, err := unix.Read(current.source, r.buffer[:min(remainingSize, bufferSize)])
		isClosed = err != nil || r.writeTarget(current, r.buffer[:size]) != nil
		remainingSize -= uint32(size)
	}
	polled := []unix.PollFd{{Fd: int32(current.source), Events: unix.POLLIN}}
	_, _ = unix.Poll(polled, 0)
	if !isClosed && polled[0].Revents != unix.POLLHUP {
		return false
	}
	for _, descriptor := range current.descriptors {
		r.recordOutput(descriptor, nil, ring.GetMonotonicTime())
	}
	stopStandby(current.standbyPID)
	_, _ = unix.Close(current.source), unix.Close(current.target)
	return true
}

func (r *relay) writeTarget(current stream, content []byte) error {
	for len(content) > 0 {
		current.shared.AcquireLock(time.Duration(r.writer.Mapping.GetHeader().OutputTimeout))
		startTime := ring.GetMonotonicTime()
		size, err := unix.Write(current.target, content)
		current.shared.ReleaseLock()
		switch {
		case errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR):
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(current.target), Events: unix.POLLOUT}}, -1)
		case err != nil:
			return err
		default:
			r.recordOutput(current.descriptors[0], content[:size], startTime)
			content = content[size:]
		}
	}
	return nil
}

func (r *relay) recordOutput(descriptor int, content []byte, startTime int64) {
	r.recordedSize += len(content)
	if r.slot == nil || r.recordedSize > maxRecordedSize {
		return
	}
	e := event.Event{Kind: event.KindInput, Call: event.CallRelayedOutput, Time: startTime, Result: int64(len(content))}
	e.Arguments[0], e.Buffers = uint64(descriptor), e.Buffers.Append(event.RolePayload, content)
	r.writer.WriteEvent(&e)
}

func (r *relay) stopRecording() {
	if r.slot != nil {
		r.slot.Release()
		r.slot = nil
	}
}
