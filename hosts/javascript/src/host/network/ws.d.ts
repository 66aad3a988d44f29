/** The frame codec of `ws`. Its two modules are imported directly, because the package also loads TLS. */

declare module "*/ws/lib/receiver.js" {
  import { Writable } from "node:stream";

  export default class Receiver extends Writable {
    constructor(options: { allowSynchronousEvents: boolean; isServer: boolean });
  }
}

declare module "*/ws/lib/sender.js" {
  export default class Sender {
    constructor(socket: unknown, extensions: object, fillMask: (mask: Buffer) => void);
    send(data: unknown, options: object, onWritten: () => void): void;
    pong(data: Buffer, isMasked: true): void;
    close(code: number | undefined, reason: Buffer | string, isMasked: true): void;
  }
}
