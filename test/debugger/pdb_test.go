package debugger_test

import (
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// newerLibraryScript installs a pdb that imports asyncio, as that of Python 3.14 does, in the directory of a free-threaded build.
// asyncio needs the extension module _contextvars.
const newerLibraryScript = `
import os, sys
library = os.path.dirname(os.__file__)
source = open(library + "/pdb.py").read()
sys.base_prefix, sys.abiflags = sys.argv[1], "t"
directory = "%s/lib/python%d.%dt" % (sys.argv[1], *sys.version_info[:2])
os.makedirs(directory)
for name in set(os.listdir(library)) - {"pdb.py"}:
    os.symlink(library + "/" + name, directory + "/" + name)
with open(directory + "/pdb.py", "w") as module:
    module.write("import asyncio\nORIGIN = 'newer library'\n" + source)
vlan = 4711
os.chdir("/")`

func TestPdbStartsWithoutExtensionModules(t *testing.T) {
	cluster := testcluster.Start(t, "")
	cluster.RequireSuccess("record", "--required", "--run", "job", "/usr/bin/python3", "-c", newerLibraryScript, t.TempDir())
	outputs := runPrompt(t, cluster, "job", "break call chdir", "continue", "pdb", "p vlan, sys.modules['pdb'].ORIGIN", "import asyncio", "quit")
	requireContains(t, outputs[3], "(4711, 'newer library')")
	requireContains(t, outputs[4], "ModuleNotFoundError")
}

func TestLocalsBelowAFrameWithAnotherMapping(t *testing.T) {
	const source = "import os\nclass Context:\n def __getitem__(self, name): raise KeyError(name)\n" +
		"def push(vlan): os.chdir('/')\neval('push(100)', globals(), Context())"
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "job", "/usr/bin/python3", "-c", source)
	requireContains(t, runPrompt(t, cluster, "job", "break call chdir", "continue", "locals")[2], "vlan = 100")
}

func TestSecretsInVariablesAreMasked(t *testing.T) {
	const source = "import os\npassword = 'Zq%x' % 7**30\nlogin = ['admin', password]\nlong = ' ' * 1990 + password\nos.chdir('/')"
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "job", "/usr/bin/python3", "-c", source)
	variables := runPrompt(t, cluster, "job", "break call chdir", "continue", "locals")[2]
	if requireContains(t, variables, "['admin', '***']"); strings.Contains(variables, "Zq") {
		t.Errorf("the variables show a part of the password:\n%s", variables)
	}
}
