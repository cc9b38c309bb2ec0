package inspect

import (
	"context"
	"encoding/gob"
	"errors"
	"hash/maphash"
	"io"
	"maps"
	"math"
	"os"
	"runtime"
	"slices"

	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
	"reprise/internal/model/growing"
	"reprise/internal/model/masking"
	"reprise/internal/model/task"
)

// SecretsBuilder writes what WriteSecrets would for the successive recordings of a run, and reads each event once.
// It implements recording.FileBuilder.
type SecretsBuilder struct {
	file      *os.File
	log       growing.Log
	engine    *Engine
	processes []*secretScan // by number
	// plainArgvHashes has, by number, that of a command line of the process in which there is no secret.
	plainArgvHashes []uint64
	// open has, ascending, the numbers of the processes that have not been read to their end.
	open []int
	// localCounts has, by script, the number of extensions that will not give it to a task.
	localCounts    map[event.ScriptID]int
	taskEventCount uint64
}

// secretScan is the state of one process. records and packed are nil after its end.
type secretScan struct {
	records   *recordReader
	collector secretCollector
	// packed is a result of encodeState that replaces records. The collector then has only the result of listSecrets.
	packed []byte
}

func newPackedScan(packed []byte, secrets []Secret) *secretScan {
	return &secretScan{collector: secretCollector{secrets: secrets}, packed: packed}
}

// emptyScan stands for each process that has ended without a secret. It is never modified.
var emptyScan secretScan

func (s *secretScan) hasEnded() bool { return s != nil && s.records == nil && s.packed == nil }

// NewSecretsBuilder returns a builder that writes to file.
func NewSecretsBuilder(file *os.File) *SecretsBuilder {
	builder := &SecretsBuilder{file: file, localCounts: map[event.ScriptID]int{}, taskEventCount: defaultTaskEventCount}
	builder.engine = newEngine(&builder.log)
	return builder
}

// Extend reads the new events of log.
func (b *SecretsBuilder) Extend(ctx context.Context, log event.Log) error {
	err := b.advanceLog(log)
	local := b.open
	if err == nil && task.CountRemoteCores(ctx) > 0 {
		local, err = b.extendInTasks(ctx, b.open)
	}
	if err != nil {
		return err
	}
	// A parent saves the descriptors of its children, which would otherwise read it again from its start.
	for _, generation := range b.listGenerations(local) {
		if err := parallel.RunWithLimit(ctx, len(generation), runtime.GOMAXPROCS(0), func(_ context.Context, index int) error {
			return b.extendProcess(ctx, generation[index])
		}); err != nil {
			return err
		}
	}
	b.dropEndedProcesses()
	return nil
}

func (b *SecretsBuilder) dropEndedProcesses() {
	b.open = slices.DeleteFunc(b.open, func(number int) bool {
		hasEnded := b.processes[number].hasEnded()
		if hasEnded {
			b.log.ReleaseReader(number)
			b.hasPlainArgv(number, b.engine.Processes[number].Argv) // so that Finish need not search it
			if len(b.processes[number].collector.secrets) == 0 {
				b.processes[number] = &emptyScan
			}
		}
		return hasEnded
	})
}

// listGenerations returns numbers by the number of their ancestors.
func (b *SecretsBuilder) listGenerations(numbers []int) (generations [][]int) {
	for _, number := range numbers {
		depth := 0
		for index := number; b.engine.Processes[index].Parent != event.NoParent; depth++ {
			index = b.engine.Processes[index].Parent
		}
		for len(generations) <= depth {
			generations = append(generations, nil)
		}
		generations[depth] = append(generations[depth], number)
	}
	return generations
}

func (b *SecretsBuilder) advanceLog(log event.Log) error {
	if err := b.log.Advance(log); err != nil {
		return err
	}
	for index, process := range log.ListProcesses() {
		if process.EventCount > 0 {
			b.log.AddProcess(index)
		}
	}
	b.addProcesses()
	return nil
}

// addProcesses takes in the processes that have been added to the log.
func (b *SecretsBuilder) addProcesses() {
	b.engine.Processes = b.log.ListProcesses()
	b.engine.source.AddProcesses()
	b.engine.sshSource.ForgetProcesses()
	for len(b.processes) < len(b.engine.Processes) {
		b.open, b.processes = append(b.open, len(b.processes)), append(b.processes, nil)
		b.plainArgvHashes = append(b.plainArgvHashes, 0)
	}
}

func (b *SecretsBuilder) extendProcess(ctx context.Context, number int) error {
	events := b.log.GetReader(number)
	defer events.Close()
	events.SetContext(ctx)
	if b.processes[number] == nil {
		reader, err := b.engine.source.OpenResumable(ctx, number, nil, events)
		if err != nil {
			return err
		}
		b.processes[number] = &secretScan{
			records: b.engine.newRecordReader(reader, number), collector: *newSecretCollector(0, &event.Process{}),
		}
	} else if packed := b.processes[number].packed; packed != nil {
		if err := b.restoreScan(ctx, number, decode.GetCodec(), packed); err != nil {
			return err
		}
	}
	for scan := b.processes[number]; scan.records != nil; {
		record, err := scan.records.readRecord(ctx)
		if err == nil {
			err = scan.collector.addRecord(ctx, record)
		}
		switch {
		case errors.Is(err, growing.ErrPaused):
			return nil
		case errors.Is(err, io.EOF):
			scan.records, scan.collector = nil, secretCollector{secrets: scan.collector.secrets}
			b.engine.source.ForgetTables(number)
		case err != nil:
			return err
		}
	}
	return nil
}

