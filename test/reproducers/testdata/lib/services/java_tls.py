"""Records a Java client of an HTTPS server."""
from harness import Workspace
from servers import start_nginx


def count_decoded_requests(workspace: Workspace, body: str) -> int:
    """body is that of the method main, and can use the variable url. Returns the number of its requests in history."""
    workspace.run_checked(["sh", "-ec", """openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out certificate -subj /CN=server -addext subjectAltName=IP:127.0.0.1
        keytool -importcert -noprompt -file certificate -keystore trust -storepass changeit"""])
    port = start_nginx(workspace, f"ssl_certificate {workspace.get_path('certificate')}; ssl_certificate_key {workspace.get_path('key')}; ssl_protocols TLSv1.3; return 200 ok;", "ssl")
    source_path = workspace.write_file("Client.java", f"""import java.net.*; import java.net.http.*;
        public class Client {{ public static void main(String[] arguments) throws Exception {{
        URI url = URI.create("https://127.0.0.1:{port}/ports"); {body} System.exit(0); }} }}""")
    workspace.run_checked(["java", "-m", "jdk.compiler/com.sun.tools.javac.Main", source_path])
    workspace.record_command("run", "client", ["java", "-Djavax.net.ssl.trustStore=trust", "-Djavax.net.ssl.trustStorePassword=changeit", "Client"])
    print(workspace.run_checked([workspace.binary, "peers", "run"]))
    return workspace.run_checked([workspace.binary, "history", "run", "--peer", f"127.0.0.1:{port}"]).count("GET /ports")
