package agent

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

func TestMappedFileIsOpenedWithPermissionsOfScript(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can assume another user")
	}
	directory, err := os.MkdirTemp("/dev/shm", "reprise-test-")
	if err := errors.Join(err, os.Chmod(directory, 0o755), os.Mkdir(filepath.Join(directory, "private"), 0o700)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(directory) })
	const otherGroup = 4242
	reader := credentials{UID: 65534, GID: 65534, Groups: []uint32{otherGroup}}
	for name, test := range map[string]struct {
		mode       fs.FileMode
		group      int
		isReadable bool
	}{"public": {0o644, 0, true}, "owner": {0o600, 0, false}, "root_group": {0o640, 0, false}, "own_group": {0o640, otherGroup, true}, "private/public": {0o644, 0, false}} {
		path := filepath.Join(directory, name)
		var status unix.Stat_t
		if err := errors.Join(os.WriteFile(path, []byte(name), 0o600), os.Chmod(path, test.mode), os.Chown(path, 0, test.group), unix.Stat(path, &status)); err != nil {
			t.Fatal(err)
		}
		var cache fileCache
		if _, err := cache.getBlob(path, getFileVersion(&status), credentials{}); err != nil {
			t.Errorf("root cannot read %s: %v", name, err)
		}
		if _, err := cache.getBlob(path, getFileVersion(&status), reader); (err == nil) != test.isReadable {
			t.Errorf("getBlob(%s) returned %v, expected readable: %v", name, err, test.isReadable)
		}
	}
}

func TestFIFOIsNotOpened(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	if err := unix.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := openRegularFile(path); err == nil {
		t.Error("openRegularFile accepted a FIFO")
	}
}

func FuzzDecodeSpoolFile(f *testing.F) {
	encodeFile := func(content *spoolContent) []byte {
		parts, _, _ := content.encode()
		return bytes.Join(parts, nil)
	}
	f.Add(encodeFile(&spoolContent{Run: "run", Scripts: []*event.Script{{}}, Blobs: []string{event.Hash{}.String()}, segments: [][]byte{{1}, {2, 3}}}))
	decodeFile := func(encoded []byte) (*spoolContent, error) {
		input := bytes.NewReader(encoded)
		content, err := decodeSpoolHeader(input)
		if err != nil {
			return nil, err
		}
		return content, content.readSegments(input)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		content, err := decodeFile(encoded)
		if err != nil {
			return
		}
		if again, err := decodeFile(encodeFile(content)); err != nil || again.Run != content.Run || !reflect.DeepEqual(again.segments, content.segments) {
			t.Fatalf("%+v was decoded again as %+v with error %v", content, again, err)
		}
	})
}
