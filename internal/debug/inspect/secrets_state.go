package inspect

import (
	"context"
	"reflect"
	"slices"

	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/snapshot"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/internal/model/growing"
)

// savedSecrets is the state of a SecretsBuilder.
type savedSecrets struct {
	log *growing.Log
	// ended has the secrets of the processes that have been read, and running a runningSecretScan of each other whose state
	// is plain data. A process with an HTTP/2 connection, for example, is in neither and is read again.
	ended   map[int][]Secret
	running map[int][]byte
}

type runningSecretScan struct {
	position  *access.Position
	collector *secretCollector
	exchanges *exchangeTable
	tls       *traffic.TLSReader
	ssh       *traffic.SSHReader
	// pendingNumbers are the accesses of recordReader.pending.
	pendingNumbers []uint64
}

func hashSecretScanSchema() uint64 {
	return new(decode.GetCodec()).HashSchema(reflect.TypeFor[runningSecretScan]())
}

// SaveState implements recording.FileBuilder.
func (b *SecretsBuilder) SaveState(ctx context.Context) ([]byte, error) {
	codec := decode.GetCodec()
	saved := savedSecrets{&b.log, map[int][]Secret{}, map[int][]byte{}}
	for number, scan := range b.processes {
		if scan.hasEnded() {
			saved.ended[number] = scan.collector.secrets
		} else if content := scan.encodeState(codec); content != nil {
			saved.running[number] = content
		}
	}
	return new(snapshot.Codec).EncodeWithSchema(ctx, &saved, hashSecretScanSchema())
}

// encodeState returns the runningSecretScan of a process that has not ended, or nil if that is not plain data.
func (s *secretScan) encodeState(codec snapshot.Codec) []byte {
	records := s.records
	if records == nil {
		return s.packed
	}
	records.tls.Compact()
	records.ssh.Compact()
	running := runningSecretScan{
		records.reader.GetPosition(), &s.collector, &records.exchanges, records.tls, records.ssh, nil,
	}
	for _, pending := range records.pending {
		running.pendingNumbers = append(running.pendingNumbers, pending.GetNumber())
	}
	if content, err := codec.Encode(&running); err == nil {
		return content
	}
	return nil
}

// attachConnections completes a scanner that package snapshot has restored.
func (s *httpSecretScanner) attachConnections() {
	if s.multiplexed != nil {
		s.multiplexed.Attach(decode.Options{}, s.addMultiplexedRequest)
	}
	if s.database != nil {
		s.database.Attach(decode.Options{OnColumnValue: s.addColumnValue}, s.addKeyValues)
	}
	if s.gateway != nil {
		s.gateway.Attach(decode.Options{}, s.addKeyValues)
	}
}

// RestoreState implements recording.FileBuilder.
func (b *SecretsBuilder) RestoreState(ctx context.Context, log event.Log, state []byte) error {
	saved := savedSecrets{log: &b.log}
	if err := new(snapshot.Codec).DecodeWithSchema(state, &saved, hashSecretScanSchema()); err != nil {
		return err
	}
	if err := b.advanceLog(log); err != nil {
		return err
	}
	for number := range b.processes {
		if secrets, hasEnded := saved.ended[number]; hasEnded {
			b.processes[number] = newPackedScan(nil, secrets)
		} else if saved.running[number] == nil {
			b.log.GetReader(number).Rewind()
		} else if err := b.restoreScan(ctx, number, decode.GetCodec(), saved.running[number]); err != nil {
			return err
		}
	}
	b.dropEndedProcesses()
	return nil
}

func (b *SecretsBuilder) restoreScan(ctx context.Context, number int, codec snapshot.Codec, content []byte) error {
	var saved runningSecretScan
	if err := codec.Decode(content, &saved); err != nil {
		return err
	}
	reader, err := b.engine.source.OpenResumable(ctx, number, saved.position, b.log.GetReader(number))
	if err != nil {
		return err
	}
	// The readers of SSH and TLS have callbacks, so the content is decoded again into new ones.
	scan := &secretScan{records: b.engine.newRecordReader(reader, number)}
	records := scan.records
	records.pending, b.processes[number] = slices.Clone(reader.ListPending()), scan
	records.pending = slices.DeleteFunc(records.pending, func(pending *access.Access) bool {
		return !slices.Contains(saved.pendingNumbers, pending.GetNumber())
	})
	err = codec.Decode(content, &runningSecretScan{nil, &scan.collector, &records.exchanges, records.tls, records.ssh, nil})
	if err != nil {
		return err
	}
	records.tls.Attach(reader.GetTable())
	records.ssh.Attach()
	for _, scanner := range scan.collector.scanners {
		scanner.attachConnections()
	}
	return nil
}