// Finish writes the secrets of log, which may also be older than an earlier one.
func (b *SecretsBuilder) Finish(ctx context.Context, log event.Log) (size int64, err error) {
	getNumber := b.log.GetNumber
	if err := b.Extend(ctx, log); errors.Is(err, growing.ErrDeclined) {
		numbers := b.findNumbers(log)
		if numbers == nil {
			return 0, err
		}
		getNumber = func(index int) int { return numbers[index] }
	} else if err != nil {
		return 0, err
	}
	secrets, err := b.collectSecrets(ctx, log.ListProcesses(), getNumber)
	if err != nil {
		return 0, err
	}
	output := io.NewOffsetWriter(b.file, 0)
	if err := gob.NewEncoder(output).Encode(secrets); err != nil {
		return 0, err
	}
	return output.Seek(0, io.SeekCurrent)
}

// collectSecrets takes the number of each process that has events.
func (b *SecretsBuilder) collectSecrets(
	ctx context.Context, processes []event.Process, getNumber func(index int) int,
) ([]Secret, error) {
	const chunkLength = 4096
	chunks := make([][]Secret, (len(processes)+chunkLength-1)/chunkLength)
	err := parallel.RunWithLimit(ctx, len(chunks), runtime.GOMAXPROCS(0), func(ctx context.Context, chunk int) error {
		for index := chunk * chunkLength; index < min((chunk+1)*chunkLength, len(processes)); index++ {
			process, scan, isPlain := &processes[index], &emptyScan, false
			if process.EventCount > 0 {
				scan, isPlain = b.processes[getNumber(index)], b.hasPlainArgv(getNumber(index), process.Argv)
			}
			found, err := scan.listSecrets(ctx)
			if err != nil {
				return err
			} else if isPlain && len(found) == 0 {
				continue
			}
			collector := newSecretCollector(index, process)
			for _, secret := range found {
				if secret.Access <= getLastAccess(process) {
					collector.addValues(secret.Access, secret.Source, []string{secret.Value})
				}
			}
			chunks[chunk] = append(chunks[chunk], collector.secrets...)
		}
		return nil
	})
	return slices.Concat(chunks...), err
}

// hasPlainArgv reports whether argv has no secret. It does not search the same one of a process again.
func (b *SecretsBuilder) hasPlainArgv(number int, argv []string) bool {
	hash := uint64(len(argv) + 1)
	for _, argument := range argv {
		hash = maphash.Comparable(argvSeed, [2]uint64{hash, maphash.String(argvSeed, argument)})
	}
	if b.plainArgvHashes[number] != hash && len(masking.ListArgvSecrets(argv)) == 0 {
		b.plainArgvHashes[number] = hash
	}
	return b.plainArgvHashes[number] == hash
}

var argvSeed = maphash.MakeSeed()

// findNumbers returns the number of each process of a log that is older than the builder's own, or nil unless the
// builder has read all its events.
func (b *SecretsBuilder) findNumbers(log event.Log) (numbers []int) {
	known := make(map[event.ProcessKey]int, len(b.engine.Processes))
	for number := range b.engine.Processes {
		known[b.engine.Processes[number].Key] = number
	}
	numbers = []int{}
	for _, process := range log.ListProcesses() {
		number, isKnown := known[process.Key]
		if process.EventCount > 0 && (!isKnown || b.engine.Processes[number].EventCount < process.EventCount) {
			return nil
		}
		numbers = append(numbers, number)
	}
	return numbers
}

// getLastAccess returns the number of the last access of a process that is running, and otherwise no limit.
func getLastAccess(process *event.Process) uint64 {
	if index := slices.IndexFunc(process.Gaps, func(gap event.Gap) bool { return gap.Kind == event.GapStillRunning }); index >= 0 {
		return process.Gaps[index].FirstAccess - 1
	}
	return math.MaxUint64
}

// listSecrets includes the secrets of the accesses that have not exited, and leaves the scan as it is.
func (s *secretScan) listSecrets(ctx context.Context) ([]Secret, error) {
	if s.records == nil || len(s.records.pending) == 0 {
		return s.collector.secrets, nil
	}
	collector := newSecretCollector(0, &event.Process{})
	collector.secrets, collector.isSeen = slices.Clone(s.collector.secrets), maps.Clone(s.collector.isSeen)
	exchanges := exchangeTable{byKey: map[exchangeKey]*exchange{}}
	for key, last := range s.records.exchanges.byKey {
		exchanges.byKey[key] = &exchange{sent: slices.Clone(last.sent), received: slices.Clone(last.received), isSending: last.isSending}
	}
	for _, made := range s.records.pending {
		record := Record{AccessNumber: made.GetNumber(), Access: made, Description: made.Description, reader: s.records}
		exchanges.addRecord(&record)
		if err := collector.addRecord(ctx, &record); err != nil {
			return nil, err
		}
	}
	return collector.secrets, nil
}

// GetStableSize returns 0, since the list is small and is written whole.
func (b *SecretsBuilder) GetStableSize() int64 { return 0 }

// Close releases the readers.
func (b *SecretsBuilder) Close() { b.log.Close() }
