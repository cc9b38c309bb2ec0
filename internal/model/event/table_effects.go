package event

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// This file has the Effects of the calls. effects_test.go checks them against the Specs.

type paths = [MaxPathCount]FileEffect

func describeFlags(argument uint8) BitField {
	return BitField{Argument: argument, Mask: math.MaxUint32}
}

// describeCloseOnExec takes an argument whose flag has the value of O_CLOEXEC, as SOCK_CLOEXEC and EFD_CLOEXEC do.
func describeCloseOnExec(argument uint8) BitField {
	return BitField{Argument: argument, Mask: unix.O_CLOEXEC}
}

func describeOpen(flagsArgument uint8) Effects {
	return Effects{
		Paths: paths{FileOpen}, Descriptor: DescriptorOpen,
		OpenFlags: describeFlags(flagsArgument), CloseOnExec: describeCloseOnExec(flagsArgument),
	}
}

// describePathOrDescriptor describes a call that takes AT_EMPTY_PATH or a null path.
func describePathOrDescriptor(effect FileEffect) Effects {
	return Effects{Paths: paths{effect}, File: effect}
}

var alwaysCloseOnExec = BitField{Implied: unix.O_CLOEXEC}

var callEffects = [CallCount]Effects{
	unix.SYS_OPEN:   describeOpen(1),
	unix.SYS_OPENAT: describeOpen(2),
	unix.SYS_CREAT: {
		Paths: paths{FileOpen}, Descriptor: DescriptorOpen, OpenFlags: BitField{Implied: unix.O_CREAT | unix.O_WRONLY | unix.O_TRUNC},
	},

	unix.SYS_RENAME:     {Paths: paths{FileRemove, FileReplace}},
	unix.SYS_RENAMEAT:   {Paths: paths{FileRemove, FileReplace}},
	unix.SYS_RENAMEAT2:  {Paths: paths{FileRemove, FileReplace}},
	unix.SYS_LINK:       {Paths: paths{FileLink, FileCreate}},
	unix.SYS_LINKAT:     {Paths: paths{FileLink, FileCreate}},
	unix.SYS_SYMLINK:    {Paths: paths{FileText, FileCreate}},
	unix.SYS_SYMLINKAT:  {Paths: paths{FileText, FileCreate}},
	unix.SYS_UNLINK:     {Paths: paths{FileRemove}},
	unix.SYS_UNLINKAT:   {Paths: paths{FileRemove}},
	unix.SYS_RMDIR:      {Paths: paths{FileRemove}},
	unix.SYS_MKDIR:      {Paths: paths{FileCreate}},
	unix.SYS_MKDIRAT:    {Paths: paths{FileCreate}},
	unix.SYS_MKNOD:      {Paths: paths{FileCreate}},
	unix.SYS_MKNODAT:    {Paths: paths{FileCreate}},
	unix.SYS_MOUNT:      {Paths: paths{FileReplace}, Tables: TableUse{Written: TableMounts}},
	unix.SYS_UMOUNT2:    {Paths: paths{FileReplace}, Tables: TableUse{Written: TableMounts}},
	unix.SYS_PIVOT_ROOT: {Paths: paths{FileLookup, FileReplace}, Tables: TableUse{Written: TableMounts}},

	unix.SYS_CHMOD:        {Paths: paths{FileChangeStatus}},
	unix.SYS_FCHMOD:       {File: FileChangeStatus},
	unix.SYS_FCHMODAT:     {Paths: paths{FileChangeStatus}},
	unix.SYS_FCHMODAT2:    describePathOrDescriptor(FileChangeStatus),
	unix.SYS_CHOWN:        {Paths: paths{FileChangeStatus}},
	unix.SYS_LCHOWN:       {Paths: paths{FileChangeStatus}},
	unix.SYS_FCHOWN:       {File: FileChangeStatus},
	unix.SYS_FCHOWNAT:     describePathOrDescriptor(FileChangeStatus),
	unix.SYS_UTIME:        {Paths: paths{FileChangeStatus}},
	unix.SYS_UTIMES:       {Paths: paths{FileChangeStatus}},
	unix.SYS_FUTIMESAT:    describePathOrDescriptor(FileChangeStatus),
	unix.SYS_UTIMENSAT:    describePathOrDescriptor(FileChangeStatus),
	unix.SYS_SETXATTR:     {Paths: paths{FileChangeStatus, FileText}},
	unix.SYS_LSETXATTR:    {Paths: paths{FileChangeStatus, FileText}},
	unix.SYS_FSETXATTR:    {Paths: paths{FileText}, File: FileChangeStatus},
	unix.SYS_REMOVEXATTR:  {Paths: paths{FileChangeStatus, FileText}},
	unix.SYS_LREMOVEXATTR: {Paths: paths{FileChangeStatus, FileText}},
	unix.SYS_FREMOVEXATTR: {Paths: paths{FileText}, File: FileChangeStatus},

	unix.SYS_STAT:              {Paths: paths{FileCheck}},
	unix.SYS_LSTAT:             {Paths: paths{FileCheck}},
	unix.SYS_FSTAT:             {File: FileCheck},
	unix.SYS_NEWFSTATAT:        describePathOrDescriptor(FileCheck),
	unix.SYS_STATX:             describePathOrDescriptor(FileCheck),
	unix.SYS_ACCESS:            {Paths: paths{FileCheck}},
	unix.SYS_FACCESSAT:         {Paths: paths{FileCheck}},
	unix.SYS_FACCESSAT2:        describePathOrDescriptor(FileCheck),
	unix.SYS_READLINK:          {Paths: paths{FileReadLink}},
	unix.SYS_READLINKAT:        {Paths: paths{FileReadLink}},
	unix.SYS_GETXATTR:          {Paths: paths{FileReadAttributes, FileText}},
	unix.SYS_LGETXATTR:         {Paths: paths{FileReadAttributes, FileText}},
	unix.SYS_FGETXATTR:         {Paths: paths{FileText}, File: FileReadAttributes},
	unix.SYS_LISTXATTR:         {Paths: paths{FileReadAttributes}},
	unix.SYS_LLISTXATTR:        {Paths: paths{FileReadAttributes}},
	unix.SYS_FLISTXATTR:        {File: FileReadAttributes},
	unix.SYS_STATFS:            {Paths: paths{FileReadAttributes}},
	unix.SYS_NAME_TO_HANDLE_AT: {Paths: paths{FileReadAttributes}},
	unix.SYS_INOTIFY_ADD_WATCH: {Paths: paths{FileWatch}},
	unix.SYS_GETDENTS:          {File: FileList},
	unix.SYS_GETDENTS64:        {File: FileList},
	unix.SYS_LSEEK:             {File: FileSeek},
	unix.SYS_CHDIR:             {Paths: paths{FileLookup}, Descriptor: DescriptorChangeDirectory},
	unix.SYS_FCHDIR:            {Descriptor: DescriptorChangeDirectory},
	unix.SYS_CHROOT:            {Paths: paths{FileLookup}},

	unix.SYS_READ:      {File: FileRead},
	unix.SYS_PREAD64:   {File: FileRead},
	unix.SYS_READV:     {File: FileRead},
	unix.SYS_PREADV:    {File: FileRead},
	unix.SYS_PREADV2:   {File: FileRead},
	unix.SYS_WRITE:     {File: FileWrite},
	unix.SYS_PWRITE64:  {File: FileWrite},
	unix.SYS_WRITEV:    {File: FileWrite},
	unix.SYS_PWRITEV:   {File: FileWrite},
	unix.SYS_PWRITEV2:  {File: FileWrite},
	unix.SYS_SENDFILE:  {File: FileWrite},
	unix.SYS_TRUNCATE:  {Paths: paths{FileWrite}},
	unix.SYS_FTRUNCATE: {File: FileWrite},
	unix.SYS_FALLOCATE: {File: FileWrite},
	unix.SYS_SWAPON:    {Paths: paths{FileChangeStatus}},
	unix.SYS_SWAPOFF:   {Paths: paths{FileChangeStatus}},
	unix.SYS_FLOCK:     {File: FileLock, Wait: WaitFileLock},

	unix.SYS_INIT_MODULE:   {Paths: paths{FileText}, Tables: TableUse{Written: TableModules}},
	unix.SYS_FINIT_MODULE:  {Paths: paths{FileText}, File: FileRead, Tables: TableUse{Written: TableModules}},
	unix.SYS_DELETE_MODULE: {Paths: paths{FileText}, Tables: TableUse{Written: TableModules}},
	unix.SYS_UNAME:         {Tables: TableUse{Read: TableHostName}},
	unix.SYS_SETHOSTNAME:   {Tables: TableUse{Written: TableHostName}},
	unix.SYS_SETDOMAINNAME: {Tables: TableUse{Written: TableHostName}},
	unix.SYS_MQ_UNLINK:     {Paths: paths{FileText}},
	unix.SYS_ADD_KEY:       {Paths: paths{FileText, FileText}},
	unix.SYS_REQUEST_KEY:   {Paths: paths{FileText, FileText}},

	unix.SYS_SOCKET:            {Descriptor: DescriptorSocket, CloseOnExec: describeCloseOnExec(1)},
	unix.SYS_SOCKETPAIR:        {Descriptor: DescriptorSocketPair, CloseOnExec: describeCloseOnExec(1)},
	unix.SYS_ACCEPT:            {Descriptor: DescriptorAccept},
	unix.SYS_ACCEPT4:           {Descriptor: DescriptorAccept, CloseOnExec: describeCloseOnExec(3)},
	unix.SYS_CONNECT:           {Descriptor: DescriptorConnect},
	unix.SYS_BIND:              {Descriptor: DescriptorBind},
	unix.SYS_LISTEN:            {Descriptor: DescriptorBind},
	unix.SYS_PIPE:              {Descriptor: DescriptorPipe},
	unix.SYS_PIPE2:             {Descriptor: DescriptorPipe, CloseOnExec: describeCloseOnExec(1)},
	unix.SYS_DUP:               {Descriptor: DescriptorDuplicate},
	unix.SYS_DUP2:              {Descriptor: DescriptorReplace},
	unix.SYS_DUP3:              {Descriptor: DescriptorReplace, CloseOnExec: describeCloseOnExec(2)},
	unix.SYS_CLOSE:             {Descriptor: DescriptorClose},
	unix.SYS_CLOSE_RANGE:       {Descriptor: DescriptorCloseRange},
	unix.SYS_EPOLL_CREATE:      {Descriptor: DescriptorEpoll},
	unix.SYS_EPOLL_CREATE1:     {Descriptor: DescriptorEpoll, CloseOnExec: describeCloseOnExec(0)},
	unix.SYS_EVENTFD:           {Descriptor: DescriptorEventCounter},
	unix.SYS_EVENTFD2:          {Descriptor: DescriptorEventCounter, CloseOnExec: describeCloseOnExec(1)},
	unix.SYS_SIGNALFD:          {Descriptor: DescriptorSignalQueue},
	unix.SYS_SIGNALFD4:         {Descriptor: DescriptorSignalQueue, CloseOnExec: describeCloseOnExec(3)},
	unix.SYS_TIMERFD_CREATE:    {Descriptor: DescriptorOther, CloseOnExec: describeCloseOnExec(1)},
	unix.SYS_INOTIFY_INIT:      {Descriptor: DescriptorOther},
	unix.SYS_INOTIFY_INIT1:     {Descriptor: DescriptorOther, CloseOnExec: describeCloseOnExec(0)},
	unix.SYS_OPEN_BY_HANDLE_AT: {Descriptor: DescriptorOther, CloseOnExec: describeCloseOnExec(2)},
	unix.SYS_PIDFD_OPEN:        {Descriptor: DescriptorOther, CloseOnExec: alwaysCloseOnExec},
	unix.SYS_MQ_OPEN:           {Paths: paths{FileText}, Descriptor: DescriptorOther, CloseOnExec: alwaysCloseOnExec},
	unix.SYS_MEMFD_CREATE: {
		Paths: paths{FileText}, Descriptor: DescriptorOther, CloseOnExec: BitField{Argument: 1, Mask: unix.MFD_CLOEXEC},
	},

	unix.SYS_SENDTO:   {MessageFlags: describeFlags(3)},
	unix.SYS_SENDMSG:  {MessageFlags: describeFlags(2)},
	unix.SYS_SENDMMSG: {MessageFlags: describeFlags(3)},
	unix.SYS_RECVFROM: {MessageFlags: describeFlags(3)},
	unix.SYS_RECVMSG:  {MessageFlags: describeFlags(2), CloseOnExec: BitField{Argument: 2, Mask: unix.MSG_CMSG_CLOEXEC}},
	unix.SYS_RECVMMSG: {MessageFlags: describeFlags(3), CloseOnExec: BitField{Argument: 3, Mask: unix.MSG_CMSG_CLOEXEC}},

	unix.SYS_CLONE:    {Process: ProcessFork},
	unix.SYS_FORK:     {Process: ProcessFork},
	unix.SYS_VFORK:    {Process: ProcessFork},
	unix.SYS_EXECVE:   {Process: ProcessExec, Paths: paths{FileExecute}},
	unix.SYS_EXECVEAT: {Process: ProcessExec, Paths: paths{FileExecute}},

	unix.SYS_NANOSLEEP:       {Wait: WaitSleep, Timeout: TimeoutSpec{0, time.Nanosecond}},
	unix.SYS_CLOCK_NANOSLEEP: {Wait: WaitSleep, Timeout: TimeoutSpec{2, time.Nanosecond}},
	unix.SYS_POLL:            {Wait: WaitPoll, Timeout: TimeoutSpec{2, time.Millisecond}},
	unix.SYS_PPOLL:           {Wait: WaitPoll, Timeout: TimeoutSpec{2, time.Nanosecond}},
	unix.SYS_SELECT:          {Wait: WaitSelect, Timeout: TimeoutSpec{4, time.Microsecond}},
	unix.SYS_PSELECT6:        {Wait: WaitSelect, Timeout: TimeoutSpec{4, time.Nanosecond}},
	unix.SYS_EPOLL_WAIT:      {Wait: WaitEpoll, Timeout: TimeoutSpec{3, time.Millisecond}},
	unix.SYS_EPOLL_PWAIT:     {Wait: WaitEpoll, Timeout: TimeoutSpec{3, time.Millisecond}},
	unix.SYS_EPOLL_PWAIT2:    {Wait: WaitEpoll, Timeout: TimeoutSpec{3, time.Nanosecond}},
	unix.SYS_WAIT4:           {Wait: WaitChild},
	unix.SYS_WAITID:          {Wait: WaitChild},
	unix.SYS_PAUSE:           {Wait: WaitSignal},
	unix.SYS_RT_SIGSUSPEND:   {Wait: WaitSignal},
	unix.SYS_RT_SIGTIMEDWAIT: {Wait: WaitSignal, Timeout: TimeoutSpec{2, time.Nanosecond}},
	unix.SYS_SEMOP:           {Wait: WaitSemaphore},
	unix.SYS_SEMTIMEDOP:      {Wait: WaitSemaphore, Timeout: TimeoutSpec{3, time.Nanosecond}},
	CallSemaphoreWait:        {Wait: WaitSemaphore, Timeout: TimeoutSpec{2, time.Nanosecond}},
}

