package retention

import (
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"

	"reprise/internal/storage/store/storetest"
)

// TestMain lowers the default of -parallel. Each test runs three to nine stores in this process, and under the race
// detector the 150 stores of 32 tests contend so much that a restart can exceed its timeout.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(8, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	os.Exit(storetest.RunWithFilesInMemory(m))
}
