package debugger_test

import (
	"os/exec"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// Each secret starts with LEAK, and none but that of settings.py is in the recording.
const scriptWithSecrets = `import settings
class Proxy(type):
    def __getattribute__(self, name): raise RuntimeError(name)
proxies = [Proxy("Opaque", (), {})()]
def log_in(stored, derived, listed, encoded, callback, token=None):
    long = "x" * 1990 + derived
    longer = "x" * 7493 + derived
    {}[derived]
def run():
    password, passwords, secret_bytes = "leak-aaaa1".upper(), ["leak-bbbb2".upper()], b"leak-cccc3".upper()
    log_in(settings.PASSWORD, password, passwords[0], secret_bytes, len)
print(settings.PASSWORD)
run()
`

func TestSecretsInVariablesAreMasked(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t), t.TempDir()
	settingsPath := writeFile(t, directory, "settings.py", "PASSWORD = 'LEAK-dddd4'\n")
	testcluster.RequireOutput(t, exec.Command(systemPython, "-m", "compileall", settingsPath))
	cluster.RunCommand("record", "--run", "python", "--", systemPython, writeFile(t, directory, "login.py", scriptWithSecrets))
	cluster.RequireSuccess("record", "--run", "shell", "--", "bash", "-c", `a=leak; printf -v pw %s-5555 ${a^^}; copy=$pw; echo`)

	outputs := runPrompt(t, cluster, "python", "postmortem", "locals", "print [derived]", "up", "locals")
	requireContains(t, outputs[1], "derived = '***'", "token = None", "callback = <built-in function len>")
	pdb := cluster.NewCommand("debug", "python")
	pdb.Stdin = strings.NewReader("postmortem\npdb\np longer\nquit\n")
	outputs = append(outputs, testcluster.RequireOutput(t, pdb), cluster.RequireSuccess("grep", "LEAK-d", "python"))
	outputs = append(outputs, runPrompt(t, cluster, "shell", "break call write", "continue", "locals", "print <$copy>")...)
	requireContains(t, strings.Join(outputs, ""), "x***'", `copy = "***"`, "<***>")
	for _, output := range outputs {
		if strings.Contains(output, "LEAK") {
			t.Errorf("a secret is not masked in:\n%s", output)
		}
	}
}
