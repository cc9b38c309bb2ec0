package main

// The runs are those of 3,000 cron scripts over 70 hours. Each has two streams, a link to 20 shared blobs of code, a manifest
// with its link, and a summary. It uses one database and a device of Zipf popularity, and one in 2,000 fails.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

const (
	scriptCount, deviceCount = 3000, 2000
	failureInterval          = 2000
	period                   = 70 * time.Hour
	writerCount, writtenKey  = 4, "inventory"
	concurrency              = 512
	database                 = "10.0.0.9:5432"
)

func getDevice(index int) string { return fmt.Sprintf("10.1.%d.%d:22", index/250, index%250) }

func newBlob(data []byte) quorum.Blob {
	return quorum.Blob{Hash: sha256.Sum256(data), Open: quorum.NewBytesContent(data)}
}

// smallRun is what an agent saves of one script.
type smallRun struct {
	quorum.Run
	script  *eventtest.Process
	device  string
	endTime time.Time
}

func saveStreams(ctx context.Context, client *quorum.Client, index int, endTime time.Time, exitCode int) (*smallRun, error) {
	number, name := mathrand.IntN(scriptCount), rand.Text()
	r := &smallRun{device: getDevice(int(math.Pow(deviceCount, mathrand.Float64())) - 1), endTime: endTime}
	r.Name, r.script = fmt.Sprintf("job%d-%d", number, index), eventtest.NewLog().AddScript(fmt.Sprint("job", number), fmt.Sprint("10.2.0.", number%250))
	_, _ = rand.Read(r.script.Script.ID[:])
	r.script.Key.Script, r.script.Script.Run, r.script.Script.StartTime = r.script.Script.ID, r.Name, endTime.Add(-3*time.Second)
	r.script.ConnectSocket(3, "10.2.0.1:40000", database).ConnectSocket(4, "10.2.0.1:40001", r.device)
	for range 10 {
		r.script.SendPayload(3, "GET "+rand.Text()).ReceivePayload(3, rand.Text())
	}
	eventCount := len(r.script.ExitProcess(exitCode).Events)
	var failures []error
	for _, stream := range []*recordingtest.StreamBuilder{
		(&recordingtest.StreamBuilder{Name: "a" + name, Time: endTime}).AddScript(r.script),
		(&recordingtest.StreamBuilder{Name: "e" + name, Time: endTime}).AddScript(r.script).AddEvents(r.script, 0, eventCount, eventCount),
	} {
		writer, err := client.OpenStream(r.Name, stream.Name, quorum.Position{})
		if err != nil {
			return nil, err
		}
		saved := quorum.Object{Info: object.Info{Key: object.Key{Run: r.Name, Name: stream.Name}}}
		for _, segment := range stream.Segments {
			saved.Position, _ = writer.Append(segment) // WaitUntilSaved reports an error
		}
		r.Streams, failures = append(r.Streams, saved), append(failures, writer.WaitUntilSaved(ctx, saved.Length))
		writer.Close()
	}
	var code []quorum.Blob
	for file := range 20 {
		code = append(code, newBlob(fmt.Appendf(nil, "file %d of version %d", file, max(file-17, 0)*number%50)))
	}
	return r, errors.Join(append(failures, client.SaveBlobs(ctx, r.Name, "e"+name+"/", code))...)
}

// template is a real seal of one run, from which those of the others are derived, since a million seals would take long.
type template struct {
	summary  recording.Summary
	manifest recording.Manifest
}

func newTemplate(ctx context.Context, client *quorum.Client, exitCode int) (t template, err error) {
	cache, err := os.MkdirTemp("", "manyruns")
	defer os.RemoveAll(cache)
	r, saveErr := saveStreams(ctx, client, -1-exitCode, time.Now(), exitCode)
	if err = cmp.Or(err, saveErr); err == nil {
		t.summary, err = recording.NewCatalog(recording.Options{Client: client, CacheDirectory: cache}).SealRun(ctx, r.Name)
	}
	var manifest bytes.Buffer
	if err == nil {
		err = client.ReadBlob(ctx, quorum.Hash(t.summary.Recording), &manifest)
	}
	return t, cmp.Or(err, json.Unmarshal(manifest.Bytes(), &t.manifest))
}

func (t template) sealRun(ctx context.Context, client *quorum.Client, r *smallRun) error {
	manifest, summary := t.manifest, t.summary
	manifest.Runs, manifest.Peers = []string{r.Name}, []string{database, r.device}
	manifest.Streams, manifest.Scripts = slices.Clone(manifest.Streams), append(manifest.Scripts[:0:0], *r.script.Script)
	for index, saved := range r.Streams {
		stream := &manifest.Streams[index]
		stream.Run, stream.Name, stream.Head, stream.ByteCount, stream.LastTime = r.Name, saved.Name, recording.Hash(saved.Head), saved.Size, r.endTime.UnixNano()
	}
	encoded, err := json.Marshal(manifest)
	blob := newBlob(encoded)
	summary.Recording, summary.Runs, summary.Input, summary.Peers = recording.Hash(blob.Hash), manifest.Runs, recording.HashRun(&r.Run), manifest.Peers
	summary.StartTime, summary.EndTime, summary.Hosts = r.script.Script.StartTime.UTC(), r.endTime.UTC(), []string{r.script.Script.Host}
	data, summaryErr := json.Marshal(summary)
	if err = cmp.Or(err, summaryErr, client.SaveBlobs(ctx, r.Name, blob.Hash.String()+"/manifest/", []quorum.Blob{blob})); err != nil {
		return err
	}
	return client.PutRecord(ctx, r.Name, fmt.Sprintf("seal1/%s/%d", blob.Hash, summary.Version), data)
}

// saveWriter saves an unsealed run that sets writtenKey in Redis at startTime.
func saveWriter(ctx context.Context, client *quorum.Client, startTime time.Time) error {
	script := eventtest.NewLog().AddScript("writer", "10.2.0.1")
	_, _ = rand.Read(script.Script.ID[:])
	script.Key.Script, script.Script.Run, script.Script.StartTime = script.Script.ID, "writer-"+rand.Text(), startTime
	script.SetTime(time.Duration(startTime.UnixNano())).ConnectSocket(3, "10.2.0.1:40000", "10.0.0.8:6379")
	script.SendPayload(3, fmt.Sprintf("*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$1\r\n1\r\n", len(writtenKey), writtenKey))
	eventCount := len(script.ReceivePayload(3, "+OK\r\n").ExitProcess(0).Events)
	stream := &recordingtest.StreamBuilder{Name: rand.Text(), Time: startTime.Add(time.Second)}
	return stream.AddScript(script).AddEvents(script, 0, eventCount, eventCount).Save(ctx, client, script.Script.Run)
}

func saveRuns(ctx context.Context, client *quorum.Client, count int) (err error) {
	var templates [2]template
	for exitCode := range templates {
		if templates[exitCode], err = newTemplate(ctx, client, exitCode); err != nil {
			return err
		}
	}
	firstTime := time.Now().Add(-period)
	for index := range writerCount {
		if err := saveWriter(ctx, client, firstTime.Add(period/writerCount*time.Duration(index))); err != nil {
			return err
		}
	}
	return parallel.RunWithLimit(ctx, count, concurrency, func(ctx context.Context, index int) error {
		exitCode := (index%failureInterval + 1) / failureInterval
		r, err := saveStreams(ctx, client, index, firstTime.Add(period/time.Duration(count)*time.Duration(index)), exitCode)
		if err != nil {
			return err
		}
		return templates[exitCode].sealRun(ctx, client, r)
	})
}
