"""A netmiko session with the testbed's router."""
from netmiko.cisco import CiscoIosSSH


class SwitchSession(CiscoIosSSH):
    expected_prompt_count = 1  # after the login

    def __init__(self, port):
        super().__init__(device_type='cisco_ios', host='127.0.0.1', port=port, username='operator',
                         password='login-password', fast_cli=True, timeout=120, session_timeout=120)

    def find_prompt(self, delay_factor=1):
        """Waits for the prompt. With fast_cli, netmiko gives up after 0.12 s, which a busy machine exceeds."""
        self.write_channel(self.RETURN)
        return self.read_until_pattern('#').split()[-1]

    def send_config_set(self, commands):
        self.expected_prompt_count = len(commands)
        return super().send_config_set(commands)

    def _read_channel_timing(self, **_):
        """Waits for each outstanding prompt. netmiko takes 0.2 s without output for the end, and then misreads later replies."""
        output = ''
        while output.count('#') < self.expected_prompt_count:
            output += self.read_until_pattern('#')
        return output
