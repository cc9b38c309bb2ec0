package rollout

import (
	"fmt"
	"slices"
	"testing"

	"reprise/testbed/knownissue"
)

func TestLaterOverrideOfAnInstanceReplacesThatOfItsTemplate(t *testing.T) {
	const reset = "[Service]\nExecStart=\n"
	directories := writeUnitFiles(t, map[string]string{
		"etc/sync@.service":                 "[Service]\nExecStart=/job\n",
		"etc/sync@.service.d/override.conf": reset + "ExecStart=/template\n",
	})
	units, err := loadAfterRollout(t, directories, "*",
		map[string]string{"sync@new.service.d/override.conf": reset + "ExecStart=/instance\n"})
	if err != nil {
		t.Fatal(err)
	}
	if commands := units["sync@new.service"].commands; !slices.Equal(commands, []string{"/instance"}) {
		err = fmt.Errorf("the instance runs %q", commands)
	}
	knownissue.ExpectFailure(t, "rollout-overrides-instance-override", "/template", err)
}
