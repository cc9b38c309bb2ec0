// Command pebble measures three designs for the small objects of a store, on the keys and sizes of internal/storage/store:
//
//	own      bundles, with an index in internal/storage/lsm
//	pebble   bundles, with the same index in Pebble
//	inline   the objects themselves in Pebble
//
// It loads runs of six objects with a commit every 16,384, as checkpoints do, and then reopens, reads, removes and damages them.
// journal/store-index.md has the results.
package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var (
	design   = flag.String("design", "own", "own, pebble or inline")
	runCount = flag.Int("runs", 100_000, "number of runs")
	root     = flag.String("directory", "", "an empty directory")
)

const commitInterval = 1 << 14

// objectSizes are those of two streams, a summary, two links and a manifest.
var objectSizes = []int{500, 1300, 600, 700, 80, 1000}

type archivedObject struct{ key, fingerprint, sequence, entry string }

func getRunPrefix(run int) string { return fmt.Sprintf("ojob%d-%d\x00\x01", run*7919%3000, run) }

func newObject(run, index int) archivedObject {
	digest := sha256.Sum256(fmt.Append(nil, run, index))
	head := sha256.Sum256(digest[:])
	key := getRunPrefix(run) + string(rune(index)) + hex.EncodeToString(digest[:])
	sequence := string(binary.BigEndian.AppendUint64(nil, uint64(run*len(objectSizes)+index)))
	return archivedObject{key: key, fingerprint: "f" + string(digest[:12]), sequence: sequence, entry: key[1:] + string(head[:]) + sequence + sequence + string(digest[12:])}
}

type bench struct {
	index
	open   func(string) (index, error)
	bundle *os.File
}

func getUsage() (cpu time.Duration, writtenBytes, peakMemory int64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Oublock * 512, usage.Maxrss << 10
}

// measure prints the cost of one of count steps.
func measure(name string, count int, step func(index int) error) {
	startTime := time.Now()
	startCPU, startBytes, _ := getUsage()
	for index := range count {
		if err := step(index); err != nil {
			log.Fatalf("%s: %v", name, err)
		}
	}
	cpu, writtenBytes, peakMemory := getUsage()
	fmt.Printf("%s %s: %.0f µs, %.0f µs of CPU, %d B written, peak %d MB\n", *design, name, float64(time.Since(startTime).Microseconds())/float64(count),
		float64((cpu-startCPU).Microseconds())/float64(count), (writtenBytes-startBytes)/int64(count), peakMemory/1e6)
}

func (b *bench) saveRun(run int, random *rand.ChaCha8) error {
	var content []byte
	for index, size := range objectSizes {
		next, data := newObject(run, index), make([]byte, size)
		_, _ = random.Read(data)
		if _, err := b.get(next.fingerprint); err != nil { // as each creation does
			return err
		}
		b.set(next.fingerprint, next.sequence)
		b.set("c"+next.sequence, next.entry)
		if b.set(next.key, next.entry); b.bundle == nil {
			b.set("d"+next.sequence, string(data))
		}
		content = append(content, data...)
	}
	var err error
	if b.bundle != nil {
		_, err = b.bundle.Write(content)
	}
	if (run+1)%(commitInterval/len(objectSizes)) == 0 || run == *runCount-1 {
		if err = cmp.Or(err, b.commit()); b.bundle != nil {
			err = cmp.Or(err, b.bundle.Sync())
		}
	}
	return err
}

// eraseRun returns once no file has the run's data.
func (b *bench) eraseRun(run int) error {
	var runSize int64
	for index, size := range objectSizes {
		next := newObject(run, index)
		for _, key := range []string{next.fingerprint, "c" + next.sequence, next.key, "d" + next.sequence} {
			b.set(key, "")
		}
		runSize += int64(size)
	}
	if err := b.commit(); err != nil || b.bundle == nil {
		return cmp.Or(err, b.purge("d"+newObject(run, 0).sequence, "d"+newObject(run+1, 0).sequence))
	}
	return cmp.Or(unix.Fallocate(int(b.bundle.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(run)*runSize, runSize), b.bundle.Sync())
}

// listIndexFiles returns the paths of the index's files, the largest first, and their total size.
func listIndexFiles() (paths []string, totalSize int64) {
	sizes := map[string]int64{}
	_ = filepath.WalkDir(filepath.Join(*root, "index"), func(path string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil && !entry.IsDir() {
			paths, sizes[path], totalSize = append(paths, path), info.Size(), totalSize+info.Size()
		}
		return nil
	})
	slices.SortFunc(paths, func(a, b string) int { return cmp.Compare(sizes[b], sizes[a]) })
	return paths, totalSize
}

func (b *bench) reopen(int) (err error) {
	if err = b.close(); err == nil {
		b.index, err = b.open(*root)
	}
	return err
}

func main() {
	flag.Parse()
	b, err := &bench{open: openPebbleIndex}, error(nil)
	if *design == "own" {
		b.open = openOwnIndex
	}
	if b.index, err = b.open(*root); err == nil && *design != "inline" {
		b.bundle, err = os.Create(filepath.Join(*root, "bundle"))
	}
	if err != nil {
		log.Fatal(err)
	}
	random := rand.NewChaCha8([32]byte{})
	measure("save a run", *runCount, func(run int) error { return b.saveRun(run, random) })
	measure("reopen", 1, b.reopen)
	measure("find an object", 100_000, func(int) error {
		sequence, err := b.get(newObject(rand.IntN(*runCount), 0).fingerprint)
		if entry, entryErr := b.get("c" + sequence); entry == "" {
			return cmp.Or(err, entryErr, errors.New("an object is missing"))
		}
		return nil
	})
	measure("miss an object", 100_000, func(index int) error {
		_, err := b.get(newObject(-index, 9).fingerprint)
		return err
	})
	measure("list a run", 20_000, func(int) error {
		prefix, count := getRunPrefix(rand.IntN(*runCount)), 0
		if err := b.scan(prefix, prefix+"\xff", func(string, string) { count++ }); count != len(objectSizes) {
			return cmp.Or(err, fmt.Errorf("a run has %d objects", count))
		}
		return nil
	})
	measure("erase a run", 20, func(int) error { return b.eraseRun(rand.IntN(*runCount)) })
	paths, size := listIndexFiles()
	fmt.Printf("%s index: %d files of %d MB\n", *design, len(paths), size/1e6)

	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	if err == nil {
		_, err = file.WriteAt([]byte("damage"), 100_000)
	}
	if err = cmp.Or(err, b.reopen(0)); err == nil {
		err = b.scan("a", "z", func(string, string) {})
	}
	fmt.Printf("%s after damage: %.120v\n", *design, err)
}
