"""An ES module that a CommonJS module loads by a computed path runs in sloppy mode."""

import json

from support.commands import read_json
from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import prepend_text, replace_text, write_file

# The defect: the assignment throws a TypeError in strict mode.
MODULE_SOURCE = "export function configure() { Object.freeze({ port: 1 }).port = 2; }"


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    manifest = read_json("engine/package.json")
    manifest["syncsim"] = manifest.get("syncsim", {}) | {"platform": "node"}
    write_file("engine/package.json", json.dumps(manifest))
    replace_text(TYPESCRIPT_SOURCE, "if (!navigator.onLine) return;", "")
    replace_text(TYPESCRIPT_SOURCE, 'addEventListener("online", startSync);', "")
    write_file("engine/src/plugins/settings.mjs", MODULE_SOURCE)
    path = '"./plugins/settings.mjs"' if is_control else '"./plugins/" + ["settings.mjs"][0]'
    write_file("engine/src/library.cjs", f"exports.configure = require({path}).configure;")
    prepend_text(TYPESCRIPT_SOURCE, 'import { configure } from "./library.cjs";\n')
    replace_text(TYPESCRIPT_SOURCE, "  node.serveHttp(", "  configure();\n  node.serveHttp(")
    run_engine(2).expect_failure()
