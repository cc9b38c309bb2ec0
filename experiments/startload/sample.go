package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base32"
	encoding "encoding/binary"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// copyPrefix has the length of the prefix of the samples, so that a copy's name can replace the sample's in place.
const copyPrefix = "copy-"

// loadTime is when the first copy starts.
var loadTime time.Time

func getRunName(index int) string {
	if index < 0 {
		return fmt.Sprintf("real-%04d-20000101-000000-aaaaaa", -index)
	}
	// It has the form of a default name, for one of 3,000 scripts.
	startTime := loadTime.Add(time.Duration(float64(index) / *rate * float64(time.Second)))
	suffix := base32.StdEncoding.EncodeToString(encoding.LittleEndian.AppendUint32(nil, uint32(index)))[:6]
	return fmt.Sprintf("%s%04d-%s-%s", copyPrefix, index*7%3000, startTime.UTC().Format("20060102-150405"),
		strings.ToLower(suffix))
}

// sample is what an agent has saved of one start.
type sample struct {
	script            event.Script
	admission, events []quorum.Segment
	links             [][]quorum.Blob
}

func readSample(ctx context.Context, client *quorum.Client, name string) (*sample, error) {
	run, err := client.GetRun(ctx, name)
	if err != nil {
		return nil, err
	}
	result, sizes := &sample{}, map[string]int{}
	for _, stream := range run.Streams {
		var segments []quorum.Segment
		err = errors.Join(err, client.ReadStream(ctx, stream.GetRange(), func(next quorum.Segment, _ quorum.Position) error {
			segments = append(segments, quorum.Segment{Metadata: bytes.Clone(next.Metadata), Data: bytes.Clone(next.Data)})
			sizes["headers"], sizes["bodies"] = sizes["headers"]+len(next.Metadata), sizes["bodies"]+len(next.Data)
			return nil
		}))
		if len(segments) == 1 {
			result.admission = segments
		} else {
			result.events = segments
		}
	}
	for _, listed := range run.ListObjects() {
		if sizes["objects"] += int(listed.Size); listed.Kind == object.KindLink && storerpc.GetOwner(listed.Name) != "" {
			hashes, linkErr := client.ReadLink(ctx, listed)
			var blobs []quorum.Blob
			for _, hash := range hashes {
				blobs = append(blobs, quorum.Blob{Hash: hash, Open: newBlobSource(ctx, client, hash)})
			}
			result.links, err = append(result.links, blobs), errors.Join(err, linkErr)
			sizes["links"] += int(listed.Size)
		} else if listed.Kind == object.KindRecord {
			sizes[path.Dir(path.Dir(listed.Name))] += int(listed.Size)
		}
	}
	if err != nil || len(result.admission) == 0 {
		return nil, fmt.Errorf("read the registration and the events of run %q: %w", name, err)
	}
	header, err := segment.DecodeHeader(result.admission[0].Metadata)
	if err != nil {
		return nil, err
	}
	result.script = header.Scripts[0]
	fmt.Printf("a start has %d segments and %d links; bytes: %v\n", len(result.events), len(result.links), sizes)
	return result, nil
}

// saveCopy saves the segments at the pace of an agent. The events in their bodies keep their times.
func (s *sample) saveCopy(ctx context.Context, client *quorum.Client, name string) error {
	const flushInterval = 40 * time.Millisecond
	rewrite := s.newRewriter(name)
	// The flushes of a real start fall between other imports each time, so no two have the same links.
	blobs, links := slices.Concat(s.links...), [][]quorum.Blob{}
	mathrand.Shuffle(len(blobs), func(a, b int) { blobs[a], blobs[b] = blobs[b], blobs[a] })
	for _, link := range s.links {
		links, blobs = append(links, blobs[:len(link)]), blobs[len(link):]
	}
	for index, segments := range [][]quorum.Segment{s.admission, s.events} {
		streamName := storerpc.EarlyExpiryPrefix + rand.Text()
		open := []func(string, string) (*quorum.StreamWriter, error){client.OpenRegistrationStream, client.OpenUniqueStream}
		writer, err := open[index](name, streamName)
		if err != nil {
			return err
		}
		for position, next := range segments {
			if index == 1 && position < len(s.links) {
				err = errors.Join(err, client.SaveBlobs(ctx, name, streamName+"/", links[position]))
			}
			_, _ = writer.Append(quorum.Segment{Metadata: rewrite(next.Metadata), Data: next.Data}) // see WaitUntilSaved
			time.Sleep(time.Duration(index) * flushInterval)
		}
		err = errors.Join(err, writer.WaitUntilSaved(ctx, uint64(len(segments))))
		if index == 0 && *groupCount > 1 {
			err = errors.Join(err, writer.SaveWitness(ctx))
		}
		if writer.Close(); err != nil {
			return err
		}
	}
	return nil
}
