# Files with a space, an accent or no extension were left out of a build

**Found.** An independent test that followed the manual as a new user. A backend that read `paramètres.json`, `default settings.json` or `VERSION` failed with `ENOENT`.

**Cause.** The bundler looked only for ASCII names with an extension.

**Fix.** Every string literal of a module that uses its own location is a candidate, also percent-decoded, unless it names code or a hidden file. The sources of a source map
are decoded too, so failures name `módulo.ts` and not its URL.

**Cost.** A build may include a file that a literal names by chance.

**Test.** `typescript_node_defects::file_with_any_name_becomes_part_of_the_build`.
