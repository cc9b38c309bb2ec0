package operations

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"reprise/internal/admin/cluster"
	"reprise/internal/fleet/testcluster"
)

const plantedReadSize = 3 << 19

// The script reads the start of a large file, starts an excluded child, and keeps a value only in its memory.
const plantingScript = `
import hashlib, os, subprocess, sys
in_memory = hashlib.sha256(b"memory").hexdigest()
image = os.open("image", os.O_RDONLY)
for _ in range(int(sys.argv[1]) // 65536): os.read(image, 65536)
subprocess.run(["/bin/sh", "rotate_keys.sh"], check=True)
print("ready", flush=True)
sys.stdin.read()
`

var plantedNames = []string{"excluded", "memory", "read", "removed", "spooled", "unread"}

func getPlantedValue(name string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(name))) }

// appendDecompressed appends content and, recursively, that of each zstd frame at any of its offsets.
func appendDecompressed(output, content []byte, decoder *zstd.Decoder, depth int) []byte {
	output = append(output, content...)
	for magic := []byte("\x28\xb5\x2f\xfd"); depth > 0 && bytes.Contains(content, magic); content = content[1:] {
		content = content[bytes.Index(content, magic):]
		if decoder.Reset(struct{ io.Reader }{bytes.NewReader(content)}) == nil {
			decompressed, _ := io.ReadAll(decoder) // other bytes follow the frame
			output = appendDecompressed(output, decompressed, decoder, depth-1)
		}
	}
	return output
}

// findPlantedValues returns the plantedNames whose values are in the files under root.
func findPlantedValues(t *testing.T, root string) (names []string) {
	t.Helper()
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		t.Fatal(err)
	}
	defer decoder.Close()
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && entry.Type().IsRegular() {
			content, err = os.ReadFile(path)
		}
		content = appendDecompressed(nil, content, decoder, 2)
		for _, name := range plantedNames {
			if bytes.Contains(content, []byte(getPlantedValue(name))) {
				names = append(names, name)
			}
		}
		if errors.Is(err, fs.ErrNotExist) { // the nodes are running
			return nil
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func TestPlantedValuesAreOnlyWhereTheManualSays(t *testing.T) {
	t.Parallel()
	started, directory := testcluster.Start(t, "[recording]\nexclude = [\"rotate_keys\"]\n"), t.TempDir()
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	waitForValue := func(root, name string, isExpected bool) {
		t.Helper()
		testcluster.WaitUntil(t, fmt.Sprintf("whether %s has the value %q is %t", root, name, isExpected), func() bool {
			names := findPlantedValues(t, root)
			if slices.Contains(names, "excluded") || slices.Contains(names, "memory") || slices.Contains(names, "unread") {
				t.Fatalf("%s has the values %q", root, names)
			}
			return slices.Contains(names, name) == isExpected
		})
	}
	image := make([]byte, 2*plantedReadSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(image) // it never fails
	copy(image[plantedReadSize-len(getPlantedValue("read")):], getPlantedValue("read")+getPlantedValue("unread"))
	requireNoError(os.WriteFile(filepath.Join(directory, "image"), image, 0o600))
	requireNoError(os.WriteFile(filepath.Join(directory, "rotate_keys.sh"), []byte("#!/bin/sh\n/bin/echo "+getPlantedValue("excluded")+" >key\n"), 0o600))

	script := started.NewCommand("record", "--required", "--run", "kept", "--", "/usr/bin/python3", "-I", "-S", "-c", plantingScript, fmt.Sprint(plantedReadSize))
	script.Dir = directory
	input, err := script.StdinPipe()
	requireNoError(err)
	output, err := script.StdoutPipe()
	requireNoError(errors.Join(err, script.Start()))
	_, err = bufio.NewReader(output).ReadString('\n')
	requireNoError(err)

	stores := slices.DeleteFunc(started.ListNodes(), func(node cluster.NodeStatus) bool { return node.Name == "agent" })
	for _, store := range stores {
		started.StopNode(store.Name)
	}
	_, err = io.WriteString(input, getPlantedValue("spooled"))
	requireNoError(errors.Join(err, input.Close(), script.Wait()))
	waitForValue(started.LoadConfig().Agent.SpoolDirectory, "spooled", true)
	started.StopNode("agent")
	started.StartNodes()
	for _, store := range stores {
		waitForValue(store.DataDirectory, "read", true)
		waitForValue(store.DataDirectory, "spooled", true)
	}
	exportPath := filepath.Join(t.TempDir(), "kept.reprise")
	started.RequireSuccess("export", "kept", "-o", exportPath)
	waitForValue(exportPath, "read", true)

	started.RequireSuccess("record", "--required", "--run", "removed", "--", "/bin/echo", getPlantedValue("removed"))
	started.RequireSuccess("dump", "removed")
	waitForValue(stores[0].DataDirectory, "removed", true)
	started.RequireSuccess("rm", "removed")
	waitForValue(started.Home, "removed", false)
}
