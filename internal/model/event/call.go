package event

import "fmt"

// Call is a Linux x86-64 system call number (unix.SYS_READ and so on) or one of the
// pseudo-calls below. The values are stored in recordings.
type Call uint16

// Pseudo-calls.
const (
	// CallSignal is an access: a signal handler runs. Arguments: signal number, handler
	// address, 1 if it ran after the previous call and 0 if before the next, restorer
	// address, top of the alternate stack that it switched to or 0, signal mask that
	// its return restores. The Entry has the siginfo as RoleStruct, and the Exit follows at once.
	CallSignal Call = 512 + iota
	// CallImage is an input: a program starts. Arguments: entry point, stack pointer,
	// program break, stack size, address of the patch stubs, Features. RoleStruct is the initial stack, with argv, the
	// environment and the auxiliary vector; RolePath is the executable. The result is PROT_EXEC if the stack is executable.
	CallImage
	// CallUnrecordedExec is an input between the Entry and Exit of an execve of a program that the shim cannot enter or that
	// the policy excludes. It also follows the Entry of an open of an excluded script. Unless the call fails, the rest of the process is
	// not recorded. Its argument is 0, or the cause of a gap: an errno, SourcedExcludedScript, ReadExcludedPipe,
	// ChangedSecurityLabel or ReplacedLauncher.
	CallUnrecordedExec
	// CallThreadCreate is an input with the arguments of clone and the new thread ID as result.
	CallThreadCreate
	// CallThreadStart is the first input of a new thread.
	CallThreadStart
	// CallPreempt is an input: the thread was interrupted between calls. Its result is the
	// number of steps (client/hooks.c) that the thread had begun since its last call. Arguments:
	// 1 if it stopped at the last of them, and 0 if at an unknown point after it; top of the
	// alternate stack that held its registers or 0. See PreemptionPosition. CallResume follows.
	CallPreempt
	// CallFault is an input: the thread raised a synchronous signal. Arguments: signal number,
	// top of the alternate stack that its handler switched to or 0, address that was accessed.
	CallFault
	// CallUnsupported is an input: a call that is not in the table. Arguments: its
	// number and its first arguments.
	CallUnsupported
	// CallTLSRead and CallTLSWrite are inputs that have a Time and follow a successful read or
	// write of the TLS library. Arguments: session identifier, descriptor (see
	// NoTLSDescriptor). RolePayload is the plaintext.
	CallTLSRead
	CallTLSWrite
	// CallRandomBytes is an input: the output of the TLS library's random generator.
	CallRandomBytes
	// CallSemaphoreWait and CallSemaphorePost are accesses to a process-shared semaphore;
	// CallSemaphoreValue is an input. Argument 0 is the address of the semaphore.
	CallSemaphoreWait
	CallSemaphorePost
	CallSemaphoreValue
	// CallZeroMemory is an input: the loader cleared the start of a program's
	// uninitialized data. Arguments: address, length.
	CallZeroMemory
	// CallResume is an input: a preempted thread continues.
	CallResume
	// CallInstruction is an input: the thread executed a patched instruction. Arguments: the Instruction, and for
	// cpuid its leaf and subleaf. RoleStruct is four 32-bit results: eax, ebx, ecx and edx or, for an
	// instruction with an operand, the low and high half of that and the carry flag.
	CallInstruction
	// CallCipherKey is an input: the thread gave libcrypto a symmetric key, an IV or both. Arguments: the key, its
	// size, the IV, its size. Each that is not null is a RoleStruct. They decrypt SSH, and are never displayed.
	// The key may also be the shared secret of a key exchange, with its length, that the thread hashed.
	CallCipherKey
	// CallSSHRead and CallSSHWrite are never recorded. They display the data of an SSH channel, which is their RolePayload.
	CallSSHRead
	CallSSHWrite
	// CallMappedChange is an input: mapped memory has new content, which is RoleStruct. Arguments: its
	// address, 1 if it changed during the previous call and 0 if before the next.
	CallMappedChange
	// CallParallel is an input whose argument is a ParallelScope: the thread runs beside the others for that long.
	CallParallel
	// CallCheckpoint is an input that has no effect. Its RoleFileContent refers to a checkpoint.Script with the
	// state of the process shortly before, unless the agent was restarted in between.
	CallCheckpoint
	// CallDescriptorState is an input after a gap in which a descriptor may have changed. Arguments: the descriptor, or AT_FDCWD
	// for the working directory; its flags as for open; its socket type; 1 if accept created it; 1 if it may have transferred
	// bytes. RoleFileStatus is empty if it is closed. RoleFilePath, RoleLocalAddress and RoleRemoteAddress describe it.
	CallDescriptorState
	// CallRelayedOutput is an input that has a Time and follows CallUnrecordedExec: the program, or a descendant, wrote RolePayload to a
	// standard stream of the script. Argument: a descriptor of that stream before the exec. The result is the size,
	// and 0 says that all output to that descriptor has preceded.
	CallRelayedOutput
	// CallAESKey is an input: the thread expands an AES key in a library without hooks. Arguments: the key and its size.
	// RoleStruct is the key, which decrypts TLS and is never displayed.
	CallAESKey

	// CallCount bounds the call numbers.
	CallCount
)

// ParallelScope says for how long a thread gives up the run lock while it executes the script.
type ParallelScope uint64

// The arguments of CallParallel.
const (
	ParallelNone     ParallelScope = iota // a library function has returned
	ParallelFunction                      // a library function starts that touches only its arguments
	ParallelAlways                        // from now on, all threads of the program, between all calls
	// ParallelAllocating is ParallelFunction for one that issues ParallelNone before it allocates. The result is 0 if
	// the thread keeps the run lock.
	ParallelAllocating
)

// String returns the system call's name.
func (c Call) String() string {
	if name := c.GetSpec().Name; name != "" {
		return name
	}
	return fmt.Sprintf("syscall_%d", uint16(c))
}

// ArgumentType says how an argument is normalized, compared and displayed.
type ArgumentType byte

// The argument types, as they are spelled in Spec.Arguments.
const (
	ArgumentDescriptor ArgumentType = 'd' // a file descriptor, sign-extended
	ArgumentInt        ArgumentType = 'i' // a 32-bit integer, sign-extended
	ArgumentLong       ArgumentType = 'l' // a 64-bit integer
	ArgumentPointer    ArgumentType = 'p' // normalized to 1 unless it is null
	ArgumentAddress    ArgumentType = 'a' // an address that replay needs; kept, and compared unless the source is edited
	ArgumentIgnored    ArgumentType = '_' // possibly uninitialized; normalized to 0
)

// Normalize removes from e.Arguments what differs between equivalent calls: buffer
// addresses, the unused halves of 32-bit registers and unused registers.
func Normalize(e *Event) {
	if e.Kind != KindEntry && e.Kind != KindInput {
		return
	}
	types := e.GetSpec().Arguments
	for index := range e.Arguments {
		argumentType := ArgumentIgnored
		if index < len(types) {
			argumentType = ArgumentType(types[index])
		}
		e.Arguments[index] = argumentType.Normalize(e.Arguments[index])
	}
}

// Normalize returns the normalized form of an argument of type t.
func (t ArgumentType) Normalize(argument uint64) uint64 {
	switch t {
	case ArgumentDescriptor, ArgumentInt:
		return uint64(int64(int32(argument)))
	case ArgumentPointer:
		return min(argument, 1)
	case ArgumentIgnored:
		return 0
	default:
		return argument
	}
}
