package scenario

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/check/isolation"
	"reprise/internal/debug/inspect"
)

var (
	// machinePaths must agree with this machine's libraries and users.
	machinePaths = []string{"/etc/ld.so.cache", "/etc/nsswitch.conf", "/etc/passwd", "/etc/group", "/etc/ssl/openssl.cnf"}
	// authorityBundles are the system's trusted certificates on common distributions.
	authorityBundles = []string{"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt", "/etc/ssl/cert.pem"}
)

// fileSet has the files of one host, by their paths on this machine.
type fileSet map[string]isolation.File

func (s fileSet) addFile(file isolation.File) {
	file.Path = isolation.ResolvePath(file.Path)
	s[file.Path] = file
	for directory := path.Dir(file.Path); !file.IsAbsent && directory != "/"; directory = path.Dir(directory) {
		delete(s, directory) // the file implies it
	}
}

func (s fileSet) listFiles() []isolation.File {
	return slices.SortedFunc(maps.Values(s), func(first, second isolation.File) int { return strings.Compare(first.Path, second.Path) })
}

func (s fileSet) readFile(filePath string) []byte {
	if file, isRestored := s[isolation.ResolvePath(filePath)]; isRestored {
		return file.Content
	}
	content, _ := os.ReadFile(filePath) // a missing file is empty
	return content
}

func (s fileSet) isBelowAbsent(filePath string) bool {
	for directory := isolation.ResolvePath(filePath); directory != "/"; directory = path.Dir(directory) {
		if s[directory].IsAbsent {
			return true
		}
	}
	return false
}

func (b *builder) addHosts(ctx context.Context) error {
	if err := b.generateKeys(); err != nil {
		return err
	}
	scriptsByHost := map[int][]*recordedScript{}
	for index, script := range b.recorded {
		registration := b.analyzer.Processes[script.processes[0]].Script
		host := slices.IndexFunc(b.Hosts, func(host isolation.Host) bool { return host.Name == registration.Host })
		if host < 0 {
			host, b.Hosts = len(b.Hosts), append(b.Hosts, isolation.Host{Name: registration.Host})
		}
		for _, text := range registration.HostAddresses {
			if address, err := netip.ParseAddr(text); err == nil && !slices.Contains(b.Addresses, address) {
				b.Addresses = append(b.Addresses, address)
			}
		}
		b.Scripts[index].Host, scriptsByHost[host] = host, append(scriptsByHost[host], script)
	}
	for index := range b.Hosts {
		files, err := b.restoreFiles(ctx, scriptsByHost[index])
		if err != nil {
			return err
		}
		entries := fmt.Sprintf("\n%s\n127.0.1.1 %s\n", strings.Join(b.hostEntries, "\n"), b.Hosts[index].Name)
		files.addFile(
			isolation.File{Path: "/etc/hosts", Mode: 0o644, Content: slices.Concat(files.readFile("/etc/hosts"), []byte(entries))},
		)
		b.Hosts[index].Files = files.listFiles()
	}
	return nil
}

// restoreFiles returns each file as the scripts of a host first saw it.
func (b *builder) restoreFiles(ctx context.Context, scripts []*recordedScript) (fileSet, error) {
	files, histories := fileSet{}, map[string][]*observation{}
	for _, script := range scripts {
		for _, observed := range script.observations {
			if cleaned := path.Clean(observed.path); path.IsAbs(cleaned) && cleaned != "/" &&
				!isolation.IsKernelPath(isolation.ResolvePath(cleaned)) &&
				!isolation.IsKernelPath(cleaned) {
				histories[cleaned] = append(histories[cleaned], observed)
			}
		}
	}
	lacksProgram := false
	for _, filePath := range slices.Sorted(maps.Keys(histories)) {
		history := histories[filePath]
		slices.SortStableFunc(history, func(first, second *observation) int { return cmp.Compare(first.time, second.time) })
		b.noteChanges(filePath, history)
		if !files.isBelowAbsent(filePath) {
			lacksProgram = !b.restoreFile(files, filePath, history, scripts[0].start) || lacksProgram
		}
	}
	for _, script := range scripts {
		files.addFile(isolation.File{Path: script.WorkingDirectory, Mode: fs.ModeDir})
		if err := b.restoreCode(ctx, files, script, lacksProgram); err != nil {
			return nil, err
		}
	}
	for _, bundle := range authorityBundles {
		if content := files.readFile(bundle); len(content) > 0 && b.UsesEncryption {
			files.addFile(isolation.File{Path: bundle, Mode: 0o644, Content: b.Keys.AddTrust(bundle, content)})
		}
	}
	return files, nil
}

