import java.net.URI;
import java.util.stream.IntStream;

/** Sends each request on a connection of its own. The later connections resume a session. */
class TLSClient {
    public static void main(String[] arguments) {
        IntStream.range(0, Integer.parseInt(arguments[1])).forEach(index -> {
            try (var body = URI.create(arguments[0] + "?" + index).toURL().openStream()) {
                body.readAllBytes();
            } catch (java.io.IOException error) {
                throw new java.io.UncheckedIOException(error);
            }
        });
    }
}
