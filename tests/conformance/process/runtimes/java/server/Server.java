import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The server of ../../../python, with a thread for each direction of a connection. */
public class Server {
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
    text.lines().forEach(line -> changes.add(line + "\n"));
    log.truncate(text.length()).position(text.length()).force(true);
    try (FileChannel directory = FileChannel.open(Path.of("."))) {
      directory.force(true);
    }
  }

  synchronized void addChange(String line) throws IOException {
    if (!changes.contains(line)) {
      log.write(ByteBuffer.wrap(line.getBytes(ISO_8859_1)));
      if (isSynced) {
        log.force(false);
      }
      changes.add(line);
      notifyAll();
    }
  }

  synchronized String waitForChange(int index) throws InterruptedException {
    while (index >= changes.size()) {
      wait();
    }
    return changes.get(index);
  }

  static String readLine(InputStream input) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int value = 0; value != '\n'; line.append((char) value)) {
      if ((value = input.read()) < 0) {
        throw new IOException("the connection has ended");
      }
    }
    return line.toString();
  }

  void sendChanges(Socket socket, int cursor) {
    try (socket) {
      for (int index = cursor; ; index++) {
        socket.getOutputStream().write(waitForChange(index).getBytes(ISO_8859_1));
      }
    } catch (IOException | InterruptedException error) {
      System.err.println(error);
    }
  }

  void serveClient(Socket socket) {
    try (socket) {
      InputStream input = new java.io.BufferedInputStream(socket.getInputStream());
      int cursor = Integer.parseInt(readLine(input).trim());
      new Thread(() -> sendChanges(socket, cursor)).start();
      while (true) {
        addChange(readLine(input));
      }
    } catch (IOException error) {
      System.err.println(error);
    }
  }

  public static void main(String[] arguments) throws IOException {
    Server server = new Server(!arguments[0].equals("no_sync"));
    try (ServerSocket listener = new ServerSocket(7000)) {
      while (true) {
        Socket socket = listener.accept();
        new Thread(() -> server.serveClient(socket)).start();
      }
    }
  }
}
