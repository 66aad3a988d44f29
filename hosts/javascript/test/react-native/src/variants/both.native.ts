export default "both.native.ts";
