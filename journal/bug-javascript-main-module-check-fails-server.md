# `realpathSync(process.argv[1])` failed a correct server

**Found by** an independent test of the JavaScript host. `!module.parent` was also true in every CommonJS module.

**Cause.** Code was no file of the build, and the bundler's modules have no `parent`.

**Fix.** The backend's entry point is a file of the build. A CommonJS module that is only required has its first importer as `parent`, and `require.main` has the entry's `filename`.

**Cost.** None measured.

**Test.** `typescript_node_defects::required_module_has_a_parent` and `imported_module_has_no_parent`. This was not run alone without the fix; the finder's script failed before it, and passes now.

**Failed attempt.** The first fix gave every module but the entry a `parent`. An independent test found that an imported server with `if (!module.parent) listen()` then never listened.
