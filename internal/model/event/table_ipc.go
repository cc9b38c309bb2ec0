package event

import "golang.org/x/sys/unix"

// This file has System V's semaphores and message queues, which the kernel holds.

// semctl and msgctl share these.
const (
	controlCommandMask = 0xff // without IPC_64
	getLimits          = 3    // IPC_INFO
)

func init() {
	defineSystemSemaphores()
	defineMessageQueues()
}

func defineSystemSemaphores() {
	const sizeOperation, sizeStatus, sizeLimits = 6, 104, 40
	const getProcessID, getValue, getWaiterCount, getZeroWaiterCount, setValue, setAll = 11, 12, 14, 15, 16, 17
	const getStatusByIndex, getUsage = 18, 19 // SEM_STAT, SEM_INFO
	operations := describeArray(DirectionIn, ShapeCounted, RoleStruct, 1, 2, sizeOperation)
	defineInput(unix.SYS_SEMGET, "semget", "iii")
	defineAccess(unix.SYS_SEMOP, "semop", "ipi", 0, operations)
	defineAccess(unix.SYS_SEMTIMEDOP, "semtimedop", "ipip", 0, operations)
	defineMultiplexed(unix.SYS_SEMCTL, "semctl", 2, controlCommandMask)
	defineVariants(unix.SYS_SEMCTL, []uint32{unix.IPC_RMID, unix.IPC_SET, getProcessID, getValue, getWaiterCount, getZeroWaiterCount, setValue, setAll}, "iii", 0)
	defineVariants(unix.SYS_SEMCTL, []uint32{unix.IPC_STAT, getStatusByIndex}, "iiip", 0, describeOutput(3, sizeStatus))
	defineVariants(unix.SYS_SEMCTL, []uint32{getLimits, getUsage}, "iiip", 0, describeOutput(3, sizeLimits))
}

func defineMessageQueues() {
	const sizeStatus, sizeLimits = 120, 32
	const getStatusByIndex, getUsage = 11, 12 // MSG_STAT, MSG_INFO
	defineInput(unix.SYS_MSGGET, "msgget", "ii")
	// A message is its type and then its text.
	defineAccess(unix.SYS_MSGSND, "msgsnd", "ipli", 0, describeStruct(DirectionIn, 1, sizeLong),
		describeArray(DirectionIn, ShapeCounted, RoleStruct, 1, 2, 1).addOffset(sizeLong))
	defineAccess(unix.SYS_MSGRCV, "msgrcv", "iplli", 0, describeOutput(1, sizeLong), describeResult(RoleStruct, 1, 2).addOffset(sizeLong))
	defineMultiplexed(unix.SYS_MSGCTL, "msgctl", 1, controlCommandMask)
	defineVariants(unix.SYS_MSGCTL, []uint32{unix.IPC_RMID, unix.IPC_SET}, "ii", 0)
	defineVariants(unix.SYS_MSGCTL, []uint32{unix.IPC_STAT, getStatusByIndex}, "iip", 0, describeOutput(2, sizeStatus))
	defineVariants(unix.SYS_MSGCTL, []uint32{getLimits, getUsage}, "iip", 0, describeOutput(2, sizeLimits))
}
