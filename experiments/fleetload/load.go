package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/capture/segment"
	"reprise/internal/fleet/config"
	"reprise/internal/model/event"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// jobScript is a small cron job: five writes and reads of a database, and one request to a device.
const jobScript = `exec 3<>/dev/tcp/$0/17379 4<>/dev/tcp/127.77.100.100/$1
for index in 1 2 3 4 5; do
  printf 'SET vlan/KEY00000/%d VALUE0000000000\r\n' "$index" >&3; read -r _ <&3
  printf 'GET vlan/KEY00000/%d\r\n' "$index" >&3; read -r _ <&3; read -r _ <&3
done
printf 'PING\r\n' >&4; read -r _ <&4`

const deviceCount, jobNameCount = 20000, 3000

// load saves copies of one recorded start of jobScript.
type load struct {
	script  event.Script
	samples []event.ClockSample
	key     event.ProcessKey
	events  []event.Event
	blobs   []quorum.Blob

	reader     *quorum.Client
	hosts      []*quorum.Client
	startCount int
}

// servePeers answers for the database and the device of jobScript.
func (f *fleet) servePeers() (devicePort string, stop func()) {
	database, device := requireValue(net.Listen("tcp", f.getAddress(17379))), requireValue(net.Listen("tcp", "127.77.100.100:0"))
	go servePeer(database)
	go servePeer(device)
	return fmt.Sprint(device.Addr().(*net.TCPAddr).Port), func() { requireSuccess(errors.Join(database.Close(), device.Close())) }
}

func servePeer(listener net.Listener) {
	replies := map[byte]string{'S': "+OK\r\n", 'G': "$15\r\nVALUE0000000000\r\n", 'P': "+PONG\r\n"}
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			for lines := bufio.NewScanner(connection); lines.Scan(); {
				requireValue(connection.Write([]byte(replies[lines.Bytes()[0]])))
			}
		}()
	}
}

func (f *fleet) getLoad(ctx context.Context) *load {
	if f.load != nil {
		return f.load
	}
	f.startAgents(1)
	name := "template-" + rand.Text()
	devicePort, stopPeers := f.servePeers()
	defer stopPeers()
	f.runCommand(getHostName(0), "record", "--required", "--run", name, "--", "bash", "-c", jobScript, f.address, devicePort)
	f.runCommand("admin", "seal", name)
	f.load = &load{reader: requireValue(quorum.DialCluster(requireValue(config.LoadHome(f.getHome("admin"))), config.ClientName))}
	f.load.readTemplate(ctx, name)
	var probes sync.WaitGroup
	for range *hostCount {
		host := requireValue(quorum.DialCluster(requireValue(config.LoadHome(f.getHome(getHostName(0)))), config.AgentName))
		f.load.hosts = append(f.load.hosts, host)
		for _, storeName := range host.GetStoreNames() {
			probes.Go(func() { _, _ = host.GetStatus(ctx, storeName) }) // only to connect
		}
	}
	probes.Wait()
	return f.load
}

func (l *load) readTemplate(ctx context.Context, name string) {
	for _, stream := range requireValue(l.reader.GetRun(ctx, name)).Streams {
		var chain segment.Chain
		requireSuccess(l.reader.ReadStream(ctx, stream.GetRange(), func(entry quorum.Segment, _ quorum.Position) error {
			l.addSegment(ctx, requireValue(new(segment.Decoder).DecodeWholeEntry(&chain, entry.Metadata, entry.Data)))
			return nil
		}))
	}
}

func (l *load) addSegment(ctx context.Context, decoded *segment.Segment) {
	if len(decoded.Scripts) > 0 {
		l.script = decoded.Scripts[0]
	}
	if len(decoded.ClockSamples) > 0 {
		l.samples = decoded.ClockSamples
	}
	for index, summary := range decoded.Ranges {
		l.key, l.events = summary.Key, append(l.events, decoded.Events[index]...)
		for _, hash := range summary.Blobs {
			var content bytes.Buffer
			requireSuccess(l.reader.ReadBlob(ctx, quorum.Hash(hash), &content))
			l.blobs = append(l.blobs, quorum.Blob{Hash: quorum.Hash(hash), Open: quorum.NewBytesContent(content.Bytes())})
		}
	}
}

