// Prints the nanoseconds per request of eight unpaced threads, with HttpClient ("client") or HttpURLConnection ("url").
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;

public class Poller {
    public static void main(String[] arguments) throws Exception {
        System.setProperty("http.maxConnections", "8");
        URI device = URI.create(System.getenv("DEVICE"));
        HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        long start = System.nanoTime();
        Callable<Long> pollDevice = () -> {
            long requestCount = 0;
            for (; System.nanoTime() - start < 3_000_000_000L; requestCount++) {
                if (arguments[0].equals("client")) {
                    client.send(HttpRequest.newBuilder(device).build(), HttpResponse.BodyHandlers.ofString());
                    continue;
                }
                try (var body = device.toURL().openStream()) {
                    body.readAllBytes();
                }
            }
            return requestCount;
        };
        long requestCount = 0;
        for (var result : Executors.newFixedThreadPool(8).invokeAll(Collections.nCopies(8, pollDevice))) {
            requestCount += result.get();
        }
        System.out.println((System.nanoTime() - start) / requestCount);
        System.exit(0);
    }
}
