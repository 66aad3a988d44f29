export default "both.android.ts";
