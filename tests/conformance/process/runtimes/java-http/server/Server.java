import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;

/** The server of ../../../node, on the JDK's HTTP server with a pool of threads. */
public class Server {
  private static final long POLL_MILLIS = 240_000;

  private final List<String> changes = new ArrayList<>();
  private final FileChannel log;
  private final boolean isSynced;

  Server(boolean isSynced) throws IOException {
    this.isSynced = isSynced;
    Path path = Path.of("changes.log");
    log = FileChannel.open(path, CREATE, WRITE);
    // A power loss can leave an incomplete line, and zeros for a sector that it has lost.
    String text = Files.readString(path, ISO_8859_1).split("\0", 2)[0];
    text = text.substring(0, text.lastIndexOf('\n') + 1);
    text.lines().forEach(changes::add);
    log.truncate(text.length()).position(text.length()).force(true);
    try (FileChannel directory = FileChannel.open(Path.of("."))) {
      directory.force(true);
    }
  }

  synchronized List<String> addChanges(JsonElement batch) throws IOException {
    for (JsonElement change : batch.getAsJsonArray()) {
      if (!changes.contains(change.toString())) {
        log.write(ByteBuffer.wrap((change + "\n").getBytes(ISO_8859_1)));
        if (isSynced) {
          log.force(false);
        }
        changes.add(change.toString());
        notifyAll();
      }
    }
    return List.of();
  }

  synchronized List<String> waitForChanges(int cursor) throws InterruptedException {
    if (cursor >= changes.size()) {
      wait(POLL_MILLIS);
    }
    return changes.stream().skip(cursor).toList();
  }

  void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] request = exchange.getRequestBody().readAllBytes();
      JsonElement body = JsonParser.parseString(new String(request, ISO_8859_1));
      boolean isPush = exchange.getRequestURI().getPath().equals("/push");
      List<String> result = isPush ? addChanges(body) : waitForChanges(body.getAsInt());
      byte[] response = result.toString().getBytes(ISO_8859_1);
      exchange.sendResponseHeaders(200, response.length);
      exchange.getResponseBody().write(response);
    } catch (InterruptedException error) {
      throw new IOException(error);
    }
  }

  public static void main(String[] arguments) throws IOException {
    Server server = new Server(!arguments[0].equals("no_sync"));
    HttpServer listener = HttpServer.create(new InetSocketAddress(8080), 0);
    listener.createContext("/", server::handleRequest);
    listener.setExecutor(Executors.newCachedThreadPool());
    listener.start();
  }
}
