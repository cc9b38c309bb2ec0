package event

import "golang.org/x/sys/unix"

// This file has the calls that are gaps without FeatureAddedCalls.
func init() {
	definePOSIXQueues()
	defineSegmentControls()
	// musl makes this call before it creates a robust mutex.
	defineAddedCall(unix.SYS_GET_ROBUST_LIST, "get_robust_list", "ipp", 0, describeOutput(1, sizeLong), describeOutput(2, sizeLong))
	defineAddedCall(unix.SYS_SWAPON, "swapon", "pi", FlagAccess|FlagBlocking, describePath(0))
	defineAddedCall(unix.SYS_SWAPOFF, "swapoff", "p", FlagAccess|FlagBlocking, describePath(0))
	defineAddedCall(unix.SYS_INIT_MODULE, "init_module", "plp", FlagAccess|FlagBlocking, describePath(2))
}

func defineAddedCall(call Call, name, arguments string, flags Flags, buffers ...BufferSpec) {
	specs[call] = newSpec(name, arguments, FlagAdded|flags, buffers...)
}

func definePOSIXQueues() {
	const sizeAttributes = 64
	defineAddedCall(unix.SYS_MQ_OPEN, "mq_open", "pi", FlagAccess, describePath(0))
	defineAddedCall(unix.SYS_MQ_UNLINK, "mq_unlink", "p", FlagAccess, describePath(0))
	defineAddedCall(unix.SYS_MQ_TIMEDSEND, "mq_timedsend", "dpli", FlagAccess|FlagBlocking, describeArray(DirectionIn, ShapeCounted, RoleStruct, 1, 2, 1))
	defineAddedCall(unix.SYS_MQ_TIMEDRECEIVE, "mq_timedreceive", "dplp", FlagAccess|FlagBlocking, describeResult(RoleStruct, 1, 2), describeOutput(3, sizeInt))
	defineAddedCall(unix.SYS_MQ_NOTIFY, "mq_notify", "dp", 0)
	defineAddedCall(unix.SYS_MQ_GETSETATTR, "mq_getsetattr", "dpp", 0, describeOutput(2, sizeAttributes))
}

// defineSegmentControls adds what ipcs, ipcmk and ipcrm do with System V's shared memory. Attaching it is a gap.
func defineSegmentControls() {
	const sizeStatus, sizeLimits, sizeUsage = 112, 72, 48
	const getStatusByIndex, getUsage = 13, 14 // SHM_STAT, SHM_INFO
	defineAddedCall(unix.SYS_SHMGET, "shmget", "ili", 0)
	defineMultiplexed(unix.SYS_SHMCTL, "shmctl", 1, controlCommandMask)
	defineVariants(unix.SYS_SHMCTL, []uint32{unix.IPC_RMID, unix.IPC_SET}, "ii", FlagAdded)
	defineVariants(unix.SYS_SHMCTL, []uint32{unix.IPC_STAT, getStatusByIndex}, "iip", FlagAdded, describeOutput(2, sizeStatus))
	defineVariants(unix.SYS_SHMCTL, []uint32{getLimits}, "iip", FlagAdded, describeOutput(2, sizeLimits))
	defineVariants(unix.SYS_SHMCTL, []uint32{getUsage}, "iip", FlagAdded, describeOutput(2, sizeUsage))
}
