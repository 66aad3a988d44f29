/** The headers that a browser does not let a script set. Node has no such restrictions. */

/** `none` is also the guard of Node's requests and responses. */
export type Guard = "none" | "immutable" | "request" | "request-no-cors" | "response";

const FORBIDDEN_REQUEST_HEADERS = new RegExp(
  "^(accept-(charset|encoding)|access-control-request-(headers|method)|connection|content-length|" +
    "cookie2?|date|dnt|expect|host|keep-alive|origin|referer|set-cookie|te|trailer|" +
    "transfer-encoding|upgrade|via|proxy-.*|sec-.*)$",
);
const METHOD_OVERRIDE_HEADERS = /^x-(http-method(-override)?|method-override)$/;
const FORBIDDEN_METHOD_IN_LIST = /(^|,)\s*(connect|trac[ek])\s*(,|$)/i;
const LANGUAGE_VALUE = /^[\da-z *,\-.;=]*$/i;
const SAFE_VALUE = /^[\t !#-'*-9;=A-Z^-z|~\x80-\xff]*$/;
const FORM_CONTENT_TYPE =
  /^(application\/x-www-form-urlencoded|multipart\/form-data|text\/plain)\s*(;|$)/i;
const MAX_SAFELISTED_LENGTH = 128;

function isSafelisted(name: string, value: string): boolean {
  if (value.length > MAX_SAFELISTED_LENGTH) return false;
  if (name === "accept-language" || name === "content-language") return LANGUAGE_VALUE.test(value);
  if (name === "content-type") return FORM_CONTENT_TYPE.test(value) && SAFE_VALUE.test(value);
  return name === "accept" && SAFE_VALUE.test(value);
}

/** Returns false if a change of the lower-case header `name` to `value` is to be ignored. */
export function isAllowedHeader(guard: Guard, name: string, value: string): boolean {
  switch (guard) {
    case "none":
      return true;
    case "immutable":
      throw new TypeError(`cannot change the header "${name}", because the headers are immutable`);
    case "request":
      return METHOD_OVERRIDE_HEADERS.test(name)
        ? !FORBIDDEN_METHOD_IN_LIST.test(value)
        : !FORBIDDEN_REQUEST_HEADERS.test(name);
    case "request-no-cors":
      return isSafelisted(name, value);
    case "response":
      return name !== "set-cookie" && name !== "set-cookie2";
  }
}
