package player

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestLinkInTheStandardLibraryGivesNoOtherFile(t *testing.T) {
	root := t.TempDir()
	library, private := filepath.Join(root, "lib", "python3.11"), filepath.Join(root, "id_rsa")
	if err := errors.Join(os.MkdirAll(library, 0o700), os.WriteFile(private, []byte("key"), 0o600),
		os.WriteFile(filepath.Join(library, "pdb.py"), []byte("code"), 0o600), os.Symlink(private, filepath.Join(library, "cmd.py"))); err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]string{"pdb.py": "code", "cmd.py": ""} {
		if actual := string(readStandardModule(filepath.Join(library, name))); actual != expected {
			t.Errorf("%s has the content %q, expected %q", name, actual, expected)
		}
	}
}
