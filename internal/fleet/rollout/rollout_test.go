package rollout

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const crontab = "# header\nMAILTO=ops\n* * * * * root A=1 a\n@daily root b\nSHELL = \"/bin/bash\"\n\n@hourly root c"

func TestCrontabKeepsEachJobsShell(t *testing.T) {
	const expected = "# header\nMAILTO=ops\nSHELL=/bin/reprise-shell\n* * * * * root A=1 a\n@daily root b\nSHELL = \"/bin/bash\"\n\n" +
		"REPRISE_SHELL=\"/bin/bash\"\nSHELL=/bin/reprise-shell\n@hourly root c"
	if edited := editCrontab(crontab, "/bin/reprise-shell"); edited != expected {
		t.Errorf("edited crontab:\n%s", edited)
	}
	if undone := editCrontab("SHELL=/bin/reprise-shell\nREPRISE_SHELL=/bin/zsh\n@daily a\n", ""); undone != "SHELL=/bin/zsh\n@daily a\n" {
		t.Errorf("undone crontab:\n%s", undone)
	}
}

func FuzzEditCrontab(f *testing.F) {
	f.Add(crontab)
	f.Fuzz(func(t *testing.T, content string) {
		edited := editCrontab(content, "/bin/reprise-shell")
		isPlain := !strings.Contains(content, ShellName) && !strings.Contains(content, shellVariable)
		if isPlain && (editCrontab(edited, "") != content || editCrontab(edited, "/bin/reprise-shell") != edited) {
			t.Errorf("the edit of %q cannot be undone or repeated", content)
		}
	})
}

func TestDropInsFollowTheEffectiveCommands(t *testing.T) {
	root, outputDirectory := t.TempDir(), t.TempDir()
	for path, settings := range map[string]string{
		"etc/net-.service.d/record.conf":    "X-RepriseRecord=yes",
		"lib/net-sync.service":              "ExecStart=/old",
		"etc/net-sync.service":              "ExecStart=-/opt/sync \\\n  $SITE\nExecStart=audit",
		"lib/net-poll@.service":             "ExecStart=/opt/poll %i\nSyslogIdentifier=poller",
		"etc/net-poll@a.service.d/own.conf": "ExecStart=\nExecStart=/opt/special",
		"etc/net-poll@b.service.d/x.conf":   "X-RepriseRecord=no",
		"lib/net-login.service":             "ExecStart=@/bin/sh -sh",
		"lib/other.service":                 "ExecStart=/other",
	} {
		path = filepath.Join(root, path)
		_ = os.MkdirAll(filepath.Dir(path), 0o755)
		if err := os.WriteFile(path, []byte("[Service]\n"+settings), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	err := GenerateDropIns([]string{root + "/etc", root + "/lib"}, outputDirectory, "/r")
	if err == nil || !strings.HasPrefix(err.Error(), "net-login.service is not recorded") {
		t.Errorf("error: %v", err)
	}
	expected := map[string]string{
		"net-sync":   "ExecStart=-/r record -- /opt/sync \\\n  $SITE\nSyslogIdentifier=sync\nExecStart=/r record -- audit\n",
		"net-poll@":  "ExecStart=/r record -- /opt/poll %i\n",
		"net-poll@a": "ExecStart=/r record -- /opt/special\n",
		"net-poll@b": "",
	}
	for name, settings := range expected {
		content, err := os.ReadFile(filepath.Join(outputDirectory, name+".service.d", generatedName))
		if _, actual, _ := strings.Cut(string(content), "ExecStart=\n"); err != nil || actual != settings {
			t.Errorf("%s: %q, error %v", name, content, err)
		}
	}
	if entries, _ := os.ReadDir(outputDirectory); len(entries) != len(expected) {
		t.Errorf("generated %v", entries)
	}
}

func TestDropInStartsTheSameProgramOrIsRefused(t *testing.T) {
	for _, test := range []struct{ dropInName, settings, expected string }{
		{"a.conf", "ExecStart=/opt/sync \\\n# --dry-run\n  ; --debug \\\n  --all", "/r record -- /opt/sync \\\n  --all\n"},
		{"a.conf", "Environment=PATH=/opt/venv/bin\nExecStart=sh job", "/bin/sh job\n"},
		{"a.conf", "EnvironmentFile=/etc/job\nExecSearchPath=/absent\nExecStart=sh", "is not recorded"},
		{"a.conf", "RootDirectory=/jail\nExecStart=/sync", "is not recorded: RootDirectory"},
		{"a.conf", "NoExecPaths=/\nExecStart=/sync", "is not recorded: NoExecPaths"},
		{"a.conf", "RootImage=/a.raw\nRootImage=\nTemporaryFileSystem=/var:ro\nExecStart=/sync", "/r record -- /sync\n"},
		{"a.conf", "ExecStart=/sync\\\n --all\nExecStart=/audit", "SyslogIdentifier=sync\nExecStart=/r record -- /audit\n"},
		{"a.conf", "ExecStart=/sync ; /audit", "has several commands"},
		{"a.conf", `ExecStart=/bin/sh -c 'a ; b' \;`, `/r record -- /bin/sh -c 'a ; b' \;`},
		{"zzzz.conf", "ExecStart=\nExecStart=/sync", "is not recorded: zzzz.conf"},
	} {
		root, outputDirectory := t.TempDir(), t.TempDir()
		if err := errors.Join(
			os.WriteFile(root+"/job.service", []byte("[Service]\nX-RepriseRecord=yes"), 0o644), os.Mkdir(root+"/job.service.d", 0o755),
			os.WriteFile(root+"/job.service.d/"+test.dropInName, []byte("[Service]\n"+test.settings), 0o644),
		); err != nil {
			t.Fatal(err)
		}
		err := GenerateDropIns([]string{root}, outputDirectory, "/r")
		content, _ := os.ReadFile(filepath.Join(outputDirectory, "job.service.d", generatedName))
		if !strings.Contains(fmt.Sprint(string(content), err), test.expected) || (err == nil) == (content == nil) {
			t.Errorf("%q gives %q and the error %v, expected %q", test.settings, content, err, test.expected)
		}
	}
}
