package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"reprise/internal/recording"
)

// usage is the mean of the stores.
type usage struct{ ownSeconds, childSeconds, writtenBytes, memoryBytes float64 }

func (f *fleet) measureUsage() (mean usage) {
	count := float64(len(f.stores))
	for _, store := range f.stores {
		process, _ := procfs.NewProc(store.Process.Pid)
		statistics, _ := process.Stat()
		counters, _ := process.IO()
		mean.ownSeconds += statistics.CPUTime() / count
		mean.writtenBytes += float64(counters.WriteBytes) / count
		mean.memoryBytes += float64(statistics.ResidentMemory()) / count
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", store.Process.Pid))
		for _, path := range paths {
			text, _ := os.ReadFile(path)
			for _, word := range strings.Fields(string(text)) {
				pid, _ := strconv.Atoi(word)
				child, _ := procfs.NewProc(pid)
				statistics, _ := child.Stat()
				mean.childSeconds += statistics.CPUTime() / count
			}
		}
	}
	return mean
}

func fetchIndexDelay() (seconds float64) {
	response, err := http.Get("http://127.0.0.1:17501/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	if match := regexp.MustCompile(`\nreprise_store_start_index_delay_seconds (\S+)`).FindSubmatch(text); match != nil {
		seconds, _ = strconv.ParseFloat(string(match[1]), 64)
	}
	return seconds
}

// estimateSealedCount looks at a sample of the first count runs. One that has expired counts too.
func (f *fleet) estimateSealedCount(ctx context.Context, count int) int {
	const sampleCount = 24
	results := make(chan bool)
	for index := range sampleCount {
		go func() {
			run, err := f.client.GetRun(ctx, getRunName(index*count/sampleCount))
			results <- err == nil && (len(run.Streams) == 0 || recording.HasSeal(run))
		}()
	}
	sealedCount := 0
	for range sampleCount {
		if <-results {
			sealedCount++
		}
	}
	return sealedCount * count / sampleCount
}

// timeListing prints the time until a command ends, or until its first row if stopsAtFirstRow is set.
func timeListing(stopsAtFirstRow bool, arguments ...string) {
	command, startTime, rowCount := newCommand("admin", arguments...), time.Now(), 0
	output, err := command.StdoutPipe()
	if err = errors.Join(err, command.Start()); err != nil {
		log.Print(err)
		return
	}
	for rows := bufio.NewScanner(output); (rowCount == 0 || !stopsAtFirstRow) && rows.Scan(); {
		rowCount++
	}
	seconds := time.Since(startTime).Seconds()
	_ = output.Close() // a command that is blocked in a write ignores the signal
	stopProcess(command)
	cpuTime := command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	fmt.Printf("%v: %d rows in %.1f s, with %.1f s of CPU time\n", arguments, rowCount, seconds, cpuTime.Seconds())
}

// reportProgress saves the load, and prints a line every 5 s until the stores have nothing left to do.
func (f *fleet) reportProgress(ctx context.Context, selectSample func(index int) *sample) error {
	var savedCount, maxDuration atomic.Int64
	total, startTime, initial := int(*rate*duration.Seconds()), time.Now(), f.measureUsage()
	loadTime = startTime
	failures := make(chan error, total)
	go func() {
		for index := range total {
			dueTime := startTime.Add(time.Duration(float64(index) / *rate * float64(time.Second)))
			time.Sleep(time.Until(dueTime))
			go func() {
				copied := *selectSample(index)
				if *lossGap > 0 && index%*lossGap == 0 {
					copied.events = copied.events[:len(copied.events)-1]
				}
				if err := copied.saveCopy(ctx, f.client, getRunName(index)); err != nil {
					failures <- err
				}
				savedCount.Add(1)
				maxDuration.Store(max(maxDuration.Load(), int64(time.Since(dueTime))))
			}()
		}
	}()
	for text := range strings.FieldsFuncSeq(*listTimes, func(character rune) bool { return character == ',' }) {
		second, err := strconv.Atoi(text)
		if err != nil {
			return fmt.Errorf("-list: %w", err)
		}
		time.AfterFunc(time.Duration(second)*time.Second, func() {
			timeListing(true, "ls", "--json")
			timeListing(false, "ls", "--json", "--failed")
		})
	}
	fmt.Println("second  saved  slowest  sealed  expired  index lag  store ms  child ms  written kB  memory MB")
	for range time.Tick(5 * time.Second) {
		saved, current, elapsed := int(savedCount.Load()), f.measureUsage(), time.Since(startTime)
		sealed, expired, lag := f.estimateSealedCount(ctx, saved), f.countExpiredRuns(), fetchIndexDelay()
		starts := float64(max(saved, 1)) / float64(*groupCount)
		fmt.Printf("%6.0f %6d %8.1f %7d %8d %10.1f %9.2f %9.2f %11.0f %10.0f\n", elapsed.Seconds(), saved,
			time.Duration(maxDuration.Swap(0)).Seconds(), sealed, expired, lag,
			1000*(current.ownSeconds-initial.ownSeconds)/starts, 1000*(current.childSeconds-initial.childSeconds)/starts,
			(current.writtenBytes-initial.writtenBytes)/starts/1000, current.memoryBytes/1e6)
		switch {
		case len(failures) > 0:
			return <-failures
		case sealed == total && lag < 3 && (expired >= total || *retention >= 10*time.Minute):
			return nil
		case elapsed > *duration+*timeout:
			return fmt.Errorf("the stores have not finished within -timeout %v", *timeout)
		}
	}
	return nil
}
