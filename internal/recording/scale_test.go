package recording

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise/internal/config"
	"reprise/internal/event"
	"reprise/internal/event/eventtest"
	"reprise/internal/quorum"
	"reprise/internal/segment"
	"reprise/internal/testcluster"
)

var (
	scaleEventCount    = flag.Int("scale.events", 0, "run TestScale with a failed run of this many events")
	scaleHostCount     = flag.Int("scale.hosts", 400, "streams among which the 400 scripts of TestScale are divided")
	scaleSegmentLength = flag.Int("scale.segment", 10, "events per process and segment in TestScale")
	scaleRunCount      = flag.Int("scale.runs", 10000, "small runs that TestScale stores besides")
)

const scaleScriptCount = 400

// TestScale logs what the commands cost on a real local cluster that holds one large
// synthetic run and many small ones. docs/recordings.md has the results.
func TestScale(t *testing.T) {
	if *scaleEventCount == 0 {
		t.Skip("pass -scale.events")
	}
	cluster := testcluster.Start(t)
	configuration := cluster.LoadConfig()
	client, err := quorum.DialCluster(configuration, config.ClientName)
	requireNoError(t, err)
	defer client.Close()
	timeCommand := func(description string, arguments ...string) string {
		startTime, command := time.Now(), cluster.NewCommand(arguments...)
		output := testcluster.RequireOutput(t, command)
		usage := command.ProcessState.SysUsage().(*syscall.Rusage)
		t.Logf("%-32s %7.3f s  %7.2f s CPU  %5d MB", description, time.Since(startTime).Seconds(),
			(command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds(), usage.Maxrss>>10)
		return output
	}
	timeListing := func(description string, expectedCount int) {
		requireEqual(t, "run count", strings.Count(timeCommand(description, "ls", "--json"), "\n"), expectedCount)
	}
	requireNoError(t, forEach(t.Context(), *scaleRunCount, func(ctx context.Context, index int) error {
		return writeScaleStream(ctx, client, fmt.Sprint("small-", index), index, 1, 10, 0)
	}))
	timeListing("ls, partly sealed", *scaleRunCount)
	timeListing("ls", *scaleRunCount)

	requestCount := *scaleEventCount / scaleScriptCount / 4
	requireNoError(t, forEach(t.Context(), *scaleHostCount, func(ctx context.Context, index int) error {
		return writeScaleStream(ctx, client, "large", index, scaleScriptCount / *scaleHostCount, requestCount, 1)
	}))
	endTime := time.Now()
	timeListing("ls, as the large run ends", *scaleRunCount+1)
	t.Log(timeCommand("seal", "seal", "large"))
	timeCommand("ps, which repacks", "ps", "large")
	for isPublished := false; !isPublished; time.Sleep(100 * time.Millisecond) {
		run, err := client.GetRun(t.Context(), "large")
		requireNoError(t, err)
		isPublished = hasRecord(run, packPrefix)
	}
	t.Logf("the pack was published %v after the run ended", time.Since(endTime))
	for range 3 {
		timeListing("ls", *scaleRunCount+1)
		requireNoError(t, os.RemoveAll(configuration.CacheDirectory))
		timeCommand("ps, empty cache", "ps", "large")
		timeCommand("ps of a small run, empty cache", "ps", "small-0")
		timeScaleReads(t, client, requestCount)
	}
}

func timeScaleReads(t *testing.T, client *quorum.Client, requestCount int) {
	startTime := time.Now()
	opened, err := NewCatalog(Options{Client: client, CacheDirectory: t.TempDir()}).OpenRecording(t.Context(), "large")
	requireNoError(t, err)
	defer opened.Close()
	firstAccess := uint64(requestCount)
	reader, err := opened.OpenEventsAt(t.Context(), 77, firstAccess)
	requireNoError(t, err)
	for lastAccess := uint64(0); lastAccess < firstAccess+1000; {
		batch, err := reader.ReadBatch()
		requireNoError(t, err)
		lastAccess = batch[len(batch)-1].Access
	}
	requireNoError(t, reader.Close())
	t.Logf("open and read 1,000 accesses, empty cache: %v", time.Since(startTime))
	startTime = time.Now()
	requireNoError(t, forEach(t.Context(), 10, func(ctx context.Context, index int) error {
		reader, _ := opened.OpenEvents(ctx, index)
		defer reader.Close()
		for eventCount := 0; eventCount < 4*requestCount; {
			batch, err := reader.ReadBatch()
			if err != nil {
				return err
			}
			eventCount += len(batch)
		}
		return nil
	}))
	t.Logf("read 10 scripts, empty cache: %v", time.Since(startTime))
}

// scaleScript generates requests of four events, with 100 bytes of payload each way.
type scaleScript struct {
	*eventtest.Process
	encoder segment.RangeEncoder
}

func (s *scaleScript) addRequest(random *rand.Rand) {
	const padding = "state=committed owner=allocator site=ams1 vlan=0012 mtu=9000"
	key := random.IntN(1 + random.IntN(10000))
	s.SendPayload(3, fmt.Sprintf("SET device/%05d rev=%016x %s\r\n", key, random.Uint64(), padding))
	s.ReceivePayload(3, fmt.Sprintf("+OK device/%05d was=%016x %s\r\n", key, random.Uint64(), padding))
}

// encodeRange moves at most eventCount events into the encoder, and reports whether there were any.
func (s *scaleScript) encodeRange(eventCount int) bool {
	s.encoder.Reset(s.Key, s.encoder.GetSummary().NextAccessCount)
	eventCount = min(eventCount, len(s.Events))
	for index := range eventCount {
		s.encoder.Append(&s.Events[index])
	}
	s.Events = append(s.Events[:0], s.Events[eventCount:]...)
	return eventCount > 0
}

func writeScaleStream(ctx context.Context, client *quorum.Client, run string, hostIndex, scriptCount, requestCount, exitCode int) error {
	writer, err := client.OpenStream(run, fmt.Sprint("host-", hostIndex), quorum.Position{})
	if err != nil {
		return err
	}
	defer writer.Close()
	random, log, stream := rand.New(rand.NewPCG(1, uint64(hostIndex))), eventtest.NewLog(), &streamBuilder{time: time.Now()}
	scripts := make([]scaleScript, scriptCount)
	for index := range scripts {
		scripts[index].Process = log.AddScript(fmt.Sprintf("script-%d-%d", hostIndex, index), fmt.Sprint("host-", hostIndex))
		stream.addScript(scripts[index].ConnectSocket(3, "10.0.0.1:40000", "10.0.0.9:6379"))
	}
	var end quorum.Position
	for lastAccess := scripts[0].GetLastAccess() + 2*uint64(requestCount); len(stream.segments) > 0; {
		if end, err = writer.Append(stream.segments[0]); err == nil && writer.GetUnsavedBytes() > 2<<20 {
			err = writer.WaitUntilSaved(ctx, end.Length)
		}
		if err != nil {
			return err
		}
		if stream.segments = stream.segments[1:]; len(stream.segments) > 0 {
			continue
		}
		var ranges []*segment.RangeEncoder
		for index := range scripts {
			script := &scripts[index]
			for len(script.Events) < *scaleSegmentLength && script.WaitStatus == event.UnknownStatus {
				if script.addRequest(random); script.GetLastAccess() == lastAccess {
					script.ExitProcess(exitCode)
				}
			}
			if script.encodeRange(*scaleSegmentLength) {
				ranges = append(ranges, &script.encoder)
			}
		}
		if len(ranges) > 0 {
			stream.addSegment(segment.Metadata{}, ranges...)
		}
	}
	return writer.WaitUntilSaved(ctx, end.Length)
}
