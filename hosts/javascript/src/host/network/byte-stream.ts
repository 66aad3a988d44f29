/** One end of a TCP connection, below Node's streams. */

export interface StreamListener {
  onConnect(): void;
  onData(chunk: Buffer): void;
  /** The peer will write no more. */
  onEnd(): void;
  onDrain(): void;
  /** The stream is closed. `errno` is the error number of Linux. */
  onError(errno: number): void;
}

export interface Endpoint {
  address: string;
  port: number;
}

export interface ByteStream {
  listener: StreamListener | undefined;
  readonly local: Endpoint;
  readonly remote: Endpoint;
  /** Takes all of `chunk`. After a result of false, the next write must wait for `onDrain`. */
  write(chunk: Buffer): boolean;
  /** Stops or continues the calls of `onData` and `onEnd`. */
  setPaused(isPaused: boolean): void;
  setKeepalive(timeoutMillis: number): void;
  shutDown(): void;
  close(): void;
  reset(): void;
}
