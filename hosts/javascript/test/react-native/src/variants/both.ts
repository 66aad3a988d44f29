export default "both.ts";
