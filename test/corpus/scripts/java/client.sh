# services: store
# programs: java
# Java compiles and runs a client of the device.
cat >Client.java <<'END'
import java.io.*;
import java.net.Socket;
import java.util.UUID;

public class Client {
    public static void main(String[] address) throws IOException {
        try (Socket device = new Socket(address[0], Integer.parseInt(address[1]))) {
            device.getOutputStream().write("counters\n".getBytes());
            String reply = new BufferedReader(new InputStreamReader(device.getInputStream())).readLine();
            System.out.println(reply + " " + UUID.randomUUID() + " " + new Object().hashCode());
        }
    }
}
END
exec java Client.java "${DEVICE%:*}" "${DEVICE#*:}"
