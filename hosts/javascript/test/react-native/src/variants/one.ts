export default "one.ts";