// restoreFile returns false if neither the machine nor the observations have the content of a file that existed.
func (b *builder) restoreFile(files fileSet, filePath string, history []*observation, start time.Time) (isAvailable bool) {
	first := history[0]
	_, statErr := os.Lstat(filePath)
	isChanged := slices.ContainsFunc(history, func(observed *observation) bool { return observed.isChanged })
	isMachineFile := inspect.IsLibraryPath(isolation.ResolvePath(filePath)) || strings.Contains(filePath, "/__pycache__") ||
		slices.Contains(machinePaths, filePath)
	if isChanged && path.Dir(filePath) != "/" {
		files.addFile(isolation.File{Path: path.Dir(filePath), Mode: fs.ModeDir})
	}
	switch fileType := first.status.Mode & unix.S_IFMT; {
	case first.state == stateUnknown, isMachineFile && (statErr == nil || first.state == stateAbsent):
	case first.state == stateAbsent:
		if isChanged || !strings.HasPrefix(isolation.ResolvePath(filePath), "/usr/") { // the machine may have more programs
			files[path.Join(isolation.ResolvePath(path.Dir(filePath)), path.Base(filePath))] = isolation.File{
				Path: path.Join(isolation.ResolvePath(path.Dir(filePath)), path.Base(filePath)), IsAbsent: true,
			}
		}
	case fileType == unix.S_IFDIR && statErr != nil:
		files.addFile(isolation.File{Path: filePath, Mode: fs.ModeDir})
	}
	index := slices.IndexFunc(history, func(observed *observation) bool { return observed.showsContentOf(first) })
	if first.state != stateExists || index < 0 {
		if isChanged && first.state != stateAbsent && !isMachineFile {
			b.undoChanges(files, history)
		}
		if first.status.IsRegular() { // an edit may replace a module that was loaded from its cache
			b.addOriginal(filePath, nil)
		}
		isMissing := statErr != nil && first.state == stateExists && (first.status.IsRegular() || first.status.Mode == 0)
		if isMissing && first.status.IsRegular() && first.status.Mode&0o111 == 0 && !isMachineFile && !strings.Contains(filePath, ".so") {
			files.addFile(isolation.File{Path: filePath, Mode: 0o644})
		}
		return !isMissing
	}
	status := history[index].status
	content := history[index].content[:status.Size]
	file := isolation.File{
		Path:    filePath,
		Mode:    fs.FileMode(status.Mode).Perm(),
		Content: content,
		Age:     max(start.Sub(time.Unix(0, status.ModificationTime)), 0),
	}
	if b.UsesEncryption {
		file.Content = b.Keys.AddTrust(filePath, content)
	}
	if statErr != nil || !isMachineFile || !bytes.Equal(file.Content, content) {
		files.addFile(file)
	}
	b.addOriginal(filePath, content)
	return true
}

func (b *builder) addOriginal(filePath string, content []byte) {
	resolved := isolation.ResolvePath(filePath)
	b.originals[resolved] = append(b.originals[resolved], content)
}

// restoreCode adds the code that no process has read: modules that were loaded from a cache and, if includesRuntime, the programs
// and libraries that the machine lacks.
func (b *builder) restoreCode(ctx context.Context, files fileSet, script *recordedScript, includesRuntime bool) error {
	for _, process := range script.processes {
		codeFiles, err := b.analyzer.ListCodeFiles(ctx, process, includesRuntime)
		if err != nil {
			return err
		}
		for _, code := range codeFiles {
			_, statErr := os.Lstat(code.Path)
			restored := files[isolation.ResolvePath(code.Path)]
			if code.IsComplete && restored.Content == nil && !files.isBelowAbsent(code.Path) && (statErr != nil || !code.IsRuntime) &&
				!isolation.IsKernelPath(code.Path) {
				files.addFile(isolation.File{Path: code.Path, Mode: 0o755, Content: code.Content})
				b.addOriginal(code.Path, code.Content)
			}
		}
	}
	return nil
}
