package agent_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"reprise/internal/capture/segment"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

const privateValue = "private-4711"

// importingScript has privateValue in its arguments, its environment, a library, a file and its output.
const importingScript = `import argparse, asyncio, decimal, email.mime.text, http.server, json, os, sys, unittest
sys.path.append(sys.argv[1])
import settings, logging.handlers, xml.dom.minidom
print(settings.value, open(os.environ["DATA"]).read(), os.urandom(4).hex())`

// findTemplates returns the templates of the segments of run.
func (h *harness) findTemplates(run string) (hashes []event.Hash) {
	listing, err := h.stores.GetRun(h.t.Context(), run)
	h.requireNoError(err)
	for _, stream := range listing.Streams {
		var chain segment.Chain
		visit := func(stored quorum.Segment, _ quorum.Position) error {
			header, _, err := new(segment.Decoder).DecodeEntry(&chain, stored.Metadata, stored.Data)
			if err == nil && header.HasTemplate() {
				hashes = append(hashes, header.Template)
			}
			return err
		}
		h.requireNoError(h.stores.ReadStream(h.t.Context(), stream.GetRange(), visit))
	}
	return hashes
}

func TestRepeatedStartIsStoredAgainstATemplateWithoutItsOwnData(t *testing.T) {
	h := startHarness(t)
	directory := filepath.Join(t.TempDir(), "site-packages")
	dataPath := filepath.Join(t.TempDir(), privateValue)
	h.requireNoError(os.Mkdir(directory, 0o700))
	settings := fmt.Appendf(nil, "value = %q", privateValue)
	h.requireNoError(os.WriteFile(filepath.Join(directory, "settings.py"), settings, 0o600))
	h.requireNoError(os.WriteFile(dataPath, []byte(privateValue), 0o600))
	var runs []string
	var output string
	var templates []event.Hash
	testcluster.WaitUntil(t, "a start has a template", func() bool {
		runs = append(runs, fmt.Sprint("run", len(runs)))
		command := h.NewCommand("record", "--required", "--run", runs[len(runs)-1], "--name", "job", "--",
			"/usr/bin/python3", "-B", "-c", importingScript, directory, privateValue)
		command.Env = append(command.Env, "DATA="+dataPath)
		output = testcluster.RequireOutput(t, command)
		h.flushRun(runs[len(runs)-1])
		templates = h.findTemplates(runs[len(runs)-1])
		return len(templates) > 0
	})
	decompressor, err := zstd.NewReader(nil)
	h.requireNoError(err)
	defer decompressor.Close()
	content, err := decompressor.DecodeAll(h.readBlob(templates[0][:]), nil)
	h.requireNoError(err)
	if bytes.Contains(content, []byte(privateValue)) || !bytes.Contains(content, []byte("/python3")) {
		t.Errorf("the template of %d bytes has the script's own data, or no library", len(content))
	}
	run := runs[len(runs)-1]
	for _, earlier := range runs[:len(runs)-1] {
		h.RequireSuccess("rm", earlier)
	}
	h.RequireSuccess("verify", run)
	h.RequireSuccess("record", "--required", "--run", run, "--name", "other", "--", "true")
	whole, subset := filepath.Join(t.TempDir(), "whole.reprise"), filepath.Join(t.TempDir(), "subset.reprise")
	h.RequireSuccess("export", run, "-o", whole)
	h.RequireSuccess("export", run, "-p", "job", "-o", subset)
	offline := testcluster.New(t)
	for _, replayed := range []string{
		h.RequireSuccess("replay", run, "-p", "job"),
		offline.RequireSuccess("replay", whole, "-p", "job"), offline.RequireSuccess("replay", subset),
	} {
		if !strings.Contains(replayed, output) {
			t.Errorf("the replay prints %q, expected %q", replayed, output)
		}
	}
}