// encodeEvents encodes the template's events with the script's ID and time, and with a device, key and value of its own.
func (l *load) encodeEvents(script *event.Script, index, device int) quorum.Segment {
	shift, isFailed := int64(script.StartTime.Sub(l.script.StartTime)), (index+1)%*failureInterval == 0
	address := net.IP{127, 78, byte(100 + device/150), byte(100 + device%150)} // its text has the length of the template's
	replacements := [][2][]byte{{{127, 77, 100, 100}, address}, {[]byte("127.77.100.100"), []byte(address.String())},
		{[]byte("KEY00000"), fmt.Appendf(nil, "KEY%05d", device)}, {[]byte("VALUE0000000000"), fmt.Appendf(nil, "VALUE%010d", index)}}
	var encoder segment.RangeEncoder
	encoder.Reset(event.ProcessKey{Script: script.ID, Number: l.key.Number}, 0)
	for _, e := range l.events {
		if e.Time != 0 {
			e.Time += shift
		}
		for _, pair := range replacements {
			if bytes.Contains(e.Buffers, pair[0]) {
				e.Buffers = bytes.ReplaceAll(e.Buffers, pair[0], pair[1])
			}
		}
		if isFailed && e.Kind == event.KindEnd {
			e.Result = 1 << 8
		} else if isFailed && e.Kind == event.KindEntry && e.Call == syscall.SYS_EXIT_GROUP {
			e.Arguments[0] = 1
		}
		encoder.Append(&e)
	}
	samples := slices.Clone(l.samples)
	for index := range samples {
		samples[index].Monotonic += shift
		samples[index].Realtime += shift
	}
	return encodeSegment(segment.Metadata{ClockSamples: samples}, &encoder)
}

func encodeSegment(metadata segment.Metadata, ranges ...*segment.RangeEncoder) quorum.Segment {
	metadata.Time = time.Now().UnixNano()
	header, body := segment.Split(requireValue(segment.Encode(&metadata, ranges)), object.MaxMetadataSize)
	return quorum.Segment{Metadata: header, Data: body}
}

func saveSegments(ctx context.Context, writer *quorum.StreamWriter, times *durations, segments ...quorum.Segment) {
	defer times.addSince(time.Now())
	var end quorum.Position
	for _, next := range segments {
		end = requireValue(writer.Append(next))
	}
	requireSuccess(writer.WaitUntilSaved(ctx, end.Length))
}

// saveStart returns the run's name. A few devices, and so their keys, are far busier than the others.
func (l *load) saveStart(ctx context.Context, index int, saveTimes *durations) string {
	script, host := l.script, l.hosts[index%len(l.hosts)]
	device := int(math.Pow(deviceCount, mathrand.Float64()))
	_, _ = rand.Read(script.ID[:])
	script.Name, script.Host, script.StartTime = fmt.Sprint("job", index%jobNameCount), fmt.Sprint("host", index%5000), time.Now()
	script.Run = script.GenerateRunName()
	script.BootID = event.FormatBootID(l.script.GetKernelID(), script.Host)
	registration, streamName := encodeSegment(segment.Metadata{Scripts: []event.Script{script}}), rand.Text()
	admissions := requireValue(host.OpenUniqueStream(script.Run, rand.Text()))
	events := requireValue(host.OpenUniqueStream(script.Run, streamName))
	saveSegments(ctx, admissions, saveTimes, registration)
	for events.SaveBlobs(ctx, streamName+"/", l.blobs) != nil {
		time.Sleep(retry.MaxDelay)
	}
	saveSegments(ctx, events, saveTimes, registration, l.encodeEvents(&script, index, device))
	time.AfterFunc(3*time.Second, func() {
		admissions.Close()
		events.Close()
	})
	return script.Run
}

// saveStarts saves -rate starts per second until done is closed, and calls onSaved after each.
func (l *load) saveStarts(ctx context.Context, done <-chan struct{}, onSaved func(index int, run string)) *durations {
	var starts sync.WaitGroup
	defer starts.Wait()
	saveTimes := new(durations)
	for dueTime := time.Now(); ; l.startCount++ {
		dueTime = dueTime.Add(time.Duration(float64(time.Second) / *startRate))
		select {
		case <-done:
			return saveTimes
		case <-time.After(time.Until(dueTime)):
		}
		index := l.startCount
		starts.Go(func() { onSaved(index, l.saveStart(ctx, index, saveTimes)) })
	}
}