// isPropagationChange reports whether flags select a mount that changes no path, as each `ip netns exec` and `unshare` makes of "/".
func isPropagationChange(flags uint64) bool {
	const propagationFlags = unix.MS_SHARED | unix.MS_PRIVATE | unix.MS_SLAVE | unix.MS_UNBINDABLE
	return flags&propagationFlags != 0 && flags&^(unix.MS_REC|unix.MS_SILENT|propagationFlags) == 0
}

var propagationEffects = Effects{Paths: paths{FileLookup}}

// variantKey is a command of fcntl or a request of ioctl.
type variantKey struct {
	call     Call
	selector uint32
}

var variantEffects = map[variantKey]*Effects{
	{unix.SYS_FCNTL, unix.F_DUPFD}:         {Descriptor: DescriptorDuplicate},
	{unix.SYS_FCNTL, unix.F_DUPFD_CLOEXEC}: {Descriptor: DescriptorDuplicate, CloseOnExec: alwaysCloseOnExec},
	{unix.SYS_FCNTL, unix.F_SETLK}:         {File: FileLock, Wait: WaitFileLock},
	{unix.SYS_FCNTL, unix.F_SETLKW}:        {File: FileLock, Wait: WaitFileLock},
	{unix.SYS_FCNTL, unix.F_OFD_SETLK}:     {File: FileLock, Wait: WaitFileLock},
	{unix.SYS_FCNTL, unix.F_OFD_SETLKW}:    {File: FileLock, Wait: WaitFileLock},
	{unix.SYS_FCNTL, unix.F_GETLK}:         {File: FileQueryLock},
	{unix.SYS_FCNTL, unix.F_OFD_GETLK}:     {File: FileQueryLock},
	{unix.SYS_IOCTL, unix.FS_IOC_GETFLAGS}: {File: FileReadAttributes},
	{unix.SYS_IOCTL, unix.FS_IOC_SETFLAGS}: {File: FileChangeStatus},
	{unix.SYS_IOCTL, unix.FICLONE}:         {File: FileWrite},
	{unix.SYS_IOCTL, unix.FICLONERANGE}:    {File: FileWrite},
}

