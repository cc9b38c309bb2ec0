package differential

import "testing"

const mapFileScript = `/usr/bin/python3 -Sc 'import mmap, os, signal, sys
shared = mmap.mmap(os.open("small", os.O_RDONLY), 0, prot=mmap.PROT_READ)
`

// mappingScripts use a new file through a shared read-only mapping.
var mappingScripts = map[string]string{
	"write":       mapFileScript + `print(shared[9], os.write(1, shared), file=sys.stderr)'; exit`,
	"writev":      mapFileScript + `os.writev(1, [b"start", memoryview(shared)[5000:], shared])'; exit`,
	"closed-pipe": mapFileScript + `while True: os.write(1, shared)' 2>/dev/null | head -n 1; echo "${PIPESTATUS[@]}"`,
	"truncation": `{ ` + mapFileScript + `print(shared[0], flush=True)
os.truncate("small", 0); shared[9]'; } 2>/dev/null; exit`,
	"ignored-trap": mapFileScript + `signal.signal(signal.SIGTRAP, signal.SIG_IGN); print(shared[1])
signal.signal(signal.SIGTRAP, print); signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
print(shared[2], len(signal.pthread_sigmask(signal.SIG_BLOCK, [])), signal.sigpending())'; exit`,
	// The buffer starts in anonymous memory and ends in a file that MAP_FIXED has placed behind it.
	"adjacent": mapFileScript + `import ctypes
region, map_fixed = mmap.mmap(-1, 8192), 0x10
address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(region)) + 4096)
ctypes.CDLL(None).mmap(address, 4096, mmap.PROT_READ, mmap.MAP_SHARED | map_fixed, os.open("small", os.O_RDONLY), 0)
print(os.write(os.open("copy", os.O_WRONLY | os.O_CREAT), region), file=sys.stderr)'; exit`,
}

func TestSharedMappingChangesNoStatusOutputOrFile(t *testing.T) {
	compareScripts(t, outputs, mappingScripts)
}
