"""A netmiko session with the testbed's router."""
from netmiko.cisco import CiscoIosSSH


class SwitchSession(CiscoIosSSH):
    def __init__(self, port):
        super().__init__(device_type='cisco_ios', host='127.0.0.1', port=port, username='operator',
                         password='login-password', fast_cli=True, timeout=120, session_timeout=120)

    def find_prompt(self, delay_factor=1):
        """Waits for the prompt. With fast_cli, netmiko gives up after 0.12 s, which a busy machine exceeds."""
        self.write_channel(self.RETURN)
        return self.read_until_pattern('#').split()[-1]
