export default "one.native.ts";
