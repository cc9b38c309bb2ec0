# posix_spawn with file actions, and its error report through shared memory.
import os

reader, writer = os.pipe()
pid = os.posix_spawn("/bin/date", ["date", "+%s%N"], os.environ, file_actions=[(os.POSIX_SPAWN_DUP2, writer, 1)])
os.close(writer)
print(os.read(reader, 100), os.waitpid(pid, 0))
try:
    os.posix_spawn("/nonexistent/program", ["program"], {})
except FileNotFoundError as error:
    print(error)
print("system status", os.system("echo $$; exit 2"))
