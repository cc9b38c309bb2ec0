// Startindex measures the summaries of starts and their index.
//
// It summarizes an export of the cron fleet, copies those summaries with later times and other keys into an index on disk,
// and times queries. journal/start-index.md has the results.
//
//	startindex -starts 1000000 EXPORT_FILE DIRECTORY
//
// A store whose data directory has DIRECTORY as runs/ uses that index, beside its real runs.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/summarize"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/recording/causes"
	"reprise/internal/storage/disk"
	"reprise/internal/storage/lsm"
)

var formatVersion = flag.Int("version", 0, "the formatVersion of package startindex, without which a store discards the index")

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func summarizeExport(ctx context.Context, path string) (summaries []*activity.Summary) {
	cacheDirectory := requireValue(os.MkdirTemp("", "startindex"))
	defer os.RemoveAll(cacheDirectory)
	opened := requireValue(recording.NewCatalog(recording.Options{CacheDirectory: cacheDirectory}).OpenRecording(ctx, path))
	defer opened.Close()
	summarizer := summarize.New(requireValue(eventtest.CopyLog(ctx, opened)), nil)
	startTime, useCount, size := time.Now(), 0, 0
	for _, rootIndex := range summarizer.ListScripts() {
		summary := requireValue(summarizer.SummarizeScript(ctx, rootIndex, summarize.Options{NeedsMessage: true}))
		summaries, useCount, size = append(summaries, summary), useCount+len(summary.Uses), size+len(summary.Encode())
	}
	count := len(summaries)
	fmt.Printf("%d starts, each: %v to decode, %d uses, %d bytes\n", count, time.Since(startTime)/time.Duration(count), useCount/count,
		size/count)
	return summaries
}

// copySummary gives the copy one of 500 hosts, and keys with a Zipf distribution.
func copySummary(original *activity.Summary, number int, startTime time.Time, keys *rand.Zipf) *activity.Summary {
	summary, keySuffix := *original, fmt.Sprint(keys.Uint64())
	summary.Run, summary.Host = fmt.Sprintf("%s-%s-%06x", summary.Name, startTime.Format("20060102-150405"),
		number), fmt.Sprint("node", number%499)
	binary.LittleEndian.PutUint64(summary.Script[:], uint64(number)*0x9e3779b97f4a7c15)
	summary.Uses = slices.Clone(summary.Uses)
	for index := range summary.Uses {
		use := &summary.Uses[index]
		use.Peer = strings.Replace(use.Peer, original.Host, summary.Host, 1)
		if use.Kind == activity.KindKey && !use.HasFlag(activity.FlagLocal|activity.FlagImplied) && keySuffix != "0" {
			use.Target += keySuffix
		}
	}
	summary.CorrectClock(startTime.Sub(summary.Lifetime.Start.GetWallTime()))
	summary.ClockOffset = 0
	return &summary
}

func fillIndex(index activity.Index, originals []*activity.Summary, startCount int) (last []*activity.Summary) {
	const startInterval, maxChangeSize = 5 * time.Millisecond, 16 << 20
	random, startTime := rand.New(rand.NewPCG(1, 1)), time.Now()
	keys, firstTime := rand.NewZipf(random, 1.1, 1, 100_000), startTime.Add(-time.Duration(startCount)*startInterval)
	for number := range startCount {
		summary := copySummary(originals[random.IntN(len(originals))], number, firstTime.Add(time.Duration(number)*startInterval), keys)
		if number >= startCount-100 {
			last = append(last, new(*summary))
		}
		summary.MessageTokens = nil
		index.ReplaceSummary(nil, summary)
		if index.Tree.GetChangeSize() > maxChangeSize || number == startCount-1 {
			index.Tree.Freeze()
			requireValue(0, index.Tree.Commit(fmt.Appendf(nil, `{"Version":%d,"Cursors":{}}`, *formatVersion)))
			for isMerged := true; isMerged; {
				isMerged = requireValue(index.Tree.Compact(nil))
			}
		}
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	fmt.Printf("%v to index a start, with merges; %d MiB of heap\n", time.Since(startTime)/time.Duration(startCount), memory.HeapAlloc>>20)
	return last
}

func timeQueries(ctx context.Context, index activity.Index, subjects []*activity.Summary) {
	var durations []time.Duration
	var memberCounts []int
	for _, subject := range subjects {
		startTime := time.Now()
		memberCounts = append(memberCounts, len(requireValue(causes.Select(ctx, index, subject, causes.Options{})).Members))
		durations = append(durations, time.Since(startTime))
	}
	slices.Sort(durations)
	slices.Sort(memberCounts)
	middle := len(subjects) / 2
	fmt.Printf("causal set: median %v and %d starts, at most %v\n", durations[middle], memberCounts[middle], slices.Max(durations))
	for _, substrings := range [][]string{nil, {"no such key"}} {
		startTime := time.Now()
		scan := &activity.Scan{Interval: activity.Interval{End: activity.MaxTime}, Substrings: substrings}
		result := requireValue(index.RunQuery(ctx, &activity.Query{Scan: scan}))
		fmt.Printf("one page of a scan for %q: %v, %d rows\n", substrings, time.Since(startTime), len(result.ScannedRows))
	}
}

func main() {
	startCount := flag.Int("starts", 1_000_000, "number of starts in the index")
	if flag.Parse(); flag.NArg() != 2 {
		log.Fatal("expected an export file and a directory")
	}
	ctx := context.Background()
	directory := requireValue(disk.Lock(flag.Arg(1)))
	defer directory.Unlock()
	requireValue(0, disk.EmptyDirectory(directory, "starts"))
	index := activity.Index{Tree: lsm.New(lsm.Options{Disk: directory, Directory: "starts"})}
	timeQueries(ctx, index, fillIndex(index, summarizeExport(ctx, flag.Arg(0)), *startCount))
}
