# pexpect drives an interactive shell and interrupts its command.
import pexpect

shell = pexpect.spawn("bash --norc --noprofile -i", timeout=60)
shell.sendline("sh -c 'echo number $$; exec sleep 60'")
shell.expect(r"number \d+\r")
print(shell.after)
shell.sendintr()
shell.sendline("exit 3")
shell.expect(pexpect.EOF)
print(shell.wait())
