# pexpect drives an interactive shell and interrupts its command.
import pexpect

import fleet

shell = pexpect.spawn("env --default-signal=INT bash --norc --noprofile -i", timeout=60)
shell.sendline("sh -c 'echo number $$; exec sleep 60'")
shell.expect(r"number \d+\r")
print(shell.after, fleet.create_stamp())
shell.sendintr()
shell.sendline("exit 3")
shell.expect(pexpect.EOF)
print(shell.wait())
