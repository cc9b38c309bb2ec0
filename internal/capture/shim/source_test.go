package shim_test

import (
	"bytes"
	"debug/elf"
	"os"
	"path/filepath"
	"testing"

	"reprise/internal/capture/shim"
	"reprise/internal/capture/shim/header"
	"reprise/internal/replay/shm"
)

const clientDirectory = "../../../client"

func TestGeneratedHeaderIsCurrent(t *testing.T) {
	committed, err := os.ReadFile(filepath.Join(clientDirectory, "generated.h"))
	if err != nil || !bytes.Equal(committed, header.Generate()) {
		t.Errorf("client/generated.h is stale (error %v); run 'go generate ./internal/capture/shim/header'", err)
	}
}

func TestShimStaysThin(t *testing.T) {
	const maxLineCount = 7700
	paths, err := filepath.Glob(filepath.Join(clientDirectory, "*.[chS]"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %v, error %v", paths, err)
	}
	lineCount := 0
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if !bytes.HasPrefix(content, []byte("// Code generated")) {
			lineCount += bytes.Count(content, []byte("\n"))
		}
	}
	if lineCount >= maxLineCount {
		t.Errorf("the shim has %d lines, expected fewer than %d", lineCount, maxLineCount)
	}
}

// Nothing relocates the shim when it starts.
func TestImagesNeedNoRelocation(t *testing.T) {
	for _, image := range []shim.Image{shim.RecordImage, shim.ReplayImage} {
		file, err := image.Open()
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		parsed, err := elf.NewFile(file)
		if err != nil {
			t.Fatal(err)
		}
		if section := parsed.SectionByType(elf.SHT_RELA); section != nil && section.Size > 0 {
			t.Errorf("the %s image has %d bytes of relocations", image, section.Size)
		}
		// client/record_identity.c overwrites the first page of the second segment.
		if data, bss := parsed.Section(".data"), parsed.Section(".bss"); image == shim.RecordImage && (data != nil || bss.Addr/4096 == parsed.Progs[1].Vaddr/4096) {
			t.Errorf("the %s image has variables in the page of its dynamic section", image)
		}
		if address := parsed.Progs[0].Vaddr; image == shim.ReplayImage && address != shm.ShimAddress {
			t.Errorf("the replay image is linked at %#x, expected %#x", address, shm.ShimAddress)
		}
	}
}
