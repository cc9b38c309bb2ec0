package faultcheck

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"reprise/testbed/driver"
	"reprise/testbed/tracecheck"
)

// raceJudge checks the combination of the concurrent writers' runs against the service's log.
type raceJudge struct {
	*judge
	recording string
	names     []string
	hasGap    bool
}

func (j *judge) checkRace(ctx context.Context) error {
	requests, err := readJSON[[]request](filepath.Join(j.Directory, requestsFile))
	if err != nil || len(requests) == 0 {
		return err
	}
	recordings, err := driver.Query[driver.Recording](ctx, j.Client, "seal", j.Run+"-race", "--runs", getConcurrentWriterRun(j.Run, "*"))
	if err != nil {
		return err
	}
	r := raceJudge{judge: j, recording: recordings[0].ID, hasGap: recordings[0].GapCount > 0}
	rows, rowError := driver.Query[Row](ctx, j.Client, "dump", "--reveal", r.recording)
	edges, edgeError := driver.Query[driver.Edge](ctx, j.Client, "edges", r.recording)
	if err := errors.Join(rowError, edgeError); err != nil {
		return err
	}
	history := newHistory(j.verdict, requests, rows)
	r.names = slices.Sorted(maps.Keys(history.concurrentWriters))
	for name, concurrentWriter := range history.concurrentWriters {
		accessLog := &AccessLog{Name: name}
		_, isHostLost := j.expectation.LostHosts[accessLog.GetHost()]
		accessLog.IsComplete = !isHostLost
		j.expectation.checkGaps(j.verdict, accessLog, concurrentWriter.gaps)
	}
	orderings := history.listOrderings()
	checkListing(j.verdict, orderings, edges)
	confidenceCounts := history.checkLabels(j.verdict, edges)
	j.verdict.setEvidence(Order, "%d concurrent writers, %d requests, %d true orderings, edges %v", len(r.names), len(requests), len(orderings), confidenceCounts)
	for _, ordering := range orderings {
		edges = append(edges, driver.Edge{From: ordering.from.String(), To: ordering.completion.String()})
	}
	return r.checkReplays(ctx, edges)
}

// checkReplays replays all concurrent writers, also on any workers, and then every second one, whose order passes through stand-ins.
func (r raceJudge) checkReplays(ctx context.Context, edges []driver.Edge) error {
	err := r.checkReplay(ctx, edges, r.names)
	if r.Workers != "" {
		err = errors.Join(err, r.checkReplay(ctx, edges, r.names, "--all-workers", "--workers", r.Workers))
	}
	if r.hasGap {
		return err
	}
	var subset []string
	for pair := range slices.Chunk(r.names, 2) {
		subset = append(subset, pair[0])
	}
	return errors.Join(err, r.checkReplay(ctx, edges, subset))
}

// checkReplay requires each concurrent writer's original output, or its start if there is a gap, and a trace that honors edges.
func (r raceJudge) checkReplay(ctx context.Context, edges []driver.Edge, names []string, flags ...string) error {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	directory, err := os.MkdirTemp(r.Directory, "race")
	if err != nil {
		return err
	}
	description, tracePath := fmt.Sprint("replay of ", names, flags), filepath.Join(directory, "trace")
	replay, err := r.Client.Replay(ctx, r.recording, directory, slices.Concat([]string{"--trace", tracePath}, selectScripts(names), flags)...)
	if err != nil {
		return err
	}
	if r.hasGap && replay.ExitStatus != driver.ExitGap {
		r.verdict.addViolation(Replay, "%s: exit status %d, expected a halt at a gap: %s", description, replay.ExitStatus, replay.Describe())
	}
	for _, name := range names {
		original, originalError := os.ReadFile(getOutputPath(r.Directory, name)) // that of a destroyed host is missing
		output, _ := os.ReadFile(getOutputPath(directory, name))                 // a missing file is empty output
		if !r.hasGap {
			if err := replay.CheckScript(name, driver.Result{Stdout: string(original), ExitStatus: concurrentWriterExitStatus}); err != nil {
				r.verdict.addViolation(Replay, "%s: %v", description, err)
			}
		} else if originalError == nil && !bytes.HasPrefix(original, output) {
			r.verdict.addViolation(Replay, "%s: the output of %s is not the start of the original", description, name)
		}
	}
	trace, err := os.ReadFile(tracePath)
	if err != nil {
		return err
	}
	if r.hasGap {
		edges = selectCompletedEdges(edges, trace)
	}
	var lines bytes.Buffer
	for _, edge := range edges {
		_ = json.NewEncoder(&lines).Encode(edge) // neither the type nor the buffer can fail
	}
	listAccesses := func(accessRange string) ([]byte, error) {
		listing, err := r.Client.NewCommand("dump", r.recording, "--json", accessRange).RunSuccessfully(ctx)
		return []byte(listing.Stdout), err
	}
	result, err := tracecheck.CheckTraceWithResults(listAccesses, bytes.NewReader(trace), &lines)
	if err != nil || result.ViolationCount > 0 {
		r.verdict.addViolation(Order, "%s, in %s: %+v, error %v", description, directory, result, err)
	}
	return nil
}

// selectCompletedEdges returns the edges whose later access, and gate, have an exit in the trace of a halted replay.
func selectCompletedEdges(edges []driver.Edge, trace []byte) []driver.Edge {
	hasExit := map[string]bool{"": true}
	for line := range strings.Lines(string(trace)) {
		var event struct {
			driver.DumpRow
			Phase string `json:"phase"`
		}
		if json.Unmarshal([]byte(line), &event) == nil && event.Phase == "exit" {
			hasExit[event.GetAccessName()] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(edges), func(edge driver.Edge) bool { return !hasExit[edge.To] || !hasExit[edge.Gate] })
}
