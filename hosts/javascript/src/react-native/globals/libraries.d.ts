/** Its evaluation defines the globals `fetch`, `Headers`, `Request` and `Response`, if there is no `fetch`. */
declare module "whatwg-fetch";
