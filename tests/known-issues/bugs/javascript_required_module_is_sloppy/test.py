"""An ES module that a CommonJS module of a backend imports runs in sloppy mode."""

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
    write_file("engine/src/settings.mjs", MODULE_SOURCE)
    write_file("engine/src/library.cjs", 'exports.configure = require("./settings.mjs").configure;')
    path = "./settings.mjs" if is_control else "./library.cjs"
    prepend_text(TYPESCRIPT_SOURCE, f'import {{ configure }} from "{path}";\n')
    replace_text(TYPESCRIPT_SOURCE, "  node.serveHttp(", "  configure();\n  node.serveHttp(")
    run_engine(2).expect_failure()
