package sites

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"reprise/internal/model/event"
)

const libcPath = "/lib/x86_64-linux-gnu/libc.so.6"

func requireOutput(t testing.TB, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", name, err, output)
	}
	return string(output)
}

// assemble returns a stripped library in which each of parts lies between runs of ordinary code. The first run starts its entry point.
func assemble(t testing.TB, parts ...string) []byte {
	t.Helper()
	const code = "\n.text\n.rept 100\nadd %rcx, %rax\n.endr\n"
	path := filepath.Join(t.TempDir(), "library")
	if err := os.WriteFile(path+".s", []byte(".globl _start\n_start:"+code+strings.Join(parts, code)+code), 0o600); err != nil {
		t.Fatal(err)
	}
	requireOutput(t, "gcc", "-shared", "-nostdlib", "-s", "-e", "_start", "-o", path, path+".s")
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

// libc has vector instructions of every encoding. objdump is the reference.
func TestInstructionSizesAgreeWithObjdump(t *testing.T) {
	t.Parallel()
	checkedCount, rejected := 0, regexp.MustCompile(`^((in|out|cli|sti)\b|add +%al,\(%rax\))`)
	for line := range strings.Lines(requireOutput(t, "objdump", "--disassemble", "--insn-width=15", "--section=.text", libcPath)) {
		fields := strings.Split(line, "\t")
		if len(fields) < 3 || strings.HasPrefix(fields[1], "9b ") { // objdump joins fwait with the next instruction
			continue
		}
		var code []byte
		if _, err := fmt.Sscanf(strings.ReplaceAll(fields[1], " ", ""), "%x", &code); err != nil {
			t.Fatalf("%q: %v", line, err)
		}
		if size, _ := measureInstruction(append(code, 1, 1, 1, 1)); size != len(code) && !rejected.MatchString(fields[2]) {
			t.Fatalf("%q has the size %d", line, size)
		}
		checkedCount++
	}
	if checkedCount < 100_000 {
		t.Errorf("only %d instructions were checked", checkedCount)
	}
}

func TestScanFindsInstructions(t *testing.T) {
	t.Parallel()
	content := assemble(t, "rdtsc", "rdtscp", "rdrand %r9w", "rdseed %eax", "rdpid %rcx", "cpuid", "xgetbv", "mov $0xffffffffff600400, %rax\ncall *%rax",
		".section .noptrdata, \"aw\"\n.balign 8\n.quad 0xffffffffff600000, 0xffffffffff600001")
	sites, err := Scan(bytes.NewReader(content))
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, site := range sites {
		actual = append(actual, fmt.Sprintf("%x %x %v", content[site.Offset:][:2], site.Value, site.IsIdentity))
	}
	expected := []string{"0f31 f4 false", "0f01 f4 false", "0fc7 f4 false", "0fc7 f4 false", "0fc7 f4 false", "0fa2 f4 false", "0f01 fa true", "60ff f4 false", "60ff f4 false"}
	if !slices.Equal(actual, expected) {
		t.Errorf("found %q, expected %q", actual, expected)
	}
}

func TestScanNeedsNoSectionHeaders(t *testing.T) {
	t.Parallel()
	const tableOffsetField, sectionCountField = 0x28, 0x3c // e_shoff; e_shnum and e_shstrndx
	scanStripped := func(content []byte) ([]event.Site, error) {
		clear(content[tableOffsetField:][:8])
		clear(content[sectionCountField:][:4])
		return Scan(bytes.NewReader(content))
	}
	if sites, err := scanStripped(assemble(t, "rdtsc\nret\n.quad 0")); err != nil || describeSites(sites) != "patched" {
		t.Errorf("found %v beside padding with error %v, expected one site", sites, err)
	}
	unwound := assemble(t, "ret\n.cfi_startproc\nrdtsc\nret\n.cfi_endproc")
	if sites, err := scanStripped(unwound); err != nil || describeSites(sites) != "patched" {
		t.Errorf("found %v with error %v in a function that only .eh_frame_hdr lists, expected one site", sites, err)
	}
	content := assemble(t, "rdtsc", ".section .rodata\nrdtsc")
	expected, _ := Scan(bytes.NewReader(content))
	if sites, err := scanStripped(content); err != nil || len(sites) != 1 || !slices.Equal(sites, expected) {
		t.Errorf("found %v with error %v, expected %v", sites, err, expected)
	}
}

func TestScanLeavesOperandsAndTablesAlone(t *testing.T) {
	t.Parallel()
	parts := []string{"mov $0x310f, %eax", "movabs $0xa20f9090909090, %rax", "cmpxchg16b (%rax)", "mov $0xffffffffff600000, %rax\ncmp %rax, %rcx",
		"ret\n.long 0, 0, 0x310f, 0, 0", ".section .rodata\nrdtsc"}
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 500 { // tables like those of OpenSSL, which have the bytes of rdtsc at every distance from the code
		words := make([]string, 32)
		for position := range words {
			words[position] = fmt.Sprint(random.Uint64())
		}
		words[index%len(words)] = fmt.Sprint(random.Uint64()<<16 | 0x310f)
		parts = append(parts, ".quad "+strings.Join(words, ", "))
	}
	if sites, err := Scan(bytes.NewReader(assemble(t, parts...))); err != nil || strings.Contains(describeSites(sites), "patched") {
		t.Errorf("found the sites %v with error %v, expected none to patch", sites, err)
	}
}

func describeSites(sites []event.Site) string {
	var words []string
	for _, site := range sites {
		words = append(words, map[bool]string{false: "patched", true: "unrecorded"}[site.IsUnrecorded()])
	}
	return strings.Join(words, " ")
}

func TestScanSeparatesDataFromCode(t *testing.T) {
	t.Parallel()
	for source, expected := range map[string]string{
		// Data.
		"mov 1f(%rip), %eax\nret\n1: nop\nrdtsc\nret":                                "",
		"ret\n.globl table\n.type table, @object\ntable: rdtsc":                      "",
		".cfi_startproc\nmov 1f(%rip), %eax\njmp *%rdi\n1: rdtsc\nret\n.cfi_endproc": "",
		"mov 1f(%rip), %eax\nsyscall\n1: rdtsc\nret":                                 "",
		"jmp 1f\n.byte 0\n1: mov (%rdi), %rcx\nxor %eax, %eax\nret":                  "", // decodes as an rdtsc from the padding on

		// Data or a function that only a pointer leads to.
		"lea 1f(%rip), %rax\nret\n1: rdtsc\nret":                                     "unrecorded",
		"lea 1f(%rip), %rbx\ncall abort@plt\n1: rdtsc\nret":                          "unrecorded",
		".cfi_startproc\nlea 1f(%rip), %rax\nret\n.cfi_endproc\n1: ret\nrdtsc":       "unrecorded",
		".cfi_startproc\nlea 1f(%rip), %rax\njmp *%rdi\n1: rdtsc\nret\n.cfi_endproc": "unrecorded",
		".cfi_startproc\ncall abort@plt\n.cfi_endproc\nrdtsc\nret":                   "unrecorded",
		"ret\n1: rdtsc\nret\n.data\n.quad 1b":                                        "unrecorded",
		"ret\n.quad 0\n1: rdrand %eax\nret\n.quad 0\n.data\n.quad 1b":                "unrecorded",

		// Code.
		"lsl %eax, %eax": "unrecorded",
		"mov $0x0105, %eax\nadd %cl, %cl\nnop\nrdtsc":                                             "patched", // the immediate resembles a relative operand
		"ret\n.quad 0\n.cfi_startproc\nrdtsc\nmov $0x310f, %eax\nret\n.cfi_endproc\n.quad 0x310f": "patched",
		"mov 1f(%rip), %eax\ncall 2f\nret\n1: rdtsc\n2: rdtsc\nret":                               "patched",
		"mov 1f(%rip), %eax\nret\n1: nop\n.cfi_startproc\nrdtsc\nret\n.cfi_endproc":               "patched",
		"jmp 2f\n.quad 0\n1: rdtsc\nret\n.quad 0\n2: jz 1b":                                       "patched",
		"ret\n.cfi_startproc\njmp *%rdi\nrdtsc\nret\n.cfi_endproc":                                "patched",
		".byte 0x67\ncall 1f\nret\n.fill 9000, 1, 0x90\nret\n1: cpuid\nret":                       "patched",
		"bnd jmp 1f\n.fill 9000, 1, 0x90\nret\n1: cpuid\nret":                                     "patched",
		"ret\n1: rdrand %rdx\nadc %rax, %rax\nret\n.data\n.quad 1b":                               "patched",
		"lea 1f(%rip), %rax\nret\n1: rdseed %eax\nmov %eax, (%rdi)\nsetc %al\nret":                "patched",
		"call untyped@plt\nret\n.globl untyped\nuntyped: cpuid\nret":                              "patched",
	} {
		if sites, err := Scan(bytes.NewReader(assemble(t, source))); err != nil || describeSites(sites) != expected {
			t.Errorf("found the sites %v with error %v in %q, expected %q", sites, err, source, expected)
		}
	}
}

func TestScanCrossesBlocks(t *testing.T) {
	t.Parallel()
	const count = blockSize/4 + 100
	content := assemble(t, fmt.Sprintf(".fill %d, 1, 0x90\n.cfi_startproc\n.cfi_endproc\n.rept 200\nrdtscp\n.endr\n.fill %d, 1, 0x90", blockSize-600, count))
	if sites, err := Scan(bytes.NewReader(content)); err != nil || len(sites) != 200 {
		t.Errorf("found %d sites with error %v, expected 200", len(sites), err)
	}
}

func TestCodeThatVerifiesItselfIsNotPatched(t *testing.T) {
	t.Parallel()
	for _, section := range []string{".rodata", ".text"} {
		if sites, err := Scan(bytes.NewReader(assemble(t, "rdrand %rax", ".section "+section+"\n.asciz \"FIPS integrity test failed\""))); err == nil {
			t.Errorf("with the message in %s found the sites %v, expected an error", section, sites)
		}
	}
}

// Every process would pay for copying the patched pages.
func TestGlibcNeedsNoPatch(t *testing.T) {
	t.Parallel()
	for _, path := range []string{libcPath, "/lib64/ld-linux-x86-64.so.2"} {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if sites, err := Scan(bytes.NewReader(content)); err != nil || slices.ContainsFunc(sites, func(site event.Site) bool { return !site.IsIdentity }) {
			t.Errorf("%s has the sites %v with error %v, expected only identity sites", path, sites, err)
		}
	}
}

func FuzzScan(f *testing.F) {
	f.Add(assemble(f, "rdtsc", "cpuid", ".section .gopclntab, \"a\"\n.long 0xfffffff1, 0\n.quad 1, 0, 0x1000, 72, 0, 0, 0, 88\n.asciz \"runtime.lock2\"\n.balign 8\n.long 0, 8, 0, 0"))
	f.Fuzz(func(t *testing.T, content []byte) {
		sites, _ := Scan(bytes.NewReader(content))
		if !slices.IsSortedFunc(sites, func(a, b event.Site) int { return int(a.Offset) - int(b.Offset) }) {
			t.Errorf("the sites %v are not in order", sites)
		}
	})
}

func TestKeyScheduleSiteChangesNothingInOlderShim(t *testing.T) {
	t.Parallel()
	const sizeCheck = "lea 16(%rdx), %rax\ncmp $256, %esi"
	const schedule = "movups (%rdi), %xmm0\nxorps %xmm4, %xmm4\n" + sizeCheck
	content := assemble(t, schedule, sizeCheck, "ret\n"+schedule) // no control flow reaches the last
	sites, err := Scan(bytes.NewReader(content))
	if err != nil || len(sites) != 1 {
		t.Fatalf("found %v with error %v, expected one site", sites, err)
	}
	if site := sites[0]; !site.IsKeySchedule || site.Value != content[site.Offset] {
		t.Errorf("the site is %+v, expected a key schedule with the original byte", site)
	}
}
