package sites

// Reproducible images give all their files one time, so a FileVersion can recur with other content. The entry of such a file
// follows one with samples of that content, which the shim compares before it patches anything.

import (
	"debug/elf"
	"io"
	"slices"
	"time"
	"unsafe"

	"reprise/internal/model/event"
)

// Sample is a part of a file, padded with zeros.
type Sample struct {
	Offset  uint32
	Content [20]uint8
}

const sampleSize = int(unsafe.Sizeof(Sample{}))

// MayRecur reports whether changeTime, in nanoseconds, is as coarse as the times of SquashFS, ISO 9660 or FAT.
func MayRecur(changeTime int64) bool { return changeTime%int64(10*time.Millisecond) == 0 }

// getSampleVersion returns the Version of the entry that has the samples for v. Shims of 0.3.0 match no file with it, and skip it.
func (v FileVersion) getSampleVersion() FileVersion {
	v.Size = ^v.Size
	return v
}

func readSample(content io.ReaderAt, offset uint32) Sample {
	sample := Sample{Offset: offset}
	_, _ = content.ReadAt(sample.Content[:], int64(offset)) // after an error it matches no other sample
	return sample
}

// readSamples covers each site. Further samples tell a file from another build that has more sites.
func readSamples(content io.ReaderAt, size int64, sites []event.Site) (samples []Sample) {
	const spreadCount, margin = 16, 4
	for index := range int64(spreadCount) {
		samples = append(samples, readSample(content, uint32(min(size, event.MaxSiteOffset)*index/spreadCount)))
	}
	for _, offset := range listBuildOffsets(content) {
		samples = append(samples, readSample(content, offset))
	}
	for _, site := range sites {
		if last := samples[len(samples)-1]; site.Offset-last.Offset >= uint32(len(last.Content))-margin {
			samples = append(samples, readSample(content, site.Offset-min(site.Offset, margin)))
		}
	}
	return samples
}

// listBuildOffsets returns the offsets of the last bytes of each note, such as the build ID, and of each code section.
func listBuildOffsets(content io.ReaderAt) (offsets []uint32) {
	defer func() { _ = recover() }() // debug/elf may panic on a malformed file, which has no sites
	file, err := elf.NewFile(content)
	if err != nil {
		return nil
	}
	const maxCount, contentSize = 16, uint64(len(Sample{}.Content))
	for _, section := range listSections(file) {
		if (section.Type == elf.SHT_NOTE || isCode(section)) && len(offsets) < maxCount {
			offsets = append(offsets, uint32(section.Offset+section.FileSize-min(section.FileSize, contentSize)))
		}
	}
	return offsets
}

func matchSamples(content io.ReaderAt, samples []Sample) bool {
	return !slices.ContainsFunc(samples, func(sample Sample) bool { return readSample(content, sample.Offset) != sample })
}
