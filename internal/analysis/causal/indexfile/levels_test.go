package indexfile

import "testing"

func FuzzDecodeLevels(f *testing.F) {
	var process processLevels
	process.savedAccess = 3
	process.addStep(LevelStep{Level: 2, Access: 4, EnteredCount: 9, Phase: PhaseExit})
	f.Add(append([]byte{1, byte(len(process.encoded))}, process.encoded...))
	f.Fuzz(func(t *testing.T, content []byte) {
		byPosition, stepCount := map[int][]LevelStep{}, 0
		_ = DecodeLevels(content, 0, func(int) bool { return true }, byPosition)
		for _, steps := range byPosition {
			stepCount += len(steps)
		}
		if stepCount > len(content) {
			t.Fatalf("%d bytes gave %d steps", len(content), stepCount)
		}
	})
}
