package postgres

import "testing"

func FuzzSplitCopiedRows(f *testing.F) {
	f.Add([]byte("1\tfirst\n"), "")
	f.Add([]byte("1;\"a;b\"\n"), "CSV DELIMITER ';'")
	f.Add([]byte("PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02\xff\xff\xff\xff\x7f\x00\x00\x01a"), "")
	f.Fuzz(func(t *testing.T, content []byte, options string) {
		size := 0
		for row := range splitCopiedRows(content, options) {
			for _, value := range row {
				size += len(value)
			}
		}
		if size > len(content) {
			t.Errorf("the values have %d bytes, expected at most %d", size, len(content))
		}
	})
}
