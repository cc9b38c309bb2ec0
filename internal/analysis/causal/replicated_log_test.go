package causal_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/recording"
)

// replicatedLog repeats a recording of the mixed run, so that one machine can provide the processes and the rate of the
// fleet-wide run. Each copy has its own hosts, servers, keys and values, and starts copyDelay after the previous one.
type replicatedLog struct {
	*recording.Recording
	processes []event.Process
	samples   map[string][]event.ClockSample
}

const copyDelay = 700 * time.Millisecond

// copiedWords are the prefixes of the keys and values of the mixed run. A copy replaces their third letter.
var copiedWords = bytes.Fields([]byte("route: counter: status: ports inventory_ configure_ poller_ console_ shell_"))

func newReplicatedLog(original *recording.Recording, copyCount int) *replicatedLog {
	log := &replicatedLog{Recording: original, samples: map[string][]event.ClockSample{}}
	for copyIndex := range copyCount {
		scripts, firstIndex, prefix := map[*event.Script]*event.Script{}, len(log.processes), fmt.Sprint(copyIndex, "-")
		for _, process := range original.ListProcesses() {
			if scripts[process.Script] == nil {
				scripts[process.Script] = log.copyScript(*process.Script, copyIndex, prefix)
			}
			process.Script, process.Name = scripts[process.Script], prefix+process.Name
			if process.Key.Script = process.Script.ID; process.Parent != event.NoParent {
				process.Parent += firstIndex
			}
			log.processes = append(log.processes, process)
		}
	}
	return log
}

func (l *replicatedLog) copyScript(script event.Script, copyIndex int, prefix string) *event.Script {
	if l.samples[prefix+script.BootID] == nil {
		samples := slices.Clone(l.Recording.ListClockSamples(script.BootID))
		for index := range samples {
			samples[index].Offset += int64(copyIndex) * int64(copyDelay)
			samples[index].ErrorBound = max(samples[index].ErrorBound, int64(*benchmarkClockError))
			samples[index].Realtime += int64(copyIndex) * int64(copyDelay)
		}
		l.samples[prefix+script.BootID] = samples
	}
	script.ID[0] += byte(copyIndex)
	script.Name, script.Host, script.BootID = prefix+script.Name, prefix+script.Host, prefix+script.BootID
	script.HostAddresses = slices.Clone(script.HostAddresses)
	for index, address := range script.HostAddresses {
		script.HostAddresses[index] = strings.Replace(address, "10.88.", fmt.Sprintf("10.%d.", 88+copyIndex), 1)
	}
	return &script
}

func (l *replicatedLog) ListProcesses() []event.Process { return l.processes }

func (l *replicatedLog) ListClockSamples(bootID string) []event.ClockSample { return l.samples[bootID] }

func (l *replicatedLog) ListFirstTimes(ctx context.Context) []int64 {
	return slices.Repeat(l.Recording.ListFirstTimes(ctx), len(l.processes)/len(l.Recording.ListProcesses()))
}

func (l *replicatedLog) OpenEvents(ctx context.Context, processIndex int) (event.Reader, error) {
	count := len(l.Recording.ListProcesses())
	reader, err := l.Recording.OpenEvents(ctx, processIndex%count)
	return copyReader{reader, byte(processIndex / count)}, err
}

func (l *replicatedLog) OpenTransientEvents(ctx context.Context, processIndex int) (event.Reader, error) {
	return l.OpenTransientEventsAt(ctx, processIndex, 0)
}

func (l *replicatedLog) OpenTransientEventsAt(
	ctx context.Context, processIndex int, access uint64,
) (event.Reader, error) {
	count := len(l.Recording.ListProcesses())
	reader, err := l.Recording.OpenTransientEventsAt(ctx, processIndex%count, access)
	return copyReader{reader, byte(processIndex / count)}, err
}

// copyReader changes the decoded events in place.
type copyReader struct {
	event.Reader
	copyIndex byte
}

func (r copyReader) ReadBatch() ([]event.Event, error) {
	batch, err := r.Reader.ReadBatch()
	for index := 0; index < len(batch) && r.copyIndex > 0; index++ {
		for role, content := range batch[index].Buffers.All() {
			r.changeBuffer(role, content)
		}
	}
	return batch, err
}

func (r copyReader) Resume(paused any) {
	if pausable, canPause := r.Reader.(event.PausableReader); canPause {
		pausable.Resume(paused)
	}
}

func (r copyReader) Pause() any {
	if pausable, canPause := r.Reader.(event.PausableReader); canPause {
		return pausable.Pause()
	}
	return nil
}

func (r copyReader) changeBuffer(role event.Role, content []byte) {
	const maxPayloadSize = 512
	switch role {
	case event.RolePeerAddress, event.RoleLocalAddress, event.RoleRemoteAddress:
		if len(content) >= 8 && content[4] == 10 && content[5] == 88 {
			content[5] += r.copyIndex
		}
	case event.RolePayload:
		for _, word := range copiedWords {
			if offset := bytes.Index(content[:min(len(content), maxPayloadSize)], word); offset >= 0 {
				content[offset+2] = 'a' + r.copyIndex
			}
		}
	default:
	}
}
