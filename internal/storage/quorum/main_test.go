package quorum_test

import (
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"
)

// TestMain lowers the default of -parallel, as in package retention: 32 tests at once run over 120 stores in this process.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(8, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}
