/** The frame decoder of `ws`. Its module is imported directly, because the package also loads TLS. */

declare module "*/ws/lib/receiver.js" {
  import { Writable } from "node:stream";

  export default class Receiver extends Writable {
    constructor(options: { allowSynchronousEvents: boolean; isServer: boolean });
  }
}