func init() {
	for use, requests := range map[TableUse][]uint32{
		{Read: TableLinks}: {
			unix.SIOCGIFNAME, unix.SIOCGIFINDEX, unix.SIOCGIFFLAGS, unix.SIOCGIFMETRIC, unix.SIOCGIFMTU, unix.SIOCGIFHWADDR,
			unix.SIOCGIFTXQLEN, unix.SIOCGIFMAP, unix.SIOCGMIIPHY, unix.SIOCGMIIREG, unix.TUNGETIFF,
		},
		{Written: TableLinks}: {
			unix.SIOCSIFFLAGS, unix.SIOCSIFMTU, unix.SIOCSIFHWADDR, unix.SIOCSIFTXQLEN, unix.SIOCSIFNAME, unix.SIOCADDMULTI,
			unix.SIOCDELMULTI, unix.SIOCBRADDBR, unix.SIOCBRDELBR, unix.SIOCBRADDIF, unix.SIOCBRDELIF,
			unix.TUNSETIFF, unix.TUNSETPERSIST, unix.TUNSETOWNER, unix.TUNSETGROUP,
		},
		{Read: TableAddresses}:    {unix.SIOCGIFCONF, unix.SIOCGIFADDR, unix.SIOCGIFDSTADDR, unix.SIOCGIFBRDADDR, unix.SIOCGIFNETMASK},
		{Written: TableAddresses}: {unix.SIOCSIFADDR, unix.SIOCDIFADDR, unix.SIOCSIFDSTADDR, unix.SIOCSIFBRDADDR, unix.SIOCSIFNETMASK},
		{Written: TableRoutes}:    {unix.SIOCADDRT, unix.SIOCDELRT},
		{Read: TableNeighbors}:    {unix.SIOCGARP},
		{Written: TableNeighbors}: {unix.SIOCSARP, unix.SIOCDARP},
		// Its queries count as changes, like those of generic netlink.
		{Written: TableGenericNetlink}: {unix.SIOCETHTOOL},
	} {
		for _, request := range requests {
			variantEffects[variantKey{unix.SYS_IOCTL, request}] = &Effects{Tables: use}
		}
	}
}
