import java.util.concurrent.Semaphore;

/** Waits for another thread in a loop that the JVM can only interpret, as those of Kotlin's inline functions. */
public class Spin {
    static final int ROUND_COUNT = 20;
    static volatile int finishedRound;

    static int waitForRound(int round) {
        // The JVM does not replace a running loop by compiled code while the operand stack has a value.
        return round + switch (round) {
            default -> {
                while (finishedRound != round) {}
                yield 0;
            }
        };
    }

    public static void main(String[] arguments) throws InterruptedException {
        var requests = new Semaphore(0);
        new Thread(() -> {
            while (true) {
                requests.acquireUninterruptibly();
                finishedRound++;
            }
        }).start();
        for (int round = 1; round <= ROUND_COUNT; round++) {
            Thread.sleep(1);
            requests.release();
            waitForRound(round);
        }
        System.out.println("all rounds have finished");
        System.exit(0);
    }
}
