"""A NETCONF server on plain TCP whose replies a scenario chooses, and the source of its clients."""
from replay_order import CONNECT_SOURCE, start_server

DELIMITER = b"]]>]]>"
HELLO = b'<hello xmlns="urn:ietf:params:xml:ns:netconf:base:1.0"><capabilities><capability>urn:ietf:params:netconf:base:1.0</capability></capabilities></hello>'


def start_device(answer_call):
    """answer_call(connection, call) returns the content of the rpc-reply. Returns the source that connects a client and defines send_call."""
    def serve_connection(connection):
        connection.sendall(HELLO + DELIMITER)
        content = b""
        while part := connection.recv(65536):
            *calls, content = (content + part).split(DELIMITER)
            for call in calls:
                if call != HELLO:
                    connection.sendall(f'<rpc-reply message-id="1">{answer_call(connection, call.decode())}</rpc-reply>'.encode() + DELIMITER)

    return CONNECT_SOURCE + f'''DELIMITER = {DELIMITER}
device = open_connection({start_server(serve_connection)})
send_request(device, {HELLO} + DELIMITER, DELIMITER)
def send_call(content):
    return send_request(device, b'<rpc message-id="1">' + content.encode() + b"</rpc>" + DELIMITER, DELIMITER)
'''


def format_edit(leaves):
    return f"<edit-config><target><running/></target><config><interfaces><interface><name>eth0</name>{leaves}</interface></interfaces></config></edit-config>"


def format_error(tag, message):
    return f"<rpc-error><error-tag>{tag}</error-tag><error-severity>error</error-severity><error-message>{message}</error-message></rpc-error>"


class SharedCandidate:
    """Answers calls on the MTU of eth0 in a candidate that all sessions share."""

    def __init__(self):
        self.running_mtu = self.candidate_mtu = "1500"

    def answer_call(self, _, call):
        if "get-config" in call:
            return f"<data><interfaces><interface><name>eth0</name><mtu>{self.running_mtu}</mtu></interface></interfaces></data>"
        if "<mtu>" in call:
            self.candidate_mtu = call.split("<mtu>")[1].split("<")[0]
        elif "discard-changes" in call:
            self.candidate_mtu = self.running_mtu
        elif "<commit" in call:
            self.running_mtu = self.candidate_mtu
        return "<ok/>"
