package ssh_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/traffic"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// resumeResult describes the resume points of a process, and the requests that its decoders have emitted.
type resumeResult struct {
	requests                 []string
	unsavedCount, maxSize    int
	hasUnknownOpenConnection bool
	// mayCompress means that the server has offered compression. A decompressor cannot be saved.
	mayCompress bool
}

func (r *resumeResult) addRequest(request *traffic.Request) {
	r.requests = append(r.requests, fmt.Sprint(request.ID, request.Connection.Number, request.GetAccess(), request.Outcome,
		request.GetSummary(), request.Operations))
}

// decodeWithResumes replaces the decoder of a process by a restored one after each transfer on a socket and each cipher
// key.
func decodeWithResumes(t *testing.T, log *shimtest.Log, processIndex int) (result resumeResult) {
	source := access.NewSource(log)
	resolver, handler := traffic.NewResolver(source, nil), traffic.Handler{OnRequest: result.addRequest}
	newDecoder := func() *traffic.Decoder {
		return traffic.NewDecoder(processIndex, log.ListProcesses()[processIndex].Script, resolver, handler)
	}
	reader, err := source.OpenAt(t.Context(), processIndex, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	decoder := newDecoder()
	reader.GetTable().OnRelease = func(released *descriptor.Description) {
		decoder.Release(released, reader.GetLastEntry())
	}
	for err == nil {
		current, made, readErr := reader.ReadEvent()
		if errors.Is(readErr, io.EOF) {
			err = decoder.Close(t.Context(), reader.ListPending(), reader.GetTable())
			break
		}
		if err = readErr; err == nil {
			err = decoder.AddEvent(t.Context(), current, made, reader.GetTable())
		}
		if err != nil || current.Call != event.CallCipherKey && (made == nil || !made.Description.IsSocket()) {
			continue
		}
		result.mayCompress = result.mayCompress ||
			current.Kind == event.KindExit && bytes.Contains(current.Buffers.Find(event.RolePayload), []byte("zlib@openssh.com"))
		decoder.VisitOpenRequests(reader.ListPending(), func(open *traffic.OpenRequest) {
			result.hasUnknownOpenConnection = result.hasUnknownOpenConnection || open.Request.Request == nil
		})
		point := decoder.SaveResumePoint(reader)
		if result.maxSize = max(result.maxSize, len(point.Decoder)); point.Decoder == nil {
			result.unsavedCount++
			continue
		}
		decoder = newDecoder()
		err = decoder.RestoreState(t.Context(), resolver.NewCodec(nil), point.Decoder)
	}
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// requireResumable compares the requests of decodeWithResumes with those of one decoder. It returns the size of the
// largest point.
func requireResumable(t *testing.T, log *shimtest.Log) (maxSize int) {
	t.Helper()
	resolver := traffic.NewResolver(access.NewSource(log), nil)
	for index, process := range log.ListProcesses() {
		var expected resumeResult
		if err := resolver.ReadRequests(t.Context(), index, traffic.Handler{OnRequest: expected.addRequest}); err != nil {
			t.Fatal(err)
		}
		actual := decodeWithResumes(t, log, index)
		if !slices.Equal(actual.requests, expected.requests) {
			t.Errorf("restored decoders of %q emit %q, expected %q", process.Argv, actual.requests, expected.requests)
		}
		if actual.unsavedCount > 0 && !actual.mayCompress || actual.hasUnknownOpenConnection {
			t.Errorf("the decoder of %q was not saved %d times, and hasUnknownOpenConnection is %t",
				process.Argv, actual.unsavedCount, actual.hasUnknownOpenConnection)
		}
		maxSize = max(maxSize, actual.maxSize)
	}
	return maxSize
}

func TestResumePointDoesNotGrowWithClosedChannels(t *testing.T) {
	t.Parallel()
	port := startRouter(t)
	measureSize := func(channelCount int) int {
		script := fmt.Sprintf(`options="-o ControlMaster=auto -o ControlPersist=60 -S $2/socket"
			for i in {1..%d}; do ssh $options`+showBoth+`1; done; ssh -S $2/socket -O exit 127.0.0.1`, channelCount)
		return requireResumable(t, recordScript(t, script, port, isNotRandom))
	}
	const maxGrowth = 4 << 10 // a closed channel would take over 100 bytes
	if small, large := measureSize(2), measureSize(60); large > small+maxGrowth {
		t.Errorf("the largest resume point has %d bytes with 2 channels, and %d with 60", small, large)
	}
}

func TestInteractiveShellIsResumed(t *testing.T) {
	t.Parallel()
	port := startRouter(t)
	script := `printf 'configure terminal\ninterface Gi0/1\ndescription uplink\nend\nexit\n' | ssh -tt 127.0.0.1`
	lines, _ := decodeRequests(t, recordScript(t, script, port, isNotRandom), port)
	if !slices.ContainsFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "acknowledged description uplink")
	}) {
		t.Errorf("decoded %q, expected the command description", lines)
	}
}
