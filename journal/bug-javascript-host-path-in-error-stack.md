# A library's stack formatter saw the host's frames

**Found.** An independent test of the JavaScript host. With source-map-support, a response had the temporary directory of the build, and none of 6 saved failures replayed.

**Cause.** Only the host's own `Error.prepareStackTrace` removed those frames.

**Fix.** In each context that property wraps the function that it is given, which then gets only the frames of the bundles.

**Cost.** The property does not return the identical function.

**Test.** `typescript_node_defects::own_stack_formatter_gets_no_frame_of_the_host`.
