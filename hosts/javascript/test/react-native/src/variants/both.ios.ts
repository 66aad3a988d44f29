export default "both.ios.ts";
