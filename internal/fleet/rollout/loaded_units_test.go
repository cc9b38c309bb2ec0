package rollout

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// writeUnitFiles creates a link for each content that starts with "->", and returns the directories etc and lib.
func writeUnitFiles(t *testing.T, contents map[string]string) []string {
	t.Helper()
	root := t.TempDir()
	for name, content := range contents {
		path := filepath.Join(root, name)
		err := os.MkdirAll(filepath.Dir(path), 0o755)
		if target, isLink := strings.CutPrefix(content, "->"); isLink {
			err = errors.Join(err, os.Symlink(filepath.Join(root, target), path))
		} else {
			err = errors.Join(err, os.WriteFile(path, []byte(content), 0o644))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return []string{root + "/etc", root + "/lib"}
}

// loadAfterRollout marks the services that match pattern, and loads all units with the generated drop-ins.
// Each of laterDropIns is added after the generator has run.
func loadAfterRollout(t *testing.T, directories []string, pattern string, laterDropIns map[string]string,
) (_ map[string]*loadedUnit, markErr error) {
	t.Helper()
	_, markErr = MarkServices(directories, directories[0], pattern, false)
	outputDirectory, dropIns := t.TempDir(), map[string]string{}
	err := GenerateDropIns(directories, outputDirectory, "/r")
	for _, path := range findFiles([]string{outputDirectory}, "*/*") {
		content, readErr := os.ReadFile(path)
		dropIns[strings.TrimPrefix(path, outputDirectory+"/")], err = string(content), errors.Join(err, readErr)
	}
	err = errors.Join(err, writeDropIns(directories[0], laterDropIns))
	units, loadErr := loadUnits(directories, dropIns)
	if err = errors.Join(err, loadErr); err != nil {
		t.Fatal(err)
	}
	return units, markErr
}

func TestServiceRunsTheCommandThatSystemdHadLoaded(t *testing.T) {
	const (
		right, wrong = "[Service]\nExecStart=\nExecStart=/right\n", "[Service]\nExecStart=\nExecStart=/wrong\n"
		override     = "ExecStart=\nExecStart=/wrong\n"
	)
	directories := writeUnitFiles(t, map[string]string{
		"lib/link.service": wrong, "etc/link.service": "->deploy/production.service", "deploy/production.service": right,
		"etc/header.service": right, "etc/header.service.d/override.conf": override,
		"etc/hidden.service": right, "etc/hidden.service.d/.disabled.conf": wrong,
		"lib/a-dash@.service": wrong, "etc/a-@.service.d/site.conf": right, "etc/x.target.wants/a-dash@1.service": "",
		"lib/poll@.service": wrong, "etc/poll@.service.d/a.conf": right, "lib/poll@1.service.d/a.conf": wrong,
	})
	units, err := loadAfterRollout(t, directories, "*", nil)
	if err != nil {
		t.Error(err)
	}
	for _, name := range []string{"link", "header", "hidden", "a-dash@1", "poll@1"} {
		loaded := units[name+serviceSuffix]
		if loaded == nil || !slices.Equal(loaded.commands, []string{"/r record -- /right"}) {
			t.Errorf("%s is %+v, expected the recorded command /right", name, loaded)
		}
	}
}

func TestRolloutClosesNoOrderingCycle(t *testing.T) {
	const command = "[Service]\nExecStart=/job\n"
	directories := writeUnitFiles(t, map[string]string{
		"lib/" + agentName: "[Unit]\nAfter=network.target\n" + command, "lib/network.target": "[Unit]\n",
		"lib/sysinit.target":      "[Unit]\nDefaultDependencies=no\n",
		"etc/net-routes.service":  "[Unit]\nBefore=network.target\n" + command,
		"etc/net-link@.service":   "[Unit]\nBefore=network.target\n" + command,
		"etc/net-early.service":   "[Unit]\nDefaultDependencies=no\nBefore=sysinit.target\n" + command,
		"etc/net-modules.service": command,
		"etc/firewall.service":    "[Unit]\nAfter=net-modules.service\nBefore=network.target\n" + command,
		"etc/net-sync.service":    command,
	})
	units, err := loadAfterRollout(t, directories, "net-*", nil)
	for _, name := range []string{"net-routes", "net-link@", "net-early", "net-modules"} {
		name += serviceSuffix
		if err == nil || !strings.Contains(err.Error(), name+" is not recorded: it is ordered before") ||
			slices.Contains(units[name].predecessors, agentName) {
			t.Errorf("%s is %+v, and the error is %v", name, units[name], err)
		}
	}
	if recorded := units["net-sync.service"]; !slices.Contains(recorded.predecessors, agentName) {
		t.Errorf("net-sync.service is %+v, expected it after the agent", recorded)
	}
}

func TestDropInThatIsAddedWithoutAReloadOverridesTheCommand(t *testing.T) {
	const later = "[Service]\nExecStart=\nExecStart=/later\n"
	directories := writeUnitFiles(t, map[string]string{
		"etc/sync@.service": "[Service]\nExecStart=/job\n", "etc/site.service": "[Service]\n",
		"etc/site.service.d/10-site.conf": "[Service]\nExecStart=/job\n",
	})
	units, err := loadAfterRollout(t, directories, "*",
		map[string]string{"sync@new.service.d/override.conf": later, "site.service.d/20-later.conf": later})
	for name, expected := range map[string]string{"sync@": "/r record -- /job", "sync@new": "/later", "site": "/later"} {
		if loaded := units[name+serviceSuffix]; err != nil || !slices.Equal(loaded.commands, []string{expected}) {
			t.Errorf("%s is %+v with the error %v, expected the command %s", name, loaded, err, expected)
		}
	}
}

func TestServiceThatAGeneratedMountMayRequireDoesNotWaitForTheAgent(t *testing.T) {
	units, err := loadAfterRollout(t, writeUnitFiles(t, map[string]string{
		"etc/unlock.service": "[Unit]\nDefaultDependencies=no\n[Service]\nExecStart=/job\n",
	}), "unlock", nil)
	if loaded := units["unlock.service"]; err != nil || slices.Contains(loaded.predecessors, agentName) ||
		!slices.Equal(loaded.commands, []string{"/r record -- /job"}) {
		t.Errorf("the service is %+v with the error %v, expected it recorded and without an order", loaded, err)
	}
}

func FuzzParseUnitDump(f *testing.F) {
	f.Add("\t-> Unit a.service:\n\t\tAfter: b.target (origin-file)\n\t\t-> ExecStart:\n\t\t\tCommand Line: /a\n")
	f.Fuzz(func(t *testing.T, dump string) {
		if units := parseUnitDump([]byte(dump)); len(units) > strings.Count(dump, "-> Unit ") {
			t.Errorf("%q has the units %v", dump, units)
		}
	})
}
