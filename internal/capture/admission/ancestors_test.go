package admission

import (
	"os"
	"os/exec"
	"testing"
)

func TestAncestorsContinueTheParent(t *testing.T) {
	child := exec.Command("true")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	ancestors := ListAncestorPIDs(uint32(child.Process.Pid)) // it stays in /proc until the wait
	if err := child.Wait(); err != nil || len(ancestors) == 0 || ancestors[0] != uint32(os.Getpid()) {
		t.Errorf("the ancestors are %v with the error %v, expected %d first", ancestors, err, os.Getpid())
	}
}
